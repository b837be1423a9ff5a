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

  // The last round's hits, the first that is untaken, and the first that is after the place.
  private List<SortedHit<H>> read = List.of();
  private int next;
  private int firstNew;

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
   * The first hits after a place. A later call for the same place goes on from where this one
   * stopped or threw. It may ask for more, unless this one has counted past its hits.
   *
   * @param counted it also reads until it has met so many hits from the start
   */
  List<SortedHit<H>> first(int count, @Nullable SearchAfter after, int counted) {
    round = Math.max(round, firstRound(count, after, counted));
    while (page.size() < count || hitCount < counted) {
      if (next < read.size()) {
        takeNext(count);
      } else if (hasEnded) {
        break;
      } else {
        readOn(after, Math.max(count - page.size(), counted - hitCount));
      }
    }
    return page;
  }

  private void takeNext(int count) {
    List<BytesRef> values = source.valuesOf(read, next);
    if (shown.add(values)) {
      hitCount++;
      if (next >= firstNew && page.size() < count) {
        page.add(read.get(next));
      }
    } else {
      passedOver += 1 + values.size() / VALUES_PER_LISTING;
    }
    next++;
  }

  private void readOn(@Nullable SearchAfter after, long lacking) {
    if (!read.isEmpty()) {
      reached = read.getLast().place();
      round = Math.min(MAX_ROUND, nextRound(read.size(), lacking));
      read = List.of();
      next = 0;
    }
    if (passedOver > (long) COST_OF_EXCLUSION * shown.count() && shown.count() <= MAX_EXCLUDED) {
      skipped = shown.toSkip();
      passedOver = 0;
    }
    round = Math.min(round, source.mostAtOnce());
    read = inner.first(round, skipped, reached);
    firstNew = read.size() - SortedHit.after(after, read).size();
    hasEnded = read.size() < round;
  }

  /** The second round asks for what is lacking at the rate of the first. Later ones double. */
  private int nextRound(int size, long lacking) {
    boolean isSecond = roundCount++ == 0 && !page.isEmpty();
    return isSecond
        ? (int) Math.min(2L * round, 2 * lacking * size / hitCount + MIN_ROUND)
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
