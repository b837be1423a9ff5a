package tessera.index.io;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets long jobs, such as a checkpoint or the loading of a large merge, give way to reads. Each
 * would otherwise take a whole core for seconds. The cores are the process's, so the count of
 * backlogs is too.
 *
 * <p>Jobs pause only while reads are waiting, and pay for that from one token bucket which their
 * processor time fills threefold. So they are as quick as ever on a node with cores to spare, stop
 * altogether for a burst, and on an overloaded node get a third of a core between them. See
 * journal/replica-tail.md.
 */
public final class BackgroundWork {
  private static final int PAUSE_PER_WORK = 3;
  private static final long NAP_NANOS = 1_000_000;

  /** Reading a thread's time takes a system call, so shorter steps are counted together. */
  private static final long LEAST_STEP_NANOS = 200_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ScopedValue<BackgroundWork> CURRENT = ScopedValue.newInstance();
  private static final AtomicInteger BACKLOGS = new AtomicInteger();
  private static final Credit CREDIT = new Credit(System.nanoTime());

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
    while (BACKLOGS.get() > 0 && CREDIT.isLeft() && !isUrgent.getAsBoolean()) {
      LockSupport.parkNanos(NAP_NANOS);
      nowNanos = System.nanoTime();
      CREDIT.spend(resumedNanos, nowNanos);
      resumedNanos = nowNanos;
    }
  }

  private void earn() {
    long beforeNanos = workedNanos;
    workedNanos = THREADS.getCurrentThreadCpuTime();
    CREDIT.earn(PAUSE_PER_WORK * (workedNanos - beforeNanos));
  }

  /** How long jobs may yet pause. Pauses that overlap are paid for once. Thread-safe. */
  static final class Credit {
    /** The slow spells around a large merge last for seconds. */
    static final long MAX_NANOS = 3_000_000_000L;

    private long leftNanos;
    private long paidUntilNanos;

    Credit(long nowNanos) {
      paidUntilNanos = nowNanos;
    }

    synchronized boolean isLeft() {
      return leftNanos > 0;
    }

    synchronized void earn(long nanos) {
      leftNanos = Math.min(leftNanos + nanos, MAX_NANOS);
    }

    synchronized void spend(long fromNanos, long toNanos) {
      long unpaidNanos = Math.min(toNanos - fromNanos, toNanos - paidUntilNanos);
      if (unpaidNanos > 0) {
        leftNanos = Math.max(0, leftNanos - unpaidNanos);
        paidUntilNanos = toNanos;
      }
    }
  }
}
