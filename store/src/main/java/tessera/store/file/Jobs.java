package tessera.store.file;

import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import tessera.index.io.CorruptDataException;
import tessera.index.io.MappedReads;
import tessera.index.memory.HeapPool;
import tessera.store.env.Loop;
import tessera.store.env.Loop.Lane;

/** The loop as one store uses it: jobs hold their files, and nothing runs after {@link #stop}. */
public final class Jobs {
  private final Loop loop;
  private final ReadWriteLock running = new ReentrantReadWriteLock();
  private final List<Long> syncStarts = new ArrayList<>();
  private long longestSyncNanos = -1;
  private volatile boolean stopped;

  public Jobs(Loop loop) {
    this.loop = loop;
  }

  public long wallMillis() {
    return loop.wallMillis();
  }

  public long nanos() {
    return loop.nanos();
  }

  /** Any thread. */
  long indexMemoryBytes() {
    return loop.indexMemoryBytes();
  }

  /** Any thread. */
  public HeapPool heap() {
    return loop.heap();
  }

  /** For how long the oldest sync that is under way has taken, if there is one. */
  public Optional<Duration> syncingFor() {
    return syncStarts.stream().findFirst().map(start -> Duration.ofNanos(nanos() - start));
  }

  /** The longest sync that has ended since the last call or is under way, if there is one. */
  public OptionalLong takeLongestSyncNanos() {
    long longest = Math.max(longestSyncNanos, syncingFor().map(Duration::toNanos).orElse(-1L));
    longestSyncNanos = -1;
    return longest < 0 ? OptionalLong.empty() : OptionalLong.of(longest);
  }

  Arena newArena() {
    return loop.newArena();
  }

  /** Runs a task on the loop, after the present one. */
  public void later(Runnable task) {
    loop.execute(() -> unlessStopped(task));
  }

  public void after(Duration delay, Runnable task) {
    loop.schedule(delay, () -> unlessStopped(task));
  }

  /** Runs a job off the loop, keeping the files that it uses open until it has ended. */
  public <T> void run(
      Lane lane,
      List<DataFile> uses,
      Callable<T> job,
      Consumer<T> done,
      Consumer<Exception> failed) {
    FileLease lease = new FileLease(uses);
    Long started = lane == Lane.SYNC ? nanos() : null;
    if (started != null) {
      syncStarts.add(started);
    }
    Runnable release =
        () -> {
          if (started != null) {
            syncStarts.remove(started);
            longestSyncNanos = Math.max(longestSyncNanos, nanos() - started);
          }
          lease.release();
        };
    loop.offload(
        lane,
        () -> call(job),
        result -> finish(release, () -> done.accept(result)),
        failure -> finish(release, () -> fail(failure, failed)));
  }

  /**
   * Runs jobs at once. When every one has ended, it passes on their results in their order, or else
   * one of their failures.
   */
  public <T> void runAll(
      Lane lane,
      List<DataFile> uses,
      List<Callable<T>> jobs,
      Consumer<List<T>> done,
      Consumer<Exception> failed) {
    if (jobs.isEmpty()) {
      done.accept(List.of());
    }
    SortedMap<Integer, T> results = new TreeMap<>();
    List<Exception> failures = new ArrayList<>();
    Runnable ended =
        () -> {
          if (results.size() == jobs.size()) {
            done.accept(List.copyOf(results.values()));
          } else if (results.size() + failures.size() == jobs.size()) {
            failed.accept(failures.stream().reduce(Jobs::firstOf).orElseThrow());
          }
        };
    for (int i = 0; i < jobs.size(); i++) {
      int index = i;
      run(
          lane,
          uses,
          jobs.get(i),
          result -> {
            results.put(index, result);
            ended.run();
          },
          failure -> {
            failures.add(failure);
            ended.run();
          });
    }
  }

  /** A failure that says whether {@link #runAll} should report it, rather than another job's. */
  public interface Ranked {
    boolean precedes(Exception other);
  }

  private static Exception firstOf(Exception earlier, Exception later) {
    return earlier instanceof Ranked && later instanceof Ranked ranked && ranked.precedes(earlier)
        ? later
        : earlier;
  }

  /** As {@link #run}, for a job whose failure ends the process. */
  public <T> void runOrDie(Lane lane, List<DataFile> uses, Callable<T> job, Consumer<T> done) {
    run(
        lane,
        uses,
        job,
        done,
        failure -> {
          throw fatal(failure);
        });
  }

  /** The same, for a job that gives nothing. */
  public void runOrDie(Lane lane, List<DataFile> uses, Runnable job, Runnable done) {
    runOrDie(lane, uses, Executors.callable(job), _ -> done.run());
  }

  /** What to throw on the loop for a failure that cannot be handled. */
  public static RuntimeException fatal(Exception failure) {
    return failure instanceof RuntimeException unchecked
        ? unchecked
        : new IllegalStateException(failure);
  }

  /** Any thread. */
  public boolean isStopped() {
    return stopped;
  }

  /** Waits for the jobs that are running, and then takes a last step. No job runs afterwards. */
  public void stop(Runnable last) {
    stopped = true;
    running.writeLock().lock();
    try {
      last.run();
    } finally {
      running.writeLock().unlock();
    }
  }

  private <T> T call(Callable<T> job) throws Exception {
    running.readLock().lock();
    try {
      if (stopped) {
        throw new CancellationException("the store is closed");
      }
      return job.call();
    } catch (InternalError fault) {
      throw MappedReads.damage(CorruptDataException.SOME_FILE, fault);
    } finally {
      running.readLock().unlock();
    }
  }

  /** A failed sync ends the process even if nobody wants the job's result any more. */
  private static void fail(Exception failure, Consumer<Exception> failed) {
    if (failure instanceof UncheckedIOException io) {
      throw io;
    }
    failed.accept(failure);
  }

  private void finish(Runnable release, Runnable callback) {
    release.run();
    unlessStopped(callback);
  }

  private void unlessStopped(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}
