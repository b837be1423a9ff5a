package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The cores that exports and heavy searches may use between them: a quarter of the node's while it
 * has shoppers, and three quarters while it has next to none. They take {@link HeavyWorkTurns} on
 * those.
 *
 * <p>Any more, and an event loop that wakes seldom finds an idle core.
 */
public final class HeavyWorkLimiter {
  /** With shoppers about, each thread takes this many permits, and otherwise one. */
  private static final int PERMITS_BESIDE_SHOPPERS = 3;

  /** Shoppers are about when their searches take this much of the cores' time. */
  private static final double SHOPPERS_PART = 0.02;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  private static final long CHECK_NANOS = MILLISECONDS.toNanos(50);

  private record Waiter(long dueNanos, int permits, Condition called) {}

  private final int cores;
  private final Lock lock = new ReentrantLock();
  private final Queue<Waiter> waiters =
      new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos() - b.dueNanos()));
  private final LongAdder shoppersNanos = new LongAdder();
  private int freePermits;
  private long windowStartNanos;
  private int permitsEach = 1;

  public HeavyWorkLimiter(int cores, long nowNanos) {
    this.cores = cores;
    this.freePermits = mostThreads(cores);
    this.windowStartNanos = nowNanos;
  }

  static int mostThreads(int cores) {
    return Math.max(1, cores * 3 / 4);
  }

  void recordShopper(long nanos) {
    shoppersNanos.add(nanos);
  }

  /** How many permits are held. */
  public int taken() {
    lock.lock();
    try {
      return mostThreads(cores) - freePermits;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Gives up the permits that it holds, and waits for a core behind those that asked before, as if
   * it had asked later by its handicap. Returns what to {@link #release}.
   *
   * @param check run now and then during the wait, which it ends by throwing
   */
  int takeTurn(int held, long nowNanos, long handicapNanos, Runnable check) {
    Waiter waiter = join(held, nowNanos, handicapNanos);
    try {
      while (!awaitTurn(waiter)) {
        check.run();
      }
      return waiter.permits();
    } catch (Throwable failure) {
      leave(waiter);
      throw failure;
    }
  }

  private Waiter join(int held, long nowNanos, long handicapNanos) {
    lock.lock();
    try {
      var waiter = new Waiter(nowNanos + handicapNanos, permitsEach(nowNanos), lock.newCondition());
      waiters.add(waiter);
      freePermits += held;
      return waiter;
    } finally {
      lock.unlock();
    }
  }

  /** False if its turn has not come by the time of the next check. */
  private boolean awaitTurn(Waiter waiter) {
    lock.lock();
    try {
      for (long leftNanos = CHECK_NANOS; !tryTurn(waiter); ) {
        if (leftNanos <= 0) {
          return false;
        }
        leftNanos = waiter.called().awaitNanos(leftNanos);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ReadAborted();
    } finally {
      lock.unlock();
    }
  }

  private boolean tryTurn(Waiter waiter) {
    boolean isDue = waiter.equals(waiters.peek()) && freePermits >= waiter.permits();
    if (isDue) {
      waiters.remove();
      freePermits -= waiter.permits();
    }
    wakeFirstIfItFits();
    return isDue;
  }

  private void leave(Waiter waiter) {
    lock.lock();
    try {
      waiters.remove(waiter);
      wakeFirstIfItFits();
    } finally {
      lock.unlock();
    }
  }

  void release(int held) {
    lock.lock();
    try {
      freePermits += held;
      wakeFirstIfItFits();
    } finally {
      lock.unlock();
    }
  }

  private void wakeFirstIfItFits() {
    Waiter first = waiters.peek();
    if (first != null && freePermits >= first.permits()) {
      first.called().signal();
    }
  }

  private int permitsEach(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      boolean hasShoppers = shoppersNanos.sumThenReset() > SHOPPERS_PART * cores * elapsedNanos;
      permitsEach = hasShoppers ? Math.min(PERMITS_BESIDE_SHOPPERS, mostThreads(cores)) : 1;
      windowStartNanos = nowNanos;
    }
    return permitsEach;
  }
}
