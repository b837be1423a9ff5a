package tessera.server.read;

/** One piece of heavy work's turns on the {@link HeavyShare}. Closing it gives up its core. */
final class Turns implements AutoCloseable {
  private static final long TURN_NANOS = 1_000_000;

  /**
   * Left to itself, the kernel lets a thread run for milliseconds while an event loop that has
   * woken on its core waits. Java's thread priorities do nothing on Linux.
   */
  private static final long YIELD_NANOS = 100_000;

  private final HeavyShare share;
  private int held;
  private long turnEndNanos;
  private long yieldNanos;

  /** The work runs freely until then, in case it turns out not to be heavy. */
  Turns(HeavyShare share, long fromNanos) {
    this.share = share;
    turnEndNanos = fromNanos;
    yieldNanos = fromNanos;
  }

  /** Call it often. It waits while others have their turns. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency rests on it.
  void giveWay(long nowNanos) {
    if (nowNanos - yieldNanos < 0) {
      return;
    }
    if (nowNanos - turnEndNanos < 0) {
      Thread.yield();
    } else {
      close();
      held = share.acquire(nowNanos);
      turnEndNanos = System.nanoTime() + TURN_NANOS;
    }
    yieldNanos = System.nanoTime() + YIELD_NANOS;
  }

  @Override
  public void close() {
    share.release(held);
    held = 0;
  }
}
