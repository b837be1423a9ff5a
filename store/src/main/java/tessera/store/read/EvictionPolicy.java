package tessera.store.read;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import tessera.store.id.LogPosition;

/** The order in which a node gives up old states when they take too much of its heap. */
final class EvictionPolicy {
  /**
   * This many evenly spaced states go last, or up to twice that, so that reclaiming has points to
   * stop at.
   */
  private static final int SPACED_STATES = 16;

  /** Where few states fit, fewer are spaced, so that three quarters are left for those in use. */
  private static final int KEPT_PER_SPACED = 8;

  private record Candidate(
      SnapshotState state, boolean spaced, SnapshotState.Demand demand, long idleNanos) {}

  private EvictionPolicy() {}

  /**
   * Those that no node has read within the lease first, and then the least recently used. It leaves
   * out those that are being read, the newest, and the oldest, from which the checkpoint is
   * written.
   */
  static List<SnapshotState> order(NavigableMap<LogPosition, SnapshotState> kept, long nowNanos) {
    LogPosition oldest = kept.firstKey();
    LogPosition newest = kept.lastKey();
    int wanted = Math.min(SPACED_STATES, kept.size() / KEPT_PER_SPACED);
    // A power of two, so that all nodes, and successive calls, spare much the same states.
    long spacing =
        Long.highestOneBit(Math.max(1, (newest.value() - oldest.value()) / Math.max(1, wanted)));
    Duration lease = kept.lastEntry().getValue().manifest().config().limits().pinLease();
    List<Candidate> candidates = new ArrayList<>();
    for (SnapshotState state : kept.subMap(oldest, false, newest, false).values()) {
      if (!state.isPinned()) {
        boolean spaced = wanted > 0 && state.manifest().position().value() % spacing == 0;
        candidates.add(
            new Candidate(
                state, spaced, state.demand(nowNanos, lease), nowNanos - state.usedNanos()));
      }
    }
    candidates.sort(
        Comparator.comparing(Candidate::spaced)
            .thenComparing(Candidate::demand)
            .thenComparingLong(each -> -each.idleNanos()));
    return candidates.stream().map(Candidate::state).toList();
  }
}
