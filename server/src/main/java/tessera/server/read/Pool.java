package tessera.server.read;

import static java.util.concurrent.TimeUnit.MINUTES;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;

/** A few threads and a bounded queue, for one kind of work that must stay off the event loops. */
final class Pool implements AutoCloseable {
  private final String name;
  private final ThreadPoolExecutor executor;

  Pool(String name, int threads, int queued) {
    this.name = name;
    this.executor =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            MINUTES,
            new ArrayBlockingQueue<>(queued),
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

  /** Lets what is queued run, since each task holds a pin that it must release. */
  @Override
  public void close() {
    executor.close();
  }
}
