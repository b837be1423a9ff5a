package tessera.index.search;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page in order of a numeric field. All segments compete for one set of best hits, each as a
 * {@link Contender}.
 *
 * <p>A segment first offers the matches in its value-ordered prefixes. That settles it if they
 * reach past the page's worst hit, as they nearly always do. The segments left unsettled go on
 * last, when the page is hardest to get into.
 */
final class SortedPage {
  private static final double FIRST_SHARE = 1.0 / 256;

  final Order.ByValue order;
  final Batch batch;
  final Runnable checkpoint;
  final BestHits best;

  /** Room for a batch's values. */
  final long[] values;

  /** XORed with a value, gives a key that ascends. */
  final long flip;

  /** The limit is at least 1. */
  SortedPage(Order.ByValue order, int limit, Batch batch, long[] values, Runnable checkpoint) {
    this.order = order;
    this.batch = batch;
    this.values = values;
    this.checkpoint = checkpoint;
    flip = order.descending() ? -1 : 0;
    best = new BestHits(limit);
  }

  List<Hit> collect(List<Matches> segments, Query query, @Nullable Place after) {
    long leastKey = leastKey(query);
    List<Contender> unsettled = new ArrayList<>();
    for (Matches matches : segments) {
      Contender contender = new Contender(this, matches, leastKey, after);
      if (matches.isComplete()) {
        contender.scan(1);
      } else if (!contender.walkPrefixes()) {
        unsettled.add(contender);
      }
    }
    unsettled.removeIf(Contender::walkValueOrder);
    // Ties go by rank, so where a scan may stop early, the segments go down it side by side.
    if (unsettled.stream().anyMatch(Contender::mayStopEarly)) {
      for (double share = FIRST_SHARE; share < 1; share *= 2) {
        for (Contender contender : unsettled) {
          contender.scan(share);
        }
      }
    }
    unsettled.forEach(contender -> contender.scan(1));
    return best.drain();
  }

  /** A filter on the sort field rules out one end of it. */
  private long leastKey(Query query) {
    for (Condition condition : query.filter()) {
      if (condition instanceof Condition.Ranges ranges
          && ranges.field().equals(order.field())
          && ranges.valueCount() > 0) {
        return (order.descending() ? ranges.max() : ranges.min()) ^ flip;
      }
    }
    return Long.MIN_VALUE;
  }
}
