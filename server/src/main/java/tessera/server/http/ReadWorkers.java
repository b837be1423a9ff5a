package tessera.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Load;
import tessera.index.io.BackgroundWork;

/**
 * One queue for the whole node and a thread for each core, for the reads that come from other
 * nodes. A search waits for the slowest of its partitions, so none of its asks may wait behind
 * another while a core is idle. Thread-safe.
 *
 * <p>It sheds nothing short of its bound, since one refused ask wastes the work of all the other
 * partitions. The gatherers hear its {@link #load}, and hold back whole requests.
 */
public final class ReadWorkers implements AutoCloseable {
  private static final int MOST_HELD = 8192;

  /** The time over which the load is averaged. */
  private static final double MEAN_NANOS = MILLISECONDS.toNanos(50);

  private static final long STANDING_NANOS = MILLISECONDS.toNanos(150);

  private final int cores = Runtime.getRuntime().availableProcessors();

  /**
   * This kind of pool wakes the thread that ran last, and wakes it directly. In a fixed pool each
   * wakes the next, so one whose core is slow to wake holds up the others.
   */
  private final ExecutorService threads = Executors.newCachedThreadPool(yieldingThreads());

  private final Deque<Runnable> queued = new ArrayDeque<>();

  /** Queued or running. */
  private int held;

  /** The threads that are working or waking. */
  private int called;

  private boolean isClosed;
  private boolean hasBacklog;
  private long backlogSinceNanos;
  private double meanHeld;
  private double recentReads;
  private long countedNanos = System.nanoTime();

  /**
   * Has a read answered in its turn, or returns false.
   *
   * @param isUrgent whether it passes those that wait
   */
  public boolean enqueue(Runnable read, boolean isUrgent) {
    return add(read, isUrgent, MOST_HELD);
  }

  /** Runs a later step of a read; false once this is closed. */
  public boolean execute(Runnable task) {
    return add(task, /* isUrgent= */ true, Integer.MAX_VALUE);
  }

  private boolean add(Runnable task, boolean isUrgent, int mostHeld) {
    synchronized (this) {
      if (isClosed || held >= mostHeld) {
        return false;
      }
      if (isUrgent) {
        queued.addFirst(task);
      } else {
        queued.addLast(task);
      }
      count(1);
      if (called == cores) {
        return true;
      }
      called++;
    }
    try {
      threads.execute(this::work);
    } catch (RejectedExecutionException justClosed) {
      work();
    }
    return true;
  }

  /** The node's load, given how many long searches other threads have. */
  public synchronized Load load(int longSearches) {
    count(0);
    return new Load(
        (float) (meanHeld / cores),
        (float) longSearches / cores,
        (float) (recentReads * 1e9 / MEAN_NANOS),
        hasBacklog && countedNanos - backlogSinceNanos > STANDING_NANOS);
  }

  /**
   * They can fill every core, and the threads of the log and the sockets must not wait for that.
   */
  private static ThreadFactory yieldingThreads() {
    ThreadFactory named = Thread.ofPlatform().name("asks-", 1).daemon().factory();
    return work ->
        named.newThread(
            () -> {
              LongSlice.requestForThisThread();
              work.run();
            });
  }

  private void work() {
    for (Runnable task = next(0); task != null; task = next(1)) {
      try {
        task.run();
      } catch (Throwable failure) {
        Thread self = Thread.currentThread();
        self.getUncaughtExceptionHandler().uncaughtException(self, failure);
      }
    }
  }

  private synchronized @Nullable Runnable next(int finished) {
    count(-finished);
    if (queued.isEmpty()) {
      called--;
    }
    return queued.poll();
  }

  private synchronized void count(int change) {
    long nowNanos = System.nanoTime();
    double kept = Math.exp((countedNanos - nowNanos) / MEAN_NANOS);
    countedNanos = nowNanos;
    meanHeld = held + (meanHeld - held) * kept;
    recentReads = recentReads * kept + Math.max(0, change);
    held += change;
    if (hasBacklog != held > cores) {
      hasBacklog = !hasBacklog;
      backlogSinceNanos = nowNanos;
      BackgroundWork.setBacklog(hasBacklog);
    }
  }

  /** Lets what is queued run, since it may hold pins. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    threads.close();
  }
}
