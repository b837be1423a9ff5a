package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The threads for searches that are too long for an event loop. They are divided into levels by how
 * long a search has run, so that none waits for a thread behind a far longer one.
 *
 * <p>A search that outgrows its level moves to the next. If that has no free thread, it must stop
 * and queue there, to start again. Thread-safe.
 */
final class LongSearchPool implements AutoCloseable {
  interface Job {
    void run(Slot slot);
  }

  private static final class Level {
    final long endNanos;
    final Queue<Job> waiting = new ArrayDeque<>();
    int running;

    Level(long endNanos) {
      this.endNanos = endNanos;
    }
  }

  private final List<Level> levels =
      List.of(
          new Level(MILLISECONDS.toNanos(10)),
          new Level(MILLISECONDS.toNanos(100)),
          new Level(Long.MAX_VALUE));

  private final String name;
  private final int threadsEach;
  private final int queuedEach;
  private final WorkerPool pool;

  LongSearchPool(String name, int threadsEach, int queuedEach) {
    this.name = name;
    this.threadsEach = threadsEach;
    this.queuedEach = queuedEach;
    int slots = threadsEach * levels.size();
    this.pool = new WorkerPool(name, slots, slots);
  }

  /** Runs or queues the job at a level, from 0, or throws {@code overloaded}. */
  synchronized void submit(int level, Job job) {
    Level at = levels.get(level);
    if (at.running < threadsEach) {
      start(level, job);
    } else if (at.waiting.size() < queuedEach) {
      at.waiting.add(job);
    } else {
      throw OVERLOADED.because("this node has no room for more " + name);
    }
  }

  /** Returns whether the job was still queued, and so will never run. */
  synchronized boolean withdraw(int level, Job job) {
    return levels.get(level).waiting.remove(job);
  }

  /** Running and queued. */
  synchronized int count() {
    return levels.stream().mapToInt(level -> level.running + level.waiting.size()).sum();
  }

  private synchronized void start(int level, Job job) {
    pool.execute(
        () -> {
          var slot = new Slot(level);
          try {
            job.run(slot);
          } finally {
            leave(slot.level);
          }
        });
    levels.get(level).running++;
  }

  private synchronized void leave(int level) {
    levels.get(level).running--;
    Job next = levels.get(level).waiting.poll();
    if (next != null) {
      start(level, next);
    }
    notifyAll();
  }

  private synchronized boolean moveUp(int level) {
    Level next = levels.get(level + 1);
    if (next.running == threadsEach) {
      return false;
    }
    next.running++;
    leave(level);
    return true;
  }

  /** Lets what is queued run, since each job holds a pin that it must release. */
  @Override
  public void close() {
    awaitIdle();
    pool.close();
  }

  private synchronized void awaitIdle() {
    boolean interrupted = false;
    while (levels.stream().anyMatch(level -> level.running > 0)) {
      try {
        wait();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** A running job's place. It belongs to that job's thread. */
  final class Slot {
    private int level;

    private Slot(int level) {
      this.level = level;
    }

    int level() {
      return level;
    }

    /** Whether a job that has worked this long may go on. If not, submit it to the next level. */
    boolean keep(long workedNanos) {
      if (workedNanos <= levels.get(level).endNanos) {
        return true;
      }
      if (!moveUp(level)) {
        return false;
      }
      level++;
      return true;
    }
  }
}
