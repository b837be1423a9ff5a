package tessera.cluster.primary;

import java.time.Duration;
import java.util.stream.Stream;
import tessera.cluster.env.LocalNode;
import tessera.cluster.replication.Child;
import tessera.store.id.LogPosition;
import tessera.store.round.CommitPace;

/** Judges a builder's group by whether its records get committed, however promptly it answers. */
final class CommitWatchdog {
  /** Large records get the further time that a sound but modest disk needs for them. */
  private static final long BYTES_PER_MILLI = 16 << 10;

  private static final Duration JUST_NOW = Duration.ofMillis(100);

  private final LocalNode self;
  private LogPosition committed = LogPosition.START;
  private long movedAt;
  private boolean isSlow;
  private LogPosition slowUpTo = LogPosition.START;

  CommitWatchdog(LocalNode self) {
    this.self = self;
    this.movedAt = self.now();
  }

  void tick(Stream<Child> standbys) {
    LogPosition nowCommitted = self.store().log().committed().position();
    LogPosition last = self.store().log().last().position();
    if (nowCommitted.isAfter(committed)) {
      committed = nowCommitted;
      movedAt = self.now();
      // Records that were logged during a long wait have had their share of it.
      isSlow &= !committed.isAfter(slowUpTo);
    } else if (committed.equals(last) || standbys.anyMatch(this::isReceivingNextRecord)) {
      movedAt = self.now();
    } else if (hasWaited(CommitPace.LONG_WAIT)) {
      isSlow = true;
      slowUpTo = last;
    }
  }

  CommitPace pace() {
    if (isSlow && hasWaited(CommitPace.PATIENCE)) {
      return CommitPace.STALLED;
    }
    return isSlow ? CommitPace.SLOW : CommitPace.PROMPT;
  }

  /** A record may take any time to travel, as long as its pieces keep arriving. */
  private boolean isReceivingNextRecord(Child standby) {
    return !standby.matched().isAfter(committed) && standby.hasTakenLogWithin(JUST_NOW);
  }

  private boolean hasWaited(Duration time) {
    return self.passed(
        time.plusMillis(self.store().log().uncommittedBytes() / BYTES_PER_MILLI), movedAt);
  }
}
