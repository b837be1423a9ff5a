package tessera.store.env;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The monotonic clock, plus every forward step that the wall clock has made against it. A machine
 * that wakes from sleep shows as such a step. Backward steps are ignored.
 *
 * <p>The steps never make it wrap, so over a clock that starts at 0 its readings can be compared.
 */
public final class ElapsedClock {
  /** Smaller differences are rounding. They are kept, and count once they add up to a step. */
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A step counts for no more than this, which ends every lease and passes every limit. */
  private static final long LONGEST_STEP_NANOS = TimeUnit.DAYS.toNanos(366);

  /** Under half of a long's range, so that the sum of two ages fits too. */
  private static final long MOST_STEPS_NANOS = 140 * LONGEST_STEP_NANOS;

  /** How far the wall clock was last known to be ahead, and the sum of its forward steps. */
  private record Offsets(long leadNanos, long stepsNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallNanos;
  private final Consumer<Throwable> fatal;
  private volatile Offsets offsets;

  ElapsedClock(LongSupplier monotonicNanos, LongSupplier wallNanos, Consumer<Throwable> fatal) {
    this.monotonicNanos = monotonicNanos;
    this.wallNanos = wallNanos;
    this.fatal = fatal;
    long before = monotonicNanos.getAsLong();
    this.offsets = new Offsets(wallNanos.getAsLong() - before, 0);
  }

  public static ElapsedClock over(LongSupplier monotonicNanos) {
    return new ElapsedClock(
        monotonicNanos,
        () -> TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()),
        ThreadLoop::halt);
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
      long stepsNanos = known.stepsNanos + Math.min(leastStep, LONGEST_STEP_NANOS);
      if (stepsNanos > MOST_STEPS_NANOS) {
        fatal.accept(new IllegalStateException("this machine's clock keeps jumping by years"));
      }
      return replace(known, new Offsets(wall - after, stepsNanos));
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
