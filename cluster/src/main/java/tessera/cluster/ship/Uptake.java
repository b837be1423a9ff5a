package tessera.cluster.ship;

import java.time.Duration;
import tessera.cluster.env.Self;
import tessera.store.env.FadingSum;

/** How fast, and how steadily, a child is taking the log. */
public final class Uptake {
  private static final Duration STALLED = Duration.ofMillis(250);

  private final Self self;
  private final FadingSum bytes = new FadingSum(Duration.ofMillis(250));
  private long movedAt;
  private long steadySince;

  Uptake(Self self) {
    this.self = self;
    this.movedAt = self.now() - STALLED.toNanos();
  }

  /** What it has taken lately, for comparing with another child's. */
  public double recentBytes() {
    return bytes.at(self.now());
  }

  /** Whether it has not stalled within this time. */
  public boolean isSteadyFor(Duration time) {
    return !self.passed(STALLED, movedAt) && self.passed(time, steadySince);
  }

  void add(long takenBytes) {
    if (self.passed(STALLED, movedAt)) {
      steadySince = self.now();
    }
    movedAt = self.now();
    bytes.add(takenBytes, movedAt);
  }
}
