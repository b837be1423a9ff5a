package tessera.cluster.gather;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * When an ask is late, and how many may be sent again although their node lives. An overload makes
 * every ask late, so second asks are earned by first ones. Thread-safe.
 */
final class HedgePolicy {
  private static final int ASKS_PER_HEDGE = 20;

  /** Enough for the asks that are on their way to a node when it stops. */
  private static final int MOST_SAVED = 100;

  private static final long LEAST_NANOS = MILLISECONDS.toNanos(2);
  private static final long MOST_NANOS = MILLISECONDS.toNanos(200);

  private final AtomicLong credit = new AtomicLong((long) MOST_SAVED * ASKS_PER_HEDGE);

  private final LongAdder spent = new LongAdder();

  /** An update that is lost in a race does no harm. */
  private volatile long usualNanos = LEAST_NANOS;

  /** About the time within which 97 in 100 asks are answered. */
  long usualNanos() {
    return usualNanos;
  }

  void askTook(long nanos) {
    long before = usualNanos;
    long step = before / 8192;
    usualNanos =
        Math.clamp(nanos > before ? before + 32 * step : before - step, LEAST_NANOS, MOST_NANOS);
  }

  void earn(int asks) {
    credit.updateAndGet(before -> Math.min(before + asks, (long) MOST_SAVED * ASKS_PER_HEDGE));
  }

  boolean trySpend() {
    if (credit.getAndUpdate(before -> before < ASKS_PER_HEDGE ? before : before - ASKS_PER_HEDGE)
        < ASKS_PER_HEDGE) {
      return false;
    }
    spent.increment();
    return true;
  }

  long spent() {
    return spent.sum();
  }
}
