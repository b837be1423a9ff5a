package tessera.server.http;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Counts the times that this process has stood still. Any thread may ask. */
final class PauseDetector {
  /** Someone must ask this often. */
  static final Duration PERIOD = Duration.ofMillis(100);

  private static final Duration SHORTEST = Duration.ofSeconds(1);

  private final LongSupplier elapsedNanos;
  private long awakeNanos;
  private long resumedNanos;
  private long lastLengthNanos;
  private int count;

  PauseDetector(LongSupplier elapsedNanos) {
    this.elapsedNanos = elapsedNanos;
    this.awakeNanos = elapsedNanos.getAsLong();
  }

  /** Includes a pause that has only just ended, whichever thread is the first to wake. */
  synchronized int count() {
    long nowNanos = elapsedNanos.getAsLong();
    if (nowNanos - awakeNanos > SHORTEST.toNanos()) {
      count++;
      lastLengthNanos = nowNanos - awakeNanos;
      resumedNanos = nowNanos;
    }
    awakeNanos = nowNanos;
    return count;
  }

  synchronized long lastLengthNanos() {
    return lastLengthNanos;
  }

  /** As of the last {@link #count}. */
  synchronized long nanosSinceLast() {
    return awakeNanos - resumedNanos;
  }
}
