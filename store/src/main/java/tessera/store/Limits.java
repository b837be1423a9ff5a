package tessera.store;

import java.time.Duration;

/**
 * The limits that hold for a whole cluster.
 *
 * @param maxPinnedBytes the most that only older snapshots may hold on a node, or 0 for half of the
 *     room that live data leaves free, divided by {@code nodesPerDisk}
 * @param keepDeletes for how much served time a deleted listing keeps its versions
 */
public record Limits(
    Duration maxLag,
    Duration pinLease,
    Duration maxPinAge,
    long maxPinnedBytes,
    int nodesPerDisk,
    Duration keepDeletes) {
  public static final Limits DEFAULT =
      new Limits(Duration.ofSeconds(5), Duration.ofSeconds(15), Duration.ofMinutes(5), 0, 1);

  /** A few heartbeats. Under that no node could ever serve, and nobody means it. */
  public static final Duration SHORTEST = Duration.ofMillis(500);

  public static final Duration LONGEST = Duration.ofDays(365);

  /**
   * A merge may retire a quarter of the limit, so with next to none, merges and then writes stop.
   */
  public static final long MIN_PINNED_BYTES = 1 << 20;

  /** Deletes are kept for a day. */
  public Limits(
      Duration maxLag,
      Duration pinLease,
      Duration maxPinAge,
      long maxPinnedBytes,
      int nodesPerDisk) {
    this(maxLag, pinLease, maxPinAge, maxPinnedBytes, nodesPerDisk, Duration.ofDays(1));
  }

  public Limits withMaxLag(Duration next) {
    return new Limits(next, pinLease, maxPinAge, maxPinnedBytes, nodesPerDisk, keepDeletes);
  }

  public Limits withNodesPerDisk(int nodes) {
    return new Limits(maxLag, pinLease, maxPinAge, maxPinnedBytes, nodes, keepDeletes);
  }
}
