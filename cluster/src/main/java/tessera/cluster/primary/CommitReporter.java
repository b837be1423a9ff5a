package tessera.cluster.primary;

import java.time.Duration;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Coordinator;
import tessera.store.id.LogId;

/**
 * Leaves a recent commit with the coordinators, by which a takeover can tell that all the group's
 * disks are old. No write waits for it.
 */
final class CommitReporter {
  private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

  /** A pause is so many times as long as the call before it, which held up the node's others. */
  private static final int PAUSE_PER_CALL = 10;

  private final LocalNode self;
  private final Coordinator coordinator;
  private final IntervalTimer pause;
  private long reportedSeq;
  private boolean isCalling;

  CommitReporter(LocalNode self, Coordinator coordinator) {
    this.self = self;
    this.coordinator = coordinator;
    this.pause = new IntervalTimer(self, SHORTEST_PAUSE);
  }

  void tick() {
    LogId committed = self.store().log().committed();
    long seq = self.store().snapshots().seqAt(committed.position());
    // A partition's old disks show by the primary's rounds.
    if (!self.group().ordersWrites() || seq == reportedSeq || isCalling || !pause.isDue()) {
      return;
    }
    isCalling = true;
    long calledAt = self.now();
    coordinator.noteCommit(
        self.store().identity().clusterId(),
        committed,
        isNoted -> {
          isCalling = false;
          reportedSeq = isNoted ? seq : reportedSeq;
          long pauseNanos = PAUSE_PER_CALL * (self.now() - calledAt);
          pause.postpone(
              Duration.ofNanos(
                  Math.clamp(pauseNanos, SHORTEST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos())));
        });
  }
}
