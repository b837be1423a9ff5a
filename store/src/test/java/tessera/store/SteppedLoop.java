package tessera.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.store.env.Loop;

/**
 * A loop that a test drives by hand, so a seed gives the same run every time. Jobs take no time,
 * unless their lane is held up. Other threads may add tasks.
 */
public final class SteppedLoop implements Loop {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityBlockingQueue<>(
          16, Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final Map<Lane, Queue<Runnable>> heldUp = new EnumMap<>(Lane.class);
  private final HeapPool heap = new HeapPool(HeapBudget.OF_THIS_JVM);
  private final AtomicLong order = new AtomicLong();

  /** What a store is next opened with. */
  long indexMemoryBytes;

  /** Is asked about each job, which throws instead of running if so. */
  Predicate<Lane> meetsBug = _ -> false;

  private volatile long nanos;

  /** How wrong the wall clock is. */
  Duration wallAhead = Duration.ZERO;

  SteppedLoop() {
    this(Long.MAX_VALUE);
  }

  public SteppedLoop(long indexMemoryBytes) {
    this.indexMemoryBytes = indexMemoryBytes;
  }

  @Override
  public long indexMemoryBytes() {
    return indexMemoryBytes;
  }

  @Override
  public HeapPool heap() {
    return heap;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 1_800_000_000_000L + wallAhead.plusNanos(nanos).toMillis();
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
    tasks.add(new Task(nanos + delay.toNanos(), order.getAndIncrement(), task));
  }

  @Override
  public <T> void offload(
      Lane lane, Callable<T> job, Consumer<T> done, Consumer<Exception> failed) {
    Callable<T> chosen =
        !meetsBug.test(lane)
            ? job
            : () -> {
              throw new IllegalStateException("a bug that the test planted");
            };
    Runnable work = () -> execute(Loop.callbackAfter(chosen, done, failed));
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

  /** Runs the jobs that have been held up, and holds up those that they lead to. */
  void runHeld(Lane lane) {
    List.copyOf(heldUp.put(lane, new ArrayDeque<>())).forEach(this::execute);
    settle();
  }

  /** Runs all that is due now. */
  void settle() {
    pass(Duration.ZERO);
  }

  public void pass(Duration time) {
    long end = nanos + time.toNanos();
    while (!tasks.isEmpty() && tasks.element().dueNanos <= end) {
      Task task = tasks.remove();
      nanos = Math.max(nanos, task.dueNanos);
      task.action.run();
    }
    nanos = end;
  }
}
