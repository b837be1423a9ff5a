package tessera.server.http;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Counts the times that this process has stood still. Any thread may ask. */
final class Pauses {
  /** Someone must ask this often. */
  static final Duration PERIOD = Duration.ofMillis(100);

  private static final Duration SHORTEST = Duration.ofSeconds(1);

  private final LongSupplier elapsedNanos;
  private long awakeNanos;
  private long resumedNanos;
  private int count;

  Pauses(LongSupplier elapsedNanos) {
    this.elapsedNanos = elapsedNanos;
    this.awakeNanos = elapsedNanos.getAsLong();
  }

  /** Includes a pause that has only just ended, whichever thread is the first to wake. */
  synchronized int count() {
    long nowNanos = elapsedNanos.getAsLong();
    if (nowNanos - awakeNanos > SHORTEST.toNanos()) {
      count++;
      resumedNanos = nowNanos;
    }
    awakeNanos = nowNanos;
    return count;
  }

  /** The count, less one if the last pause has ended only within the shortest's length. */
  synchronized int countOfOld() {
    return count() - (awakeNanos - resumedNanos > SHORTEST.toNanos() ? 0 : 1);
  }
}
