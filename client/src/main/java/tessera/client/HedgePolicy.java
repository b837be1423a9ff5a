package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/**
 * When a slow read is worth sending to a second node, and whether the client can afford that. The
 * budget keeps hedges from adding much to the load of a cluster that is slow because it is busy.
 * Thread-safe.
 */
final class HedgePolicy {
  private static final int READS_PER_HEDGE = 20;

  /** Enough for the reads that are under way on a node at the moment when it stalls. */
  private static final int MOST_SAVED_HEDGES = 50;

  private static final long SOONEST_NANOS = MILLISECONDS.toNanos(10);
  private static final int TIMES_THE_USUAL = 3;
  private static final int SAMPLES = 32;

  private final long[] samples = new long[SAMPLES];
  private int sampled;
  private int credit;
  private volatile long delayNanos = Long.MAX_VALUE;

  /** How long a read runs before it counts as slow. None does until some have been timed. */
  long delayNanos() {
    return delayNanos;
  }

  synchronized void readTook(long nanos) {
    credit = Math.min(credit + 1, MOST_SAVED_HEDGES * READS_PER_HEDGE);
    samples[sampled++] = nanos;
    if (sampled == SAMPLES) {
      sampled = 0;
      Arrays.sort(samples);
      // The median, because a higher percentile would follow the very node that has become slow.
      delayNanos = Math.max(SOONEST_NANOS, TIMES_THE_USUAL * samples[SAMPLES / 2]);
    }
  }

  synchronized boolean trySpend() {
    if (credit < READS_PER_HEDGE) {
      return false;
    }
    credit -= READS_PER_HEDGE;
    return true;
  }
}
