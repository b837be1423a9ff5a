package tessera.verify.search;

import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tessera.store.env.Loop;

/**
 * A loop whose time passes only when a test says so, and whose jobs take none. A seed therefore
 * gives the same segments on every run. Readers' threads may add tasks.
 */
final class ManualLoop implements Loop {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityBlockingQueue<>(
          16, Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final AtomicLong order = new AtomicLong();
  private final long indexMemoryBytes;
  private volatile long nanos;

  ManualLoop(long indexMemoryBytes) {
    this.indexMemoryBytes = indexMemoryBytes;
  }

  void pass(Duration time) {
    long end = nanos + time.toNanos();
    while (!tasks.isEmpty() && tasks.element().dueNanos <= end) {
      Task task = tasks.remove();
      nanos = Math.max(nanos, task.dueNanos);
      task.action.run();
    }
    nanos = end;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long elapsedNanos() {
    return nanos;
  }

  @Override
  public long indexMemoryBytes() {
    return indexMemoryBytes;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    tasks.add(new Task(nanos + delay.toNanos(), order.getAndIncrement(), task));
  }

  @Override
  public <T> void offload(
      Lane lane, Callable<T> job, Consumer<T> done, Consumer<Exception> failed) {
    execute(() -> execute(Loop.callbackAfter(job, done, failed)));
  }
}
