package tessera.index.search.sort;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.TopHits;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Order;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.LiveSegment;

/**
 * A page in order of a numeric field. All segments compete for one set of best hits, each through a
 * {@link SortedCollector}. The cheap ways go first in every segment, since they make the page hard
 * to get into.
 */
public final class SortedPage {

  final Order.ByValue order;
  final DocBatch batch;
  final SearchContext context;
  final TopHits best;

  /** Room for a batch's keys. */
  final long[] keys;

  final int limit;
  private long docCount;

  /** False if a filter makes it start among the field's values, which is past most prefixes. */
  boolean startsAtEnd;

  /** XORed with a value, gives a key that ascends. */
  final long flip;

  /** The limit is at least 1. */
  public SortedPage(
      Order.ByValue order, int limit, DocBatch batch, long[] values, SearchContext context) {
    this.order = order;
    this.batch = batch;
    this.keys = values;
    this.limit = limit;
    this.context = context;
    flip = order.descending() ? -1 : 0;
    best = new TopHits(limit);
  }

  public List<Hit> collect(List<Matches> segments, Query query, @Nullable SearchAfter after) {
    long leastKey = leastKey(query);
    startsAtEnd = leastKey == Long.MIN_VALUE;
    List<SortedCollector> collectors = new ArrayList<>(segments.size());
    for (Matches matches : segments) {
      docCount += matches.segment().size();
      collectors.add(new SortedCollector(this, matches, leastKey, after));
    }
    // The newest listings are in the youngest segments, and those alone may fill a page of them.
    collectors.sort(Comparator.comparingLong(SortedCollector::leastKey));
    collectors.forEach(SortedCollector::offerPrefix);
    collectors.forEach(SortedCollector::offerKnown);
    collectors.forEach(SortedCollector::offerRest);
    return best.drain();
  }

  /** About how many of a segment's matches it takes to settle the page, after all larger ones. */
  double likelyHitsIn(LiveSegment live) {
    return limit * Math.min(1, 2.0 * live.segment().size() / (double) docCount);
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
