package tessera.server.read;

import static java.util.concurrent.TimeUnit.MINUTES;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;

/** The threads for one kind of work that must stay off the event loops. Idle ones end. */
final class WorkerPool implements AutoCloseable {
  private final String name;
  private final ThreadPoolExecutor executor;

  /** A few threads and a bounded queue. */
  WorkerPool(String name, int threads, int queued) {
    this(name, threads, threads, new ArrayBlockingQueue<>(queued));
  }

  /** A thread for each task at once, for a caller that bounds those itself. */
  WorkerPool(String name) {
    this(name, 0, Integer.MAX_VALUE, new SynchronousQueue<>());
  }

  private WorkerPool(
      String name, int usualThreads, int mostThreads, BlockingQueue<Runnable> queue) {
    this.name = name;
    this.executor =
        new ThreadPoolExecutor(
            usualThreads,
            mostThreads,
            1,
            MINUTES,
            queue,
            Thread.ofPlatform().name(name.replace(' ', '-') + "-", 1).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
  }

  /** Queues the task, or throws {@code overloaded}. */
  void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      throw OVERLOADED.because("this node has no room for more " + name);
    }
  }

  /** Changes the size of a pool that has a queue. */
  synchronized void addThreads(int more) {
    int threads = executor.getCorePoolSize() + more;
    executor.setMaximumPoolSize(Math.max(threads, executor.getCorePoolSize()));
    executor.setCorePoolSize(threads);
    executor.setMaximumPoolSize(threads);
  }

  /** Returns whether the task was still queued, and so will never run. */
  boolean withdraw(Runnable task) {
    return executor.remove(task);
  }

  /** Lets what is queued run, since each task holds a pin that it must release. */
  @Override
  public void close() {
    executor.close();
  }
}
