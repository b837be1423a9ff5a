package tessera.store.merge;

import java.time.Duration;
import tessera.store.env.DecayingSum;

/**
 * Tells a bulk load from trade: the number of listings rises fast, and little else is written. A
 * large seller who lists as fast amid trade is no load, since shoppers are searching.
 */
final class BulkLoadDetector {
  /**
   * Ten times the new listings of the reference traffic, and a third of what six cores can load.
   */
  private static final long BULK_LISTINGS_PER_SECOND = 30_000;

  private static final int LEAST_ADDED_PER_CHANGED = 4;

  private final DecayingSum addedInASecond = new DecayingSum(Duration.ofSeconds(1));
  private final DecayingSum changedInASecond = new DecayingSum(Duration.ofSeconds(1));
  private final int partitions;
  private long listings;
  private long changed;

  /** It sees one of so many partitions, which all grow alike. */
  BulkLoadDetector(long listings, int partitions) {
    this.partitions = partitions;
    this.listings = listings;
  }

  /** {@code changedNow} counts the listings that have been replaced, patched or deleted so far. */
  boolean isBulk(long listingsNow, long changedNow, long nowNanos) {
    addedInASecond.add(listingsNow - listings, nowNanos);
    changedInASecond.add(changedNow - changed, nowNanos);
    listings = listingsNow;
    changed = changedNow;
    double added = addedInASecond.at(nowNanos);
    return partitions * added >= BULK_LISTINGS_PER_SECOND
        && added >= LEAST_ADDED_PER_CHANGED * changedInASecond.at(nowNanos);
  }
}
