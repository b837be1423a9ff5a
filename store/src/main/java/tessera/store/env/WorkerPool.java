package tessera.store.env;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The threads of one lane, which start when needed and end when idle. Each job wakes a thread at
 * once, and goes to whichever thread first has a core.
 *
 * <p>The JDK's blocking queue has each thread wake the next, so one that waits for a core holds up
 * all the later jobs of a flush. See journal/feeds-and-flushes.md.
 */
final class WorkerPool extends ThreadPoolExecutor {
  private final Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();

  WorkerPool(int workers, ThreadFactory threads) {
    super(workers, workers, 30, SECONDS, new LinkedTransferQueue<>(), threads, (_, _) -> {});
    allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable job) {
    jobs.add(job);
    if (getQueue().size() < getMaximumPoolSize()) {
      super.execute(this::runWaiting);
    }
  }

  private void runWaiting() {
    for (Runnable job; (job = jobs.poll()) != null; ) {
      job.run();
    }
  }
}
