package tessera.store.env;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The monotonic clock, plus every forward step that the wall clock has made against it. A machine
 * that wakes from sleep shows as such a step. Backward steps are ignored.
 */
public final class ElapsedClock {
  /** Smaller differences are rounding. They are kept, and count once they add up to a step. */
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** How far the wall clock was last known to be ahead, and the sum of its forward steps. */
  private record Offsets(long leadNanos, long stepsNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallNanos;
  private volatile Offsets offsets;

  ElapsedClock(LongSupplier monotonicNanos, LongSupplier wallNanos) {
    this.monotonicNanos = monotonicNanos;
    this.wallNanos = wallNanos;
    long before = monotonicNanos.getAsLong();
    this.offsets = new Offsets(wallNanos.getAsLong() - before, 0);
  }

  public static ElapsedClock over(LongSupplier monotonicNanos) {
    return new ElapsedClock(
        monotonicNanos, () -> TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
  }

  public long nanos() {
    // The thread may lose its core between two readings. Bracketing the wall clock's bounds the
    // lead from both sides, so that such a delay never passes for a step.
    Offsets known = offsets;
    long before = monotonicNanos.getAsLong();
    long wall = wallNanos.getAsLong();
    long after = monotonicNanos.getAsLong();
    long leastStep = wall - after - known.leadNanos;
    long mostStep = wall - before - known.leadNanos;
    if (leastStep > STEP_NANOS) {
      return replace(known, new Offsets(wall - after, known.stepsNanos + leastStep));
    }
    if (mostStep < -STEP_NANOS) {
      return replace(known, new Offsets(wall - before, known.stepsNanos));
    }
    return after + known.stepsNanos;
  }

  private synchronized long replace(Offsets known, Offsets next) {
    if (offsets.equals(known)) {
      offsets = next;
    }
    return monotonicNanos.getAsLong() + offsets.stepsNanos;
  }
}
