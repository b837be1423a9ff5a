package tessera.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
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
  private final ExecutorService threads =
      Executors.newFixedThreadPool(cores, yieldingThreads());
  private final Deque<Runnable> queued = new ArrayDeque<>();

  /** Queued or running. */
  private int held;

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
    synchronized (this) {
      if (held == MOST_HELD || threads.isShutdown()) {
        return false;
      }
      if (isUrgent) {
        queued.addFirst(read);
      } else {
        queued.addLast(read);
      }
      count(1);
    }
    return execute(this::answerNext);
  }

  /** Runs a later step of a read; false once this is closed. */
  public boolean execute(Runnable task) {
    try {
      threads.execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  /** The node's load, given how many long searches other threads have. */
  public synchronized Load load(int longSearches) {
    count(0);
    return new Load(
        (float) (meanHeld / cores),
        (float) longSearches / cores,
        (float) (recentReads * 1e9 / MEAN_NANOS), hasBacklog && countedNanos - backlogSinceNanos > STANDING_NANOS);
  }

  /** They can fill every core, and the threads of the log and the sockets must not wait for that. */
  private static ThreadFactory yieldingThreads() {
    ThreadFactory named = Thread.ofPlatform().name("asks-", 1).daemon().factory();
    return work ->
        named.newThread(
            () -> {
              LongSlice.requestForThisThread();
              work.run();
            });
  }

  private void answerNext() {
    try {
      next().run();
    } finally {
      count(-1);
    }
  }

  private synchronized Runnable next() {
    return queued.remove();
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

  @Override
  public void close() {
    threads.close();
    synchronized (this) {
      count(-held);
    }
  }
}
