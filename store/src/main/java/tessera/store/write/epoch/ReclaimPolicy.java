package tessera.store.write.epoch;

import java.time.Duration;
import java.util.Optional;
import tessera.store.config.Limits;
import tessera.store.id.LogPosition;
import tessera.store.manifest.Manifest;
import tessera.store.read.SnapshotRegistry;
import tessera.store.read.SnapshotState;

/** Chooses the reclaim point: as late as readers allow, or later if a limit demands it. */
public record ReclaimPolicy(Duration maxAge, long maxPinnedBytes) {
  private static final Duration SERVED_TIME_ERROR = Duration.ofSeconds(1);

  /** The limits in force. Pinned bytes count as room, or the limit would shrink as they grew. */
  static ReclaimPolicy of(Limits limits, long freeBytes, long pinnedBytes) {
    long maxPinnedBytes =
        limits.maxPinnedBytes() > 0
            ? limits.maxPinnedBytes()
            : (freeBytes / Math.max(1, limits.nodesPerDisk()) / 2 + pinnedBytes / 2);
    return new ReclaimPolicy(limits.maxPinAge(), maxPinnedBytes);
  }

  /**
   * Holds a replica's own states to the limits, which a primary cannot do for those from before it
   * was copied. The automatic limit on bytes differs between nodes, so what it drops has not
   * expired.
   */
  public static void enforce(
      SnapshotRegistry kept, Manifest newest, long freeBytes, long nowNanos) {
    Limits limits = newest.config().limits();
    of(limits, Long.MAX_VALUE, 0).due(kept, newest, nowNanos).ifPresent(kept::expireBefore);
    of(limits, freeBytes, kept.pinnedBytes())
        .due(kept, newest, nowNanos)
        .ifPresent(point -> kept.revokeBefore(point.position()));
  }

  /** The rest of the limit is for what has been reclaimed, and waits for a checkpoint. */
  long maxSnapshotBytes() {
    return maxPinnedBytes - maxPinnedBytes / 8;
  }

  private Optional<Manifest> due(SnapshotRegistry kept, Manifest newest, long nowNanos) {
    return choose(kept.states(), newest, LogPosition.START, nowNanos, newest.servedMillis());
  }

  /**
   * Of states that differ only by control records it takes the first. Going further would free
   * nothing, and an idle cluster would reclaim its own reclaims for ever.
   *
   * @param kept oldest first, ending with {@code newest}
   */
  Optional<Manifest> choose(
      Iterable<SnapshotState> kept,
      Manifest newest,
      LogPosition unused,
      long nowNanos,
      long servedMillis) {
    LogPosition aged = agedByTheLog(kept, servedMillis);
    Manifest chosen = null;
    boolean overLimit = false;
    for (SnapshotState state : kept) {
      Manifest manifest = state.manifest();
      boolean olderAreUnused = !manifest.position().isAfter(unused);
      boolean olderAreTooOld =
          nowNanos - state.publishedNanos() >= maxAge.toNanos()
              || !manifest.position().isAfter(aged);
      boolean olderAreTooLarge = overLimit;
      overLimit = newest.turnoverBytes() - manifest.turnoverBytes() > maxSnapshotBytes();
      if (!olderAreUnused && !olderAreTooOld && !olderAreTooLarge && !overLimit) {
        break;
      }
      if (chosen == null
          || manifest.turnoverBytes() > chosen.turnoverBytes()
          || manifest.seq() > chosen.seq()) {
        chosen = manifest;
      }
    }
    return Optional.ofNullable(chosen);
  }

  /**
   * The last commit whose own time shows it to be past the age limit. A restart publishes every
   * state anew, so going by that alone, a run of takeovers would keep them all young.
   */
  private LogPosition agedByTheLog(Iterable<SnapshotState> kept, long servedMillis) {
    long limitMillis = servedMillis - maxAge.plus(SERVED_TIME_ERROR).toMillis();
    LogPosition aged = LogPosition.START;
    long beforeMillis = Long.MAX_VALUE;
    for (SnapshotState state : kept) {
      Manifest manifest = state.manifest();
      if (manifest.servedMillis() > limitMillis) {
        break;
      }
      // Any other record repeats the time of the commit before it.
      if (manifest.servedMillis() > beforeMillis) {
        aged = manifest.position();
      }
      beforeMillis = manifest.servedMillis();
    }
    return aged;
  }
}
