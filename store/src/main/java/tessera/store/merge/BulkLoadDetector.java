package tessera.store.merge;

import java.time.Duration;
import tessera.store.env.DecayingSum;

/** Tells a bulk load from trade, by how fast the number of listings is rising. */
final class BulkLoadDetector {
  /**
   * Ten times the new listings of the reference traffic, and a third of what six cores can load.
   */
  private static final long BULK_LISTINGS_PER_SECOND = 30_000;

  private final DecayingSum addedInASecond = new DecayingSum(Duration.ofSeconds(1));
  private final int partitions;
  private long listings;

  /** It sees one of so many partitions, which all grow alike. */
  BulkLoadDetector(long listings, int partitions) {
    this.partitions = partitions;
    this.listings = listings;
  }

  boolean isBulk(long listingsNow, long nowNanos) {
    addedInASecond.add(listingsNow - listings, nowNanos);
    listings = listingsNow;
    return partitions * addedInASecond.at(nowNanos) >= BULK_LISTINGS_PER_SECOND;
  }
}
