package tessera.cluster.env;

import java.time.Duration;

/** Says when something that recurs is due: at once the first time, and then once an interval. */
public final class IntervalTimer {
  private final LocalNode self;
  private final Duration interval;
  private long dueAt;

  public IntervalTimer(LocalNode self, Duration interval) {
    this.self = self;
    this.interval = interval;
  }

  /** Returning true starts the next interval. */
  public boolean isDue() {
    if (self.now() < dueAt) {
      return false;
    }
    postpone(interval);
    return true;
  }

  public void postpone(Duration delay) {
    dueAt = self.now() + delay.toNanos();
  }
}
