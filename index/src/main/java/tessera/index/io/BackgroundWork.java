package tessera.index.io;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets long jobs, such as a checkpoint or the loading of a large merge, give way to reads. Each
 * would otherwise take a whole core for seconds. The cores are the process's, so the count of
 * backlogs is too.
 *
 * <p>A job pauses only while reads are queued, and for at most three times as long as it has
 * worked. So it is as quick as ever on a node with cores to spare, and ends on an overloaded one.
 */
public final class BackgroundWork {
  private static final int PAUSE_PER_WORK = 3;
  private static final long NAP_NANOS = 500_000;

  /** Time that a job spent waiting for its disk would otherwise earn it a long pause. */
  private static final long MAX_PAUSE_NANOS = 5_000_000;

  private static final ScopedValue<BackgroundWork> CURRENT = ScopedValue.newInstance();
  private static final AtomicInteger BACKLOGS = new AtomicInteger();

  private long resumedNanos = System.nanoTime();

  private BackgroundWork() {}

  /** Runs a job in which {@link #giveWay} may pause. Never on a loop. */
  public static <T, E extends Throwable> T call(ScopedValue.CallableOp<T, E> job) throws E {
    return ScopedValue.where(CURRENT, new BackgroundWork()).call(job);
  }

  public static void run(Runnable job) {
    ScopedValue.where(CURRENT, new BackgroundWork()).run(job);
  }

  /** Says that reads have begun to wait in one queue, or that they no longer do. */
  public static void setBacklog(boolean hasBegun) {
    BACKLOGS.addAndGet(hasBegun ? 1 : -1);
  }

  /** Call it after each step of up to a millisecond. Outside a background job it does nothing. */
  public static void giveWay() {
    if (CURRENT.isBound()) {
      CURRENT.get().pause();
    }
  }

  private void pause() {
    long nowNanos = System.nanoTime();
    long pauseNanos = Math.min(MAX_PAUSE_NANOS, PAUSE_PER_WORK * (nowNanos - resumedNanos));
    if (pauseNanos >= NAP_NANOS) {
      while (BACKLOGS.get() > 0 && System.nanoTime() - nowNanos <= pauseNanos - NAP_NANOS / 2) {
        LockSupport.parkNanos(NAP_NANOS);
      }
      resumedNanos = System.nanoTime();
    }
  }
}
