package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/**
 * The cores that exports and heavy searches may use between them: a quarter of the node's while it
 * has shoppers, and three quarters while it has next to none. They take {@link Turns} on those.
 *
 * <p>Any more, and an event loop that wakes seldom finds an idle core.
 */
public final class HeavyShare {
  /** With shoppers about, each thread takes this many permits, and otherwise one. */
  private static final int PERMITS_BESIDE_SHOPPERS = 3;

  /** Shoppers are about when their searches take this much of the cores' time. */
  private static final double SHOPPERS_PART = 0.02;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  private final int cores;
  private final Semaphore permits;
  private final LongAdder shoppersNanos = new LongAdder();
  private long windowStartNanos;
  private int permitsEach = 1;

  public HeavyShare(int cores, long nowNanos) {
    this.cores = cores;
    this.permits = new Semaphore(mostThreads(cores), /* fair= */ true);
    this.windowStartNanos = nowNanos;
  }

  static int mostThreads(int cores) {
    return Math.max(1, cores * 3 / 4);
  }

  void recordShopper(long nanos) {
    shoppersNanos.add(nanos);
  }

  /** Waits for a core, behind those that asked before. Returns what to {@link #release}. */
  int acquire(long nowNanos) {
    int wanted = permitsEach(nowNanos);
    permits.acquireUninterruptibly(wanted);
    return wanted;
  }

  void release(int acquired) {
    permits.release(acquired);
  }

  private synchronized int permitsEach(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      boolean hasShoppers = shoppersNanos.sumThenReset() > SHOPPERS_PART * cores * elapsedNanos;
      permitsEach = hasShoppers ? Math.min(PERMITS_BESIDE_SHOPPERS, mostThreads(cores)) : 1;
      windowStartNanos = nowNanos;
    }
    return permitsEach;
  }
}
