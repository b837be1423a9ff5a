package tessera.index.search.page;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Score;
import tessera.index.search.relevance.Scorer;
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
  // Of the window, in the source's order.
  private final List<H> hits = new ArrayList<>();
  private List<Score> scores = List.of();

  /** The ids of the candidates that lie beyond the edge. */
  private final Set<BytesRef> raised = new HashSet<>();

  private @Nullable List<SortedHit<H>> window;

  /** Where the source goes on; null if the window holds all of it. */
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
    if (page.size() < count && edge != null) {
      SearchAfter resumed = SearchAfter.among(SortKey.LAST, after);
      SearchAfter from = resumed != null && resumed.compareTo(edge) > 0 ? resumed : edge;
      for (SortedHit<H> entry : source.first(count - page.size() + raised.size(), skipped, from)) {
        if (page.size() < count && (raised.isEmpty() || !raised.contains(entry.hit().id()))) {
          page.add(entry.under(SortKey.LAST));
        }
      }
    }
    return page;
  }

  /** Null if a score is not what placed the hit. */
  @SuppressWarnings("ReferenceEquality") // A pinned hit may equal one of the window.
  @Nullable Score scoreOf(H hit) {
    for (int i = 0; i < hits.size(); i++) {
      if (hits.get(i) == hit) {
        return scores.get(i);
      }
    }
    return null;
  }

  private List<SortedHit<H>> rerank() {
    int size = relevance.window(source.fellBack());
    List<SortedHit<H>> first = source.first(size, SkippedValues.NONE, null);
    edge = first.size() < size ? null : first.getLast().place();
    List<SortedHit<H>> best =
        edge == null || relevance.candidates.isEmpty() ? first : withCandidates(first, edge);
    for (int i = 0; i < best.size(); i++) {
      hits.add(best.get(i).hit());
    }
    scores = source.scores(hits);
    // Each key gets its place in the window as its lowest bits, which also breaks ties.
    long[] keys = Scorer.sortKeys(hits, scores, relevance);
    for (int i = 0; i < keys.length; i++) {
      keys[i] = (keys[i] << Character.SIZE) | i;
    }
    Arrays.sort(keys);
    // A page needs few of them.
    return new AbstractList<>() {
      @Override
      public SortedHit<H> get(int index) {
        return best.get((char) keys[index])
            .under(new SortKey(keys[index] >> Character.SIZE, false));
      }

      @Override
      public int size() {
        return keys.length;
      }
    };
  }

  private List<SortedHit<H>> withCandidates(List<SortedHit<H>> first, SearchAfter last) {
    NavigableMap<SearchAfter, SortedHit<H>> byPlace = new TreeMap<>();
    source.candidates().forEach(entry -> byPlace.put(entry.place(), entry));
    List<SortedHit<H>> all = new ArrayList<>(first);
    byPlace
        .tailMap(last, false)
        .forEach(
            (place, entry) -> {
              raised.add(place.id());
              all.add(entry);
            });
    return all;
  }
}
