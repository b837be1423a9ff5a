package tessera.index.search;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.NumericColumn;
import tessera.index.segment.SortedPrefix;

/**
 * A page in order of a numeric field. All segments compete for one set of best hits.
 *
 * <p>A segment first offers the matches in its value-ordered prefix. That settles it if the prefix
 * reaches past the page's worst hit, as it nearly always does. The segments left unsettled are
 * scanned last, when the page is hardest to get into.
 *
 * <p>A prefix is in order of the values that the segment was written with. Where patches have moved
 * them, the walk goes on until even the greatest move could bring nothing further onto the page.
 */
final class SortedPage {
  private static final int FIRST_PREFIX_READ = 16;
  private static final int MAX_PREFIX_READ = 256;

  private final Order.ByValue order;
  private final Batch batch;
  private final long[] values;
  private final Runnable checkpoint;

  /** XORed with a value, gives a key that ascends. */
  private final long flip;

  private final BestHits best;

  /**
   * @param limit at least 1
   * @param values room for a batch's values
   */
  SortedPage(Order.ByValue order, int limit, Batch batch, long[] values, Runnable checkpoint) {
    this.order = order;
    this.batch = batch;
    this.values = values;
    this.checkpoint = checkpoint;
    flip = order.descending() ? -1 : 0;
    best = new BestHits(limit);
  }

  List<Hit> collect(List<Matches> segments, @Nullable Place after) {
    List<Contender> unsettled = new ArrayList<>();
    for (Matches matches : segments) {
      Contender contender = new Contender(matches, after);
      if (matches.isComplete()) {
        contender.scan();
      } else if (!contender.walkPrefix()) {
        unsettled.add(contender);
      }
    }
    unsettled.forEach(Contender::scan);
    return best.drain();
  }

  /** One segment's part in the competition. */
  private final class Contender {
    private final Matches matches;
    private final LiveSegment live;
    private final NumericColumn column;

    /** Every match up to this mark was on an earlier page. */
    private final Hit start;

    /** The last entry of the prefix that has been dealt with, under its written value. */
    private @Nullable Hit walked;

    Contender(Matches matches, @Nullable Place after) {
      this.matches = matches;
      live = matches.plan.live();
      column = live.numbers(order.field());
      start = after == null ? new Hit(Long.MIN_VALUE, false, live, -1) : after.markIn(live);
    }

    /** Returns whether the prefix settled this segment. */
    boolean walkPrefix() {
      SortedPrefix prefix = matches.plan.best(order);
      if (prefix == null || isScrambled(prefix)) {
        return false;
      }
      int want = FIRST_PREFIX_READ;
      for (int from = 0; from < prefix.size(); ) {
        checkpoint.run();
        int count = Math.min(want, prefix.size() - from);
        prefix.read(from, batch.positions, count);
        from += count;
        want = Math.min(MAX_PREFIX_READ, 2 * want);
        Hit reached = asWritten(batch.positions[count - 1]);
        if (latestUpTo(reached).compareTo(start) > 0) {
          batch.count = matches.plan.keepMatches(batch.positions, count);
          offerBatch();
          if (best.isClosedFrom(earliestAfter(reached))) {
            return true;
          }
        }
        walked = reached;
      }
      return false;
    }

    void scan() {
      // No match that is still to be offered has a lesser key. With the position reached, that can
      // end the scan early where many listings share the best value, or have none.
      Hit floor = walked == null ? start : earliestAfter(walked);
      boolean noneHasValue = column.presentCount() == 0 || start.lowerTier() || floor.lowerTier();
      long leastKey = Math.max(Math.max(start.key(), floor.key()), firstKey());
      int end = matches.plan.end();
      int next = matches.plan.start();
      while (next < end && !best.isClosedFrom(new Hit(leastKey, noneHasValue, live, next))) {
        next = matches.read(next, end, Batch.CAPACITY, batch);
        offerBatch();
      }
    }

    private void offerBatch() {
      column.gather(batch.positions, batch.count, values, Long.MAX_VALUE ^ flip);
      long startKey = start.key();
      long worstKey = best.worstKey();
      for (int i = 0; i < batch.count; i++) {
        long key = values[i] ^ flip;
        if (key <= worstKey && key >= startKey) {
          Hit hit = hit(batch.positions[i], key);
          if (hit.compareTo(start) > 0 && !wasWalked(hit.position())) {
            best.offer(hit);
            worstKey = best.worstKey();
          }
        }
      }
    }

    private boolean wasWalked(int position) {
      return walked != null && asWritten(position).compareTo(walked) <= 0;
    }

    /** Whether values have jumped so far that the whole prefix would rule nothing out. */
    private boolean isScrambled(SortedPrefix prefix) {
      if (!column.hasJumps()) {
        return false;
      }
      prefix.read(prefix.size() - 1, batch.positions, 1);
      return earliestAfter(asWritten(batch.positions[0])).key() == firstKey();
    }

    /** A mark before which nothing lies that follows this entry in the prefix's order. */
    private Hit earliestAfter(Hit entry) {
      if (!column.isPatched() || entry.lowerTier()) {
        return entry;
      }
      long written = entry.key() ^ flip;
      long value = order.descending() ? column.highestUpTo(written) : column.lowestFrom(written);
      return new Hit(value ^ flip, false, live, 0);
    }

    /** A mark after which nothing lies that is in the prefix up to this entry. */
    private Hit latestUpTo(Hit entry) {
      if (!column.isPatched() || entry.lowerTier()) {
        return entry;
      }
      long written = entry.key() ^ flip;
      long value = order.descending() ? column.lowestFrom(written) : column.highestUpTo(written);
      return new Hit(value ^ flip, false, live, live.segment().size() - 1);
    }

    private long firstKey() {
      return (order.descending() ? column.max() : column.min()) ^ flip;
    }

    private Hit asWritten(int position) {
      return hit(position, column.has(position) ? column.written(position) ^ flip : Long.MAX_VALUE);
    }

    private Hit hit(int position, long key) {
      return new Hit(key, key == Long.MAX_VALUE && !column.has(position), live, position);
    }
  }
}
