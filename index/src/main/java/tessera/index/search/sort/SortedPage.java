package tessera.index.search.sort;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.BestHits;
import tessera.index.search.collect.Hit;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Order;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchAfter;

/**
 * A page in order of a numeric field. All segments compete for one set of best hits, each as a
 * {@link SortedCollector}.
 *
 * <p>A segment first offers the matches in its value-ordered prefixes. That settles it if they
 * reach past the page's worst hit, as they nearly always do. The segments left unsettled go on
 * last, when the page is hardest to get into.
 */
public final class SortedPage {
  private static final double FIRST_SHARE = 1.0 / 256;

  final Order.ByValue order;
  final DocBatch batch;
  final Runnable checkpoint;
  final BestHits best;

  /** Room for a batch's values. */
  final long[] values;

  /** XORed with a value, gives a key that ascends. */
  final long flip;

  /** The limit is at least 1. */
  public SortedPage(
      Order.ByValue order, int limit, DocBatch batch, long[] values, Runnable checkpoint) {
    this.order = order;
    this.batch = batch;
    this.values = values;
    this.checkpoint = checkpoint;
    flip = order.descending() ? -1 : 0;
    best = new BestHits(limit);
  }

  public List<Hit> collect(List<Matches> segments, Query query, @Nullable SearchAfter after) {
    long leastKey = leastKey(query);
    List<SortedCollector> unsettled = new ArrayList<>();
    for (Matches matches : segments) {
      SortedCollector contender = new SortedCollector(this, matches, leastKey, after);
      if (matches.isComplete()) {
        contender.scan(1);
      } else if (!contender.walkPrefixes()) {
        unsettled.add(contender);
      }
    }
    unsettled.removeIf(SortedCollector::walkValueOrder);
    // Ties go by rank, so where a scan may stop early, the segments go down it side by side.
    if (unsettled.stream().anyMatch(SortedCollector::mayStopEarly)) {
      for (double share = FIRST_SHARE; share < 1; share *= 2) {
        for (SortedCollector contender : unsettled) {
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
