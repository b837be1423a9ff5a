package tessera.store.write;

import java.time.Duration;
import java.util.Optional;
import tessera.store.Limits;
import tessera.store.log.Position;
import tessera.store.manifest.Manifest;
import tessera.store.read.State;

/** Chooses the reclaim point: as late as readers allow, or later if a limit demands it. */
record ReclaimPolicy(Duration maxAge, long maxPinnedBytes) {
  /** The limits in force. Pinned bytes count as room, or the limit would shrink as they grew. */
  static ReclaimPolicy of(Limits limits, long freeBytes, long pinnedBytes) {
    long maxPinnedBytes =
        limits.maxPinnedBytes() > 0
            ? limits.maxPinnedBytes()
            : (freeBytes / Math.max(1, limits.nodesPerDisk()) / 2 + pinnedBytes / 2);
    return new ReclaimPolicy(limits.maxPinAge(), maxPinnedBytes);
  }

  /**
   * Of states that differ only by control records it takes the first. Going further would free
   * nothing, and an idle cluster would reclaim its own reclaims for ever.
   *
   * @param kept oldest first, ending with {@code newest}
   */
  Optional<Manifest> choose(Iterable<State> kept, Manifest newest, Position unused, long nowNanos) {
    Manifest chosen = null;
    boolean overLimit = false;
    for (State state : kept) {
      Manifest manifest = state.manifest();
      boolean olderAreUnused = !manifest.position().isAfter(unused);
      boolean olderAreTooOld = nowNanos - state.publishedNanos() >= maxAge.toNanos();
      boolean olderAreTooLarge = overLimit;
      overLimit = newest.turnoverBytes() - manifest.turnoverBytes() > maxPinnedBytes;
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
}
