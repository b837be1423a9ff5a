package tessera.store.config;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The limits that hold for a whole cluster.
 *
 * @param maxPinnedBytes the most that only older snapshots may hold on a node, or 0 for half of the
 *     room that live data leaves free, divided by {@code nodesPerDisk}
 * @param keepDeletes how far the floor stays behind the clock, if versions are times. Under 0.3.0,
 *     for how much served time a deleted listing keeps its versions.
 * @param versionFloor null while it is the initial one, as 0.3.0 has it
 * @param keepChangesBytes how much each partition keeps of the ids of changed listings, for exports
 *     with {@code since}. Null until it is set.
 */
public record Limits(
    Duration maxLag,
    Duration pinLease,
    Duration maxPinAge,
    long maxPinnedBytes,
    int nodesPerDisk,
    Duration keepDeletes,
    @Nullable VersionFloor versionFloor,
    @Nullable Long keepChangesBytes) {
  public static final Limits DEFAULT =
      new Limits(Duration.ofSeconds(5), Duration.ofSeconds(15), Duration.ofMinutes(5), 0, 1);

  /** A few heartbeats. Under that no node could ever serve, and nobody means it. */
  public static final Duration SHORTEST = Duration.ofMillis(500);

  public static final Duration LONGEST = Duration.ofDays(365);

  /**
   * A merge may retire a quarter of the limit, so with next to none, merges and then writes stop.
   */
  public static final long MIN_PINNED_BYTES = 1 << 20;

  public static final long MIN_KEPT_CHANGES_BYTES = 1 << 20;
  public static final long USUAL_KEPT_CHANGES_BYTES = 512 << 20;
  public static final long MAX_KEPT_CHANGES_BYTES = 16L << 30;

  public Limits {
    versionFloor = VersionFloor.INITIAL.equals(versionFloor) ? null : versionFloor;
  }

  /** With the initial floor. */
  public Limits(
      Duration maxLag,
      Duration pinLease,
      Duration maxPinAge,
      long maxPinnedBytes,
      int nodesPerDisk,
      Duration keepDeletes) {
    this(maxLag, pinLease, maxPinAge, maxPinnedBytes, nodesPerDisk, keepDeletes, null, null);
  }

  /** The same, which would follow the clock at a day. */
  public Limits(
      Duration maxLag,
      Duration pinLease,
      Duration maxPinAge,
      long maxPinnedBytes,
      int nodesPerDisk) {
    this(maxLag, pinLease, maxPinAge, maxPinnedBytes, nodesPerDisk, Duration.ofDays(1));
  }

  public Limits withMaxLag(Duration next) {
    return new Limits(
        next,
        pinLease,
        maxPinAge,
        maxPinnedBytes,
        nodesPerDisk,
        keepDeletes,
        versionFloor,
        keepChangesBytes);
  }

  public Limits withNodesPerDisk(int nodes) {
    return new Limits(
        maxLag,
        pinLease,
        maxPinAge,
        maxPinnedBytes,
        nodes,
        keepDeletes,
        versionFloor,
        keepChangesBytes);
  }

  public VersionFloor floor() {
    return Objects.requireNonNullElse(versionFloor, VersionFloor.INITIAL);
  }

  public Limits withFloor(VersionFloor next) {
    return new Limits(
        maxLag,
        pinLease,
        maxPinAge,
        maxPinnedBytes,
        nodesPerDisk,
        keepDeletes,
        next,
        keepChangesBytes);
  }

  /** It is 0 if none are kept. */
  public long keptChangesBytes() {
    return Objects.requireNonNullElse(keepChangesBytes, USUAL_KEPT_CHANGES_BYTES);
  }

  public Limits keepingChanges(long bytes) {
    return new Limits(
        maxLag,
        pinLease,
        maxPinAge,
        maxPinnedBytes,
        nodesPerDisk,
        keepDeletes,
        versionFloor,
        bytes);
  }
}
