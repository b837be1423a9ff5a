package tessera.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.NumericColumn;
import tessera.index.segment.Segment;
import tessera.index.segment.SortedPrefix;

/**
 * A page in order of a numeric field. All segments compete for one set of best hits.
 *
 * <p>A segment first offers the matches in its value-ordered prefix. That settles it if the prefix
 * reaches past the page's worst hit, as it nearly always does. The segments left unsettled are
 * scanned last, when the page is hardest to get into.
 */
final class SortedPage {
  private static final int FIRST_PREFIX_READ = 16;
  private static final int MAX_PREFIX_READ = 256;

  private final Order.ByValue order;
  private final int limit;
  private final Batch batch;
  private final long[] values;
  private final Runnable checkpoint;

  /** XORed with a value, gives a key that ascends. */
  private final long flip;

  /** The worst is on top. */
  private final PriorityQueue<Hit> best;

  /**
   * @param limit at least 1
   * @param values room for a batch's values
   */
  SortedPage(Order.ByValue order, int limit, Batch batch, long[] values, Runnable checkpoint) {
    this.order = order;
    this.limit = limit;
    this.batch = batch;
    this.values = values;
    this.checkpoint = checkpoint;
    flip = order.descending() ? -1 : 0;
    best =
        new PriorityQueue<>(limit) {
          @Override
          protected boolean lessThan(Hit a, Hit b) {
            return a.compareTo(b) > 0;
          }
        };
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
    Hit[] page = new Hit[best.size()];
    for (int i = page.length - 1; i >= 0; i--) {
      page[i] = best.pop();
    }
    return Arrays.asList(page);
  }

  /** Whether nothing at or after this mark can get onto the page. */
  private boolean isClosedFrom(Hit mark) {
    return best.size() == limit && mark.compareTo(best.top()) >= 0;
  }

  private long worstKey() {
    return best.size() == limit ? best.top().key() : Long.MAX_VALUE;
  }

  /** One segment's part in the competition. */
  private final class Contender {
    private final Matches matches;
    private final Segment segment;
    private final NumericColumn column;

    /** Every match up to this mark was on an earlier page or has been offered. */
    private Hit floor;

    Contender(Matches matches, @Nullable Place after) {
      this.matches = matches;
      segment = matches.segment();
      column = segment.numbers(order.field());
      floor = after == null ? new Hit(Long.MIN_VALUE, false, segment, -1) : after.markIn(segment);
    }

    /** Returns whether the prefix settled this segment. */
    boolean walkPrefix() {
      SortedPrefix prefix = matches.plan.best(order);
      int want = FIRST_PREFIX_READ;
      for (int from = 0; prefix != null && from < prefix.size(); ) {
        checkpoint.run();
        int count = Math.min(want, prefix.size() - from);
        prefix.read(from, batch.positions, count);
        from += count;
        want = Math.min(MAX_PREFIX_READ, 2 * want);
        Hit reached = hit(batch.positions[count - 1]);
        if (reached.compareTo(floor) > 0) {
          batch.count = matches.plan.keepMatches(batch.positions, count);
          offerBatch();
          floor = reached;
          if (isClosedFrom(reached)) {
            return true;
          }
        }
      }
      return false;
    }

    void scan() {
      // No match that is still to be offered has a lesser key. With the position reached, that can
      // end the scan early where many listings share the best value, or have none.
      boolean noneHasValue = column.presentCount() == 0 || floor.lowerTier();
      long leastKey =
          Math.max(floor.key(), (order.descending() ? column.max() : column.min()) ^ flip);
      int end = matches.plan.end();
      int next = matches.plan.start();
      while (next < end && !isClosedFrom(new Hit(leastKey, noneHasValue, segment, next))) {
        next = matches.read(next, end, Batch.CAPACITY, batch);
        offerBatch();
      }
    }

    private void offerBatch() {
      column.gather(batch.positions, batch.count, values, Long.MAX_VALUE ^ flip);
      long floorKey = floor.key();
      long worstKey = worstKey();
      for (int i = 0; i < batch.count; i++) {
        long key = values[i] ^ flip;
        if (key <= worstKey && key >= floorKey) {
          Hit hit = hit(batch.positions[i], key);
          if (hit.compareTo(floor) > 0) {
            best.insertWithOverflow(hit);
            worstKey = worstKey();
          }
        }
      }
    }

    private Hit hit(int position) {
      return hit(position, column.has(position) ? column.get(position) ^ flip : Long.MAX_VALUE);
    }

    private Hit hit(int position, long key) {
      return new Hit(key, key == Long.MAX_VALUE && !column.has(position), segment, position);
    }
  }
}
