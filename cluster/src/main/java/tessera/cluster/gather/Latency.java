package tessera.cluster.gather;

/**
 * How long one node has lately taken over this gatherer's searches, with the network. Any thread
 * may call it; an update that is lost in a race does no harm.
 */
final class Latency {
  private static final int ASKS_IN_MEAN = 48;
  private static final int TICKS_TO_FORGET = 200;

  /** A costly search says little about the node. */
  private static final int MOST_TIMES_THE_MEAN = 4;

  private static final long LEAST_NANOS = 500_000;

  private volatile long meanNanos = LEAST_NANOS;

  long meanNanos() {
    return meanNanos;
  }

  void askTook(long nanos) {
    approach(Math.min(nanos, MOST_TIMES_THE_MEAN * meanNanos), ASKS_IN_MEAN);
  }

  /** Call it at each tick. A node that is not asked comes to be taken for a typical one. */
  void fadeTo(long typicalNanos) {
    approach(typicalNanos, TICKS_TO_FORGET);
  }

  private void approach(long nanos, int steps) {
    long before = meanNanos;
    meanNanos = Math.max(LEAST_NANOS, before + (nanos - before) / steps);
  }
}
