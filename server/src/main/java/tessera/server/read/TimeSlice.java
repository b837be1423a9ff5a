package tessera.server.read;

/**
 * How long a search may hold one event loop. A search that outlasts that is done twice, so it must
 * be rare, and what is usual grows with the catalogue and is far more while the JVM is cold.
 */
final class TimeSlice {
  private static final int TIMES_THE_MEAN = 16;
  private static final int MOST_TIMES_THE_LEAST = 25;
  private static final int SEARCHES_IN_MEAN = 256;

  private long meanNanos;

  long nanos(long leastNanos) {
    return Math.clamp(TIMES_THE_MEAN * meanNanos, leastNanos, MOST_TIMES_THE_LEAST * leastNanos);
  }

  void record(long heldNanos) {
    meanNanos += (heldNanos - meanNanos) / SEARCHES_IN_MEAN;
  }
}
