package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import tessera.cluster.env.Message.Confirmed;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.cluster.post.Parts;

/**
 * Whether a forced recovery may have passed this primary by. One fences nobody that is silent, so a
 * group that wakes can still confirm itself. After a silence that long, only the record can tell.
 *
 * <p>A step of the wall clock looks like such a silence. A standby's clock can show that it was
 * none.
 */
final class Lapse {
  /** A forced recovery waits this long for a node that does not answer. */
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(3);

  /** Reads and writes must go on while the coordinators are down. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** A standby's elapsed clock, and this node's monotonic one when that reading arrived. */
  private record Clocks(long standbyNanos, long ownNanos) {}

  private final Parts parts;
  private final Self self;
  private final Pace reading;
  private final Map<Member, Clocks> beforeDoubt = new HashMap<>();
  private long heardNanos;
  private long lastIdBeforeDoubt;
  private OptionalLong doubtingSince = OptionalLong.empty();

  Lapse(Parts parts) {
    this.parts = parts;
    this.self = parts.self();
    this.reading = new Pace(self, Duration.ofMillis(250));
    this.heardNanos = self.loop().elapsedNanos();
  }

  /** While it is, nothing may be committed or vouched for. */
  boolean isInDoubt() {
    return doubtingSince.isPresent() || hasLapsed();
  }

  /** The primary has listed its first group. */
  void start() {
    heardNanos = self.loop().elapsedNanos();
  }

  void heardStandby() {
    long nowNanos = self.loop().elapsedNanos();
    if (isLong(nowNanos - heardNanos)) {
      doubtingSince = OptionalLong.of(self.now());
      lastIdBeforeDoubt = self.nextId();
      reading.postpone(Duration.ZERO);
    }
    heardNanos = nowNanos;
  }

  /**
   * Ends a doubt if two readings of one standby's clock enclose the silence, and are too close for
   * a recovery. An answer to an earlier question encloses nothing: it may have lain in a queue.
   * Call it after {@link #heardStandby}.
   */
  void compareClocks(Member standby, Confirmed answer) {
    Long clockNanos = answer.clockNanos();
    if (clockNanos == null) {
      return;
    }
    long ownNanos = self.loop().nanos();
    beforeDoubt.values().removeIf(old -> isLong(ownNanos - old.ownNanos()));
    Clocks before = beforeDoubt.get(standby);
    if (doubtingSince.isEmpty()) {
      beforeDoubt.put(standby, new Clocks(clockNanos, ownNanos));
    } else if (before != null
        && answer.id() > lastIdBeforeDoubt
        && !isLong(clockNanos - before.standbyNanos())) {
      doubtingSince = OptionalLong.empty();
    }
  }

  /** Whether the doubt cannot be settled, since the record is lost. */
  boolean isBeyondSettling() {
    return doubtingSince.isPresent() && parts.coordination().isLost();
  }

  /** A record with a later epoch ends the post by itself. */
  void tick() {
    OptionalLong doubt = doubtingSince;
    if (doubt.isEmpty()) {
      return;
    }
    if (self.passed(PATIENCE, doubt.getAsLong())) {
      doubtingSince = OptionalLong.empty();
    } else if (reading.isDue()) {
      parts
          .coordination()
          .read(
              read -> {
                if (read.isPresent() && !isBeyondSettling() && doubt.equals(doubtingSince)) {
                  doubtingSince = OptionalLong.empty();
                }
              });
    }
  }

  private boolean hasLapsed() {
    return isLong(self.loop().elapsedNanos() - heardNanos);
  }

  private static boolean isLong(long silenceNanos) {
    return silenceNanos >= LONG_ENOUGH.toNanos();
  }
}
