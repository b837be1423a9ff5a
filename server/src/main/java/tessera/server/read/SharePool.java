package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * The threads on which a partition works for exports. Few jobs begin at once, which bounds the
 * listings that they hold. One that scans for long is replaced among those, so that none waits
 * behind it. Thread-safe.
 */
final class SharePool implements AutoCloseable {
  /** Every node of a row may be running its limit of exports. */
  private static final int QUEUED = 4096;

  private static final long SHORT_NANOS = MILLISECONDS.toNanos(200);

  private final WorkerPool pool;
  private final Semaphore longJobs;

  SharePool(int shortJobs, int longJobs) {
    this.pool = new WorkerPool("shares of exports", shortJobs, QUEUED);
    this.longJobs = new Semaphore(longJobs);
  }

  /**
   * Queues a job, which must often run the check that it is given. Both throw {@code overloaded} if
   * there is no room.
   */
  void execute(Consumer<Runnable> job) {
    pool.execute(
        () -> {
          try (var place = new Place()) {
            job.accept(place::check);
          }
        });
  }

  @Override
  public void close() {
    pool.close();
  }

  private final class Place implements AutoCloseable {
    private final long startNanos = System.nanoTime();
    private boolean isLong;

    void check() {
      if (!isLong && System.nanoTime() - startNanos > SHORT_NANOS) {
        if (!longJobs.tryAcquire()) {
          throw OVERLOADED.because("this node is scanning for its limit of exports");
        }
        isLong = true;
        pool.addThreads(1);
      }
    }

    @Override
    public void close() {
      if (isLong) {
        pool.addThreads(-1);
        longJobs.release();
      }
    }
  }
}
