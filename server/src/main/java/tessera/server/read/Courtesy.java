package tessera.server.read;

/**
 * Has heavy work offer its core to others. Left to itself, the kernel lets it run for milliseconds
 * while an event loop that has woken waits. Java's thread priorities do nothing on Linux.
 */
final class Courtesy {
  private static final long TURN_NANOS = 100_000;

  private long turnEndNanos;

  /** The work keeps its core until then, in case it turns out not to be heavy. */
  Courtesy(long fromNanos) {
    turnEndNanos = fromNanos + TURN_NANOS;
  }

  /** Call it often. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency rests on it.
  void giveWay(long nowNanos) {
    if (nowNanos - turnEndNanos > 0) {
      Thread.yield();
      turnEndNanos = System.nanoTime() + TURN_NANOS;
    }
  }
}
