package tessera.server.read;

/**
 * How long a search may hold one event loop. A search that outlasts that is done twice, so it must
 * be rare, and what is usual grows with the catalogue and is far more while the JVM is cold.
 */
final class TimeSlice {
  private static final int TIMES_THE_MEAN = 16;
  private static final int MOST_TIMES_THE_LEAST = 25;
  private static final int SEARCHES_IN_MEAN = 256;

  /** Long tries of far counts may take one part in so many of the thread's time. */
  private static final int FAR_COUNTS_PART = 4;

  private static final long MOST_OWED_NANOS = 40_000_000;

  private long meanNanos;
  private int farPerMillion;
  private long owedNanos;
  private long owedAtNanos = System.nanoTime();

  long nanos(long leastNanos) {
    return Math.clamp(TIMES_THE_MEAN * meanNanos, leastNanos, MOST_TIMES_THE_LEAST * leastNanos);
  }

  /**
   * Whether far counts take more than their part. Where most searches count far, those are the
   * shoppers, and have no limit.
   */
  boolean isFlooded(long nowNanos) {
    return owedAt(nowNanos) > MOST_OWED_NANOS && farPerMillion < 750_000;
  }

  /**
   * @param excessNanos by which it outlasted the try that it would get in a flood
   */
  void recordKind(boolean countsFar, long excessNanos, long nowNanos) {
    farPerMillion += ((countsFar ? 1_000_000 : 0) - farPerMillion) / SEARCHES_IN_MEAN;
    if (countsFar && excessNanos > 0) {
      owedNanos = Math.min(2 * MOST_OWED_NANOS, owedAt(nowNanos) + excessNanos);
      owedAtNanos = nowNanos;
    }
  }

  private long owedAt(long nowNanos) {
    return Math.max(0, owedNanos - (nowNanos - owedAtNanos) / FAR_COUNTS_PART);
  }

  void record(long heldNanos) {
    meanNanos += (heldNanos - meanNanos) / SEARCHES_IN_MEAN;
  }
}
