package tessera.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import tessera.store.env.Loop;

/** A loop that a test drives by hand. Jobs take no time, unless their lane is held up. */
final class SteppedLoop implements Loop {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final Map<Lane, Queue<Runnable>> heldUp = new EnumMap<>(Lane.class);
  private long nanos;
  private long order;

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long elapsedNanos() {
    return nanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    tasks.add(new Task(nanos + delay.toNanos(), order++, task));
  }

  @Override
  public <T> void offload(
      Lane lane, Callable<T> job, Consumer<T> done, Consumer<Exception> failed) {
    Runnable work = () -> execute(Loop.callbackAfter(job, done, failed));
    if (heldUp.containsKey(lane)) {
      heldUp.get(lane).add(work);
    } else {
      execute(work);
    }
  }

  void holdUp(Lane lane) {
    heldUp.put(lane, new ArrayDeque<>());
  }

  void letGo(Lane lane) {
    List.copyOf(heldUp.remove(lane)).forEach(this::execute);
    settle();
  }

  /** Runs all that is due now. */
  void settle() {
    pass(Duration.ZERO);
  }

  void pass(Duration time) {
    long end = nanos + time.toNanos();
    while (!tasks.isEmpty() && tasks.element().dueNanos <= end) {
      Task task = tasks.remove();
      nanos = task.dueNanos;
      task.action.run();
    }
    nanos = end;
  }
}
