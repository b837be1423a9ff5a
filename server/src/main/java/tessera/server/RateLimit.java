package tessera.server;

import java.util.concurrent.atomic.AtomicLong;

/** Admits so many requests a second, and a second's worth at once. Thread-safe. */
final class RateLimit {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final long intervalNanos;

  /** When those admitted so far would have ended, had they come evenly. */
  private final AtomicLong evenEndNanos;

  RateLimit(int perSecond, long nowNanos) {
    intervalNanos = SECOND_NANOS / perSecond;
    evenEndNanos = new AtomicLong(nowNanos);
  }

  boolean admits(long nowNanos) {
    while (true) {
      long end = evenEndNanos.get();
      long aheadNanos = Math.max(0, end - nowNanos) + intervalNanos;
      if (aheadNanos > SECOND_NANOS) {
        return false;
      }
      if (evenEndNanos.compareAndSet(end, nowNanos + aheadNanos)) {
        return true;
      }
    }
  }
}
