package tessera.index.io;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets long jobs, such as a checkpoint or the loading of a large merge, give way to reads. Each
 * would otherwise take a whole core for seconds. The cores are the process's, so the count of
 * backlogs is too.
 *
 * <p>Jobs pause only while reads are waiting, and pay for that from a token bucket which their
 * processor time fills threefold. So a job is as quick as ever on a node with cores to spare, stops
 * altogether for a burst, and still ends on an overloaded node. See journal/the-held-rate.md.
 */
public final class BackgroundWork {
  private static final int PAUSE_PER_WORK = 3;
  private static final long NAP_NANOS = 1_000_000;
  private static final long MAX_CREDIT_NANOS = 500_000_000;

  /** Reading a thread's time takes a system call, so shorter steps are counted together. */
  private static final long LEAST_STEP_NANOS = 200_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ScopedValue<BackgroundWork> CURRENT = ScopedValue.newInstance();
  private static final AtomicInteger BACKLOGS = new AtomicInteger();
  private static final AtomicLong CREDIT_NANOS = new AtomicLong();

  private final BooleanSupplier isUrgent;
  private long resumedNanos = System.nanoTime();
  private long workedNanos = THREADS.getCurrentThreadCpuTime();

  private BackgroundWork(BooleanSupplier isUrgent) {
    this.isUrgent = isUrgent;
  }

  /** Runs a job in which {@link #giveWay} may pause. Never on a loop. */
  public static <T, E extends Throwable> T call(ScopedValue.CallableOp<T, E> job) throws E {
    return call(job, () -> false);
  }

  /** The same, for a job that must not pause once something waits for it. */
  public static <T, E extends Throwable> T call(
      ScopedValue.CallableOp<T, E> job, BooleanSupplier isUrgent) throws E {
    BackgroundWork work = new BackgroundWork(isUrgent);
    try {
      return ScopedValue.where(CURRENT, work).call(job);
    } finally {
      work.earn();
    }
  }

  public static void run(Runnable job) {
    var _ =
        call(
            () -> {
              job.run();
              return job;
            });
  }

  /** Says that reads have begun to wait in one queue, or that they no longer do. */
  public static void setBacklog(boolean hasBegun) {
    BACKLOGS.addAndGet(hasBegun ? 1 : -1);
  }

  public static boolean hasBacklog() {
    return BACKLOGS.get() > 0;
  }

  /** Call it after each step of up to a millisecond. Outside a background job it does nothing. */
  public static void giveWay() {
    if (CURRENT.isBound()) {
      CURRENT.get().pause();
    }
  }

  private void pause() {
    long nowNanos = System.nanoTime();
    if (nowNanos - resumedNanos < LEAST_STEP_NANOS) {
      return;
    }
    earn();
    resumedNanos = nowNanos;
    while (hasBacklog() && CREDIT_NANOS.get() > 0 && !isUrgent.getAsBoolean()) {
      LockSupport.parkNanos(NAP_NANOS);
      nowNanos = System.nanoTime();
      addCredit(resumedNanos - nowNanos);
      resumedNanos = nowNanos;
    }
  }

  private void earn() {
    long beforeNanos = workedNanos;
    workedNanos = THREADS.getCurrentThreadCpuTime();
    addCredit(PAUSE_PER_WORK * (workedNanos - beforeNanos));
  }

  private static void addCredit(long nanos) {
    CREDIT_NANOS.updateAndGet(credit -> Math.clamp(credit + nanos, 0, MAX_CREDIT_NANOS));
  }
}
