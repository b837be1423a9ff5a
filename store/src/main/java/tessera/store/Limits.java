package tessera.store;

import java.time.Duration;

/**
 * The limits that hold for a whole cluster.
 *
 * @param maxPinnedBytes the most that only older snapshots may hold on a node, or 0 for half of the
 *     room that live data leaves free, divided by {@code nodesPerDisk}
 */
public record Limits(
    Duration maxLag, Duration pinLease, Duration maxPinAge, long maxPinnedBytes, int nodesPerDisk) {
  public static final Limits DEFAULT =
      new Limits(Duration.ofSeconds(5), Duration.ofSeconds(15), Duration.ofMinutes(5), 0, 1);
}
