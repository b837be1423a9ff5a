package tessera.store.env;

import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import tessera.index.io.SlabArena;
import tessera.index.memory.HeapPool;

/**
 * The one thread that owns a node's mutable state, with its clocks and the workers that it hands
 * slow jobs to. Production and simulation differ only in this, the disk and the network.
 */
public interface Loop {
  /**
   * Monotonic time, for timeouts and leases. It may stand still while the machine sleeps. Any
   * thread.
   */
  long nanos();

  /** Time that advances by the larger of the monotonic and the wall clock's advance. Any thread. */
  long elapsedNanos();

  /** The wall clock, in milliseconds since 1970. It may be wrong, and may go back. Any thread. */
  default long wallMillis() {
    return System.currentTimeMillis();
  }

  /**
   * Runs a task on the loop, in the order of these calls. Any thread. A task that throws ends the
   * process.
   */
  void execute(Runnable task);

  /** Runs a task on the loop after a delay. Any thread. */
  void schedule(Duration delay, Runnable task);

  /**
   * Runs a job on a worker, then one of the callbacks on the loop. Jobs may overlap and finish in
   * any order.
   */
  <T> void offload(Lane lane, Callable<T> job, Consumer<T> done, Consumer<Exception> failed);

  /** For {@link #offload}: runs the job on this thread, and gives the callback that is then due. */
  static <T> Runnable callbackAfter(Callable<T> job, Consumer<T> done, Consumer<Exception> failed) {
    try {
      T result = job.call();
      return () -> done.accept(result);
    } catch (Exception failure) {
      return () -> failed.accept(failure);
    }
  }

  /** Only on the loop. */
  default CpuTimes cpuTimes() {
    return CpuTimes.UNKNOWN;
  }

  /** Off-heap memory that the loop, its workers and readers may all use. Any thread. */
  default Arena newArena() {
    return new SlabArena();
  }

  /** The most memory that the index may take outside the heap. The rest stays on the disk. */
  default long indexMemoryBytes() {
    return Long.MAX_VALUE;
  }

  /** What this node's work draws its heap from. Any thread. */
  default HeapPool heap() {
    return HeapPool.OF_THIS_JVM;
  }

  /** Kinds of slow job. Each has its own workers, so that none waits behind another kind. */
  enum Lane {
    /** Syncs of the log. */
    SYNC,
    /** Parsing and analysis of batches. */
    PARSE,
    /** Building the segment of a flush. */
    FLUSH,
    /** Merges. There are enough workers for all that run at once. */
    MERGE,
    /** Reading and writing files for peers. */
    COPY,
    /** Checkpoints, scrubbing, unmapping and deleting. */
    MAINTENANCE,
    /** The draft of a large write by filter. */
    DRAFT
  }
}
