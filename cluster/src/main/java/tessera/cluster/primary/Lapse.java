package tessera.cluster.primary;

import java.time.Duration;
import java.util.OptionalLong;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.post.Parts;

/**
 * Whether a forced recovery may have passed this primary by. One fences nobody that is silent, so a
 * group that wakes can still confirm itself. After a silence that long, only the record can tell.
 */
final class Lapse {
  /** A forced recovery waits this long for a node that does not answer. */
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(3);

  /** Reads and writes must go on while the coordinators are down. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private final Parts parts;
  private final Self self;
  private final Pace reading;
  private long heardNanos;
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
    if (hasLapsed()) {
      doubtingSince = OptionalLong.of(self.now());
      reading.postpone(Duration.ZERO);
    }
    heardNanos = self.loop().elapsedNanos();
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
    return self.loop().elapsedNanos() - heardNanos >= LONG_ENOUGH.toNanos();
  }
}
