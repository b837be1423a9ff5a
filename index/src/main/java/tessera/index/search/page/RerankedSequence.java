package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Score;
import tessera.index.search.relevance.Scorer;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/**
 * A window of the first hits of {@code best_match} in order of score, and then the rest as they
 * were. Every page works out the same window, whatever its size and place, so each match is on
 * exactly one side of the window's edge.
 */
final class RerankedSequence<H extends Ranked> implements HitSequence<H> {
  private final HitSource<H> source;
  private final Relevance relevance;
  private final IdentityHashMap<H, Score> scores = new IdentityHashMap<>();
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
      for (SortedHit<H> entry : source.first(count - page.size(), skipped, from)) {
        page.add(entry.under(SortKey.LAST));
      }
    }
    return page;
  }

  /** Null if a score is not what placed the hit. */
  @Nullable Score scoreOf(H hit) {
    return scores.get(hit);
  }

  private List<SortedHit<H>> rerank() {
    int size = relevance.window(source.fellBack());
    List<SortedHit<H>> best = source.first(size, SkippedValues.NONE, null);
    edge = best.size() < size ? null : best.getLast().place();
    List<H> hits = best.stream().map(SortedHit::hit).toList();
    List<Score> scored = source.scores(hits);
    long[] keys = Scorer.sortKeys(hits, scored, relevance);
    List<SortedHit<H>> sorted = new ArrayList<>(best.size());
    for (int i = 0; i < best.size(); i++) {
      sorted.add(best.get(i).under(new SortKey(keys[i], false)));
      scores.put(hits.get(i), scored.get(i));
    }
    sorted.sort(Comparator.comparing(entry -> entry.keys().getFirst()));
    return sorted;
  }
}
