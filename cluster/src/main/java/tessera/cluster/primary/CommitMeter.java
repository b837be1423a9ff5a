package tessera.cluster.primary;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.replication.Child;
import tessera.cluster.role.NodeContext;
import tessera.store.StoreLog;
import tessera.store.id.LogPosition;
import tessera.store.round.CommitPace;
import tessera.store.write.StoreWriter;

/** Whether a leader's records get committed, however promptly it answers. */
final class CommitMeter {
  /** Large records get the further time that a sound but modest disk needs for them. */
  private static final long BYTES_PER_MILLI = 16 << 10;

  private static final Duration JUST_NOW = Duration.ofMillis(100);
  private static final Duration LATELY = Duration.ofSeconds(1);

  /** Longer than a standby takes to find that its own disk hangs. */
  private static final Duration STUCK = Timeouts.DEFAULT.failover().stuck();

  private final NodeContext context;
  private final LocalNode self;
  private final StoreLog log;
  private final StoreWriter writer;
  private final Standbys standbys;
  private final IntervalTimer probing;

  private LogPosition committed = LogPosition.START;
  private LogPosition durable = LogPosition.START;

  /** When the oldest record that is not committed began its wait. */
  private long waitingSince;

  /** When any standby last took more of the log, or had none to take. */
  private long movedAt;

  private boolean isSlow;
  private LogPosition slowUpTo = LogPosition.START;

  CommitMeter(NodeContext context, StoreWriter writer, Standbys standbys) {
    this.context = context;
    this.self = context.self();
    this.log = self.store().log();
    this.writer = writer;
    this.standbys = standbys;
    this.probing = new IntervalTimer(self, LATELY);
    this.waitingSince = self.now();
    this.movedAt = waitingSince;
  }

  void tick() {
    List<Child> followers =
        context.children().all().stream()
            .filter(child -> standbys.mustSync(child.member()))
            .toList();
    LogPosition nowCommitted = log.committed().position();
    LogPosition nowDurable =
        followers.stream().map(Child::durable).reduce(durable, LogPosition::max);
    boolean commits = nowCommitted.isAfter(committed);
    boolean flows = commits || nowCommitted.equals(log.last().position());
    if (flows || nowDurable.isAfter(durable) || followers.stream().anyMatch(this::isBusy)) {
      movedAt = self.now();
    }
    committed = nowCommitted;
    durable = nowDurable;
    // Records that were logged during a long wait have had their share of it.
    isSlow &= !(commits && committed.isAfter(slowUpTo));
    if (flows
        || !standbys.hasTakenOver()
        || followers.stream().anyMatch(this::isReceivingNextRecord)) {
      waitingSince = self.now();
    } else if (hasWaited(CommitPace.LONG_WAIT)) {
      isSlow = true;
      slowUpTo = log.last().position();
    }
    if (commits || writer.isDrained()) {
      probing.postpone(LATELY);
    } else if (probing.isDue()) {
      // A flush that hangs in a read logs nothing, so no sync would show it.
      self.store().disk().probe();
    }
  }

  /** The primary is waiting on purpose, so it is no fault that nothing moves. */
  void excuse() {
    movedAt = self.now();
  }

  /** What keeps it from committing, if anything does. */
  Optional<String> ailment() {
    if (self.store().disk().isHung()) {
      return Optional.of("its disk hangs");
    }
    if (context.health().hasFlushHungFor(STUCK)) {
      return Optional.of("its indexing hangs");
    }
    return self.passed(STUCK, movedAt) ? Optional.of("no standby takes its log") : Optional.empty();
  }

  CommitPace pace() {
    if (isSlow && hasWaited(CommitPace.PATIENCE)) {
      return CommitPace.STALLED;
    }
    return isSlow ? CommitPace.SLOW : CommitPace.PROMPT;
  }

  /** A file that a first standby must fetch shows in no position. */
  private boolean isBusy(Child child) {
    return child.hasTakenLogWithin(LATELY) || (standbys.listed().isEmpty() && child.isAtAMerge());
  }

  /** A record may take any time to travel, as long as its pieces keep arriving. */
  private boolean isReceivingNextRecord(Child child) {
    return standbys.counts(child.member())
        && !child.matched().isAfter(committed)
        && child.hasTakenLogWithin(JUST_NOW);
  }

  private boolean hasWaited(Duration time) {
    return self.passed(time.plusMillis(log.uncommittedBytes() / BYTES_PER_MILLI), waitingSince);
  }
}
