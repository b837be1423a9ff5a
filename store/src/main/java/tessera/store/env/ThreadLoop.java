package tessera.store.env;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.memory.HeapBudget;

/**
 * A {@link Loop} of real threads and clocks. Its queues take all that they are given: whoever
 * submits work from outside bounds what it has outstanding.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  /** The exit status after a task has thrown. */
  public static final int CRASHED = 70;

  private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(2);

  /** What a JVM takes beside its heap: code, stacks, sockets' buffers and the collector's own. */
  private static final long JVM_BYTES = 1L << 30;

  private final long startNanos = System.nanoTime();
  private final ElapsedClock elapsed = ElapsedClock.over(this::nanos);
  private final ThreadPoolExecutor loop;
  private final ScheduledThreadPoolExecutor timers;
  private final Map<Lane, ThreadPoolExecutor> lanes = new EnumMap<>(Lane.class);
  private final Set<Thread> flushing = ConcurrentHashMap.newKeySet();

  /** The callbacks of flushes' jobs, which the loop takes before its next task. */
  private final Queue<Runnable> urgent = new ConcurrentLinkedQueue<>();

  private final long indexMemoryBytes;
  private final Consumer<Throwable> fatal;

  /** A loop whose first uncaught error is logged and halts the process. */
  public ThreadLoop(String name) {
    this(name, ThreadLoop::halt);
  }

  /** A loop that gives uncaught errors to {@code fatal}, for nodes that share a process. */
  public ThreadLoop(String name, Consumer<Throwable> fatal) {
    this(name, usualIndexMemoryBytes(), fatal);
  }

  public ThreadLoop(String name, long indexMemoryBytes, Consumer<Throwable> fatal) {
    this.indexMemoryBytes = indexMemoryBytes;
    this.fatal = fatal;
    // Every request passes through this queue several times, so it has neither a lock nor a heap.
    loop =
        new ThreadPoolExecutor(
            1, 1, 0, SECONDS, new LinkedTransferQueue<>(), threads(name + "-loop"), (_, _) -> {});
    timers = new ScheduledThreadPoolExecutor(1, threads(name + "-timer"), (_, _) -> {});
    timers.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    for (Lane lane : Lane.values()) {
      ThreadFactory named = threads(name + "-" + lane.name().toLowerCase(Locale.ROOT));
      lanes.put(lane, new WorkerPool(workers(lane), named));
    }
  }

  /** The most threads of a lane. */
  private static int workers(Lane lane) {
    int cores = Runtime.getRuntime().availableProcessors();
    return switch (lane) {
      case SYNC, COPY, MAINTENANCE, DRAFT -> 4;
      case PARSE -> Math.max(2, Math.min(cores, HeapBudget.OF_THIS_JVM.parserThreads()));
      case FLUSH -> Math.max(2, cores);
      case MERGE -> 16;
    };
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform().name(name + "-", 1).daemon().factory();
  }

  /** Skips shutdown hooks: state that a failed task left behind must not reach disk or peers. */
  public static void halt(Throwable error) {
    try {
      LOG.error("Stopping after an unexpected error", error);
    } finally {
      Runtime.getRuntime().halt(CRASHED);
    }
  }

  @Override
  public long nanos() {
    return System.nanoTime() - startNanos;
  }

  @Override
  public long elapsedNanos() {
    return elapsed.nanos();
  }

  @Override
  public long indexMemoryBytes() {
    return indexMemoryBytes;
  }

  /**
   * Most of what the heap and the JVM leave of the machine's memory, or the container's. The rest
   * is for the page cache of the log and of merges.
   */
  public static long usualIndexMemoryBytes() {
    return indexShareOf(SYSTEM.getTotalMemorySize() - HeapBudget.OF_THIS_JVM.heapBytes());
  }

  /** The same, of the memory that one node has beside its heap. */
  public static long indexShareOf(long bytes) {
    return Math.max(0, Math.max(bytes / 2, (bytes - JVM_BYTES) / 8 * 7));
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(
        () -> {
          for (Runnable first; (first = urgent.poll()) != null; ) {
            runGuarded(first);
          }
          runGuarded(task);
        });
  }

  private void executeFirst(Runnable task) {
    urgent.add(task);
    execute(() -> {});
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    var _ = timers.schedule(guarded(() -> execute(task)), NANOSECONDS.convert(delay), NANOSECONDS);
  }

  @Override
  public <T> void offload(
      Lane lane, Callable<T> job, Consumer<T> done, Consumer<Exception> failed) {
    Callable<T> watched = lane == Lane.FLUSH ? () -> flush(job) : job;
    Consumer<Runnable> handBack = lane == Lane.FLUSH ? holdPlace() : this::execute;
    Runnable work = () -> handBack.accept(Loop.callbackAfter(watched, done, failed));
    Objects.requireNonNull(lanes.get(lane)).execute(guarded(work));
  }

  /**
   * Keeps a place in the loop's queue for a job's callback, which a flush's next step would
   * otherwise spend behind thousands of requests. It passes only tasks that came after the job, as
   * it would if the job had taken no time.
   */
  private Consumer<Runnable> holdPlace() {
    var callback = new CompletableFuture<Runnable>();
    execute(
        () -> {
          var _ = callback.thenAccept(this::executeFirst);
        });
    return callback::complete;
  }

  private <T> T flush(Callable<T> job) throws Exception {
    flushing.add(Thread.currentThread());
    try {
      return job.call();
    } finally {
      flushing.remove(Thread.currentThread());
    }
  }

  @Override
  public CpuTimes cpuTimes() {
    return new CpuTimes(
        SYSTEM.getProcessCpuTime() / Runtime.getRuntime().availableProcessors(),
        THREADS.getCurrentThreadCpuTime(),
        flushing.stream()
            .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
            .filter(nanos -> nanos >= 0)
            .reduce(Long::sum));
  }

  private Runnable guarded(Runnable task) {
    return () -> runGuarded(task);
  }

  private void runGuarded(Runnable task) {
    try {
      if (!loop.isShutdown()) {
        task.run();
      }
    } catch (Throwable error) {
      fatal.accept(error);
    }
  }

  /**
   * Drops all that has not begun and waits a little for the rest, which it does not interrupt: that
   * would close the files in use. Returns whether every thread has stopped. Not from the loop.
   */
  public boolean stop() {
    loop.shutdown();
    timers.shutdown();
    lanes.values().forEach(ExecutorService::shutdown);
    long deadline = nanos() + CLOSE_PATIENCE.toNanos();
    try {
      boolean stopped = loop.awaitTermination(deadline - nanos(), NANOSECONDS);
      for (ExecutorService lane : lanes.values()) {
        stopped &= lane.awaitTermination(deadline - nanos(), NANOSECONDS);
      }
      return stopped;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void close() {
    stop();
  }
}
