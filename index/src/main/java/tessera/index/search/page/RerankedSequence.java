package tessera.index.search.page;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Score;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/**
 * A window of the first hits of {@code best_match}, with any further candidates, in order of score,
 * and then the rest as they were. Every page works out the same window, whatever its size and
 * place, so each match is on exactly one side of the window's edge.
 */
final class RerankedSequence<H extends Ranked> implements HitSequence<H> {
  private final HitSource<H> source;
  private final Relevance relevance;

  /** The ids of the candidates that lie beyond the edge. */
  private final Set<BytesRef> raised = new HashSet<>();

  private @Nullable WindowRows<H> rows;
  private @Nullable ScoreOrder<H> window;

  /** Whether the source may have more than the window. */
  private boolean isFull;

  /** Where it goes on. Few pages need to know. */
  private @Nullable SearchAfter edge;

  RerankedSequence(HitSource<H> source, Relevance relevance) {
    this.source = source;
    this.relevance = relevance;
  }

  @Override
  public List<SortedHit<H>> first(int count, SkippedValues skipped, @Nullable SearchAfter after) {
    window = window == null ? rerank() : window;
    List<SortedHit<H>> page =
        new ArrayList<>(SortedHit.upTo(count, SortedHit.after(after, window)));
    if (page.size() < count && isFull) {
      SearchAfter resumed = SearchAfter.among(SortKey.LAST, after);
      SearchAfter from = resumed != null && resumed.compareTo(edge()) > 0 ? resumed : edge();
      for (SortedHit<H> entry : source.first(count - page.size() + raised.size(), skipped, from)) {
        if (page.size() < count && (raised.isEmpty() || !raised.contains(entry.hit().id()))) {
          page.add(entry.under(SortKey.LAST));
        }
      }
    }
    return page;
  }

  /** Null if a score is not what placed the hit. */
  @Nullable Score scoreOf(H hit) {
    return window == null ? null : window.scoreOf(hit);
  }

  private ScoreOrder<H> rerank() {
    int size = relevance.window(source.fellBack());
    WindowRows<H> first = source.window(size);
    rows = first;
    isFull = first.size() == size;
    if (isFull && !relevance.candidates.isEmpty()) {
      raise(source.candidates(), first);
    }
    return new ScoreOrder<>(first, relevance);
  }

  private void raise(List<SortedHit<H>> candidates, WindowRows<H> into) {
    NavigableMap<SearchAfter, SortedHit<H>> byPlace = new TreeMap<>();
    candidates.forEach(entry -> byPlace.put(entry.place(), entry));
    byPlace
        .tailMap(edge(), false)
        .forEach(
            (place, entry) -> {
              raised.add(place.id());
              into.add(entry);
            });
  }

  /** It is first asked for before any hit is raised. */
  private SearchAfter edge() {
    if (edge == null) {
      WindowRows<H> first = Objects.requireNonNull(rows);
      int last = first.size() - 1;
      for (int row = last - 1; row >= 0; row--) {
        last = first.compare(row, last) > 0 ? row : last;
      }
      edge = first.get(last).place();
    }
    return edge;
  }
}
