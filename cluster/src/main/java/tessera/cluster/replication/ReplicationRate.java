package tessera.cluster.replication;

import java.time.Duration;
import tessera.cluster.env.LocalNode;
import tessera.store.env.DecayingSum;

/** How fast, and how steadily, a child is taking the log. */
public final class ReplicationRate {
  private static final Duration STALLED = Duration.ofMillis(250);

  private final LocalNode self;
  private final DecayingSum bytes = new DecayingSum(Duration.ofMillis(250));
  private long movedAt;
  private long steadySince;

  ReplicationRate(LocalNode self) {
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
