package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.SearchAfter;

/**
 * Another sequence, less each listing that shares a value of some field with an earlier hit.
 *
 * <p>A cursor cannot hold the values that earlier pages showed, so every page goes through the
 * sequence from its start. One seller may have most of the matches. So once many listings have been
 * passed over, the values that are shown become an exclusion, and the planner skips the rest.
 */
final class DistinctSequence<H extends Ranked> {
  private static final int MIN_ROUND = 32;
  private static final int MAX_ROUND = 8_192;

  /** Excluding a value costs about as much as passing over so many listings. */
  private static final int COST_OF_EXCLUSION = 3;

  /** Reading so many values costs as much as passing over one more listing. */
  private static final int VALUES_PER_LISTING = 4;

  /** An exclusion of more values would take too much memory. */
  private static final int MAX_EXCLUDED = 100_000;

  private final HitSequence<H> inner;
  private final HitSource<H> source;
  private final ShownValues shown;
  private final List<SortedHit<H>> page = new ArrayList<>();
  private SkippedValues skipped = SkippedValues.NONE;
  private @Nullable SearchAfter reached;
  private boolean hasEnded;
  private int round;
  private int roundCount;
  private long passedOver;
  private long hitCount;

  DistinctSequence(HitSequence<H> inner, HitSource<H> source, ShownValues shown) {
    this.inner = inner;
    this.source = source;
    this.shown = shown;
  }

  /**
   * The first hits after a place. If the inner sequence throws, the same call goes on from there.
   *
   * @param counted it also reads until it has met so many hits from the start
   */
  List<SortedHit<H>> first(int count, @Nullable SearchAfter after, int counted) {
    round = Math.max(round, firstRound(count, after, counted));
    while (!hasEnded && (page.size() < count || hitCount < counted)) {
      if (passedOver > (long) COST_OF_EXCLUSION * shown.count() && shown.count() <= MAX_EXCLUDED) {
        skipped = shown.toSkip();
        passedOver = 0;
      }
      round = Math.min(round, source.mostAtOnce());
      List<SortedHit<H>> read = inner.first(round, skipped, reached);
      int firstNew = read.size() - SortedHit.after(after, read).size();
      for (int i = 0; i < read.size() && (page.size() < count || hitCount < counted); i++) {
        List<BytesRef> values = source.valuesOf(read, i);
        if (shown.add(values)) {
          hitCount++;
          if (i >= firstNew && page.size() < count) {
            page.add(read.get(i));
          }
        } else {
          passedOver += 1 + values.size() / VALUES_PER_LISTING;
        }
      }
      hasEnded = read.size() < round;
      reached = hasEnded ? null : read.getLast().place();
      round =
          Math.min(
              MAX_ROUND, nextRound(read.size(), Math.max(count - page.size(), counted - hitCount)));
    }
    return page;
  }

  /** The second round asks for what is lacking at the rate of the first. Later ones double. */
  private int nextRound(int read, long lacking) {
    boolean isSecond = roundCount++ == 0 && !page.isEmpty();
    return isSecond
        ? (int) Math.min(2L * round, 2 * lacking * read / hitCount + MIN_ROUND)
        : 2 * round;
  }

  /** How many hits it has met, on all pages. */
  long hitCount() {
    return hitCount;
  }

  /** Call it before {@link #first}, if it is likely to pass over many hits. */
  void startWith(int hits) {
    round = Math.min(MAX_ROUND, hits);
  }

  /** Enough for most first and second pages, unless a few values have most of the listings. */
  static int firstRound(int count, @Nullable SearchAfter after, int counted) {
    return Math.min(MAX_ROUND, Math.max((after == null ? 2 : 4) * count, 2 * counted) + 8);
  }
}
