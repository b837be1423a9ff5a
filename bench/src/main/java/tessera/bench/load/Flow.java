package tessera.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends numbered requests as they fall due, however long earlier ones take. Each is made up before
 * it is due, on one of a few threads. Past a bound on those in flight they go late, but their due
 * times stand. Flat out, a request is due as soon as there is room for it.
 */
public final class Flow implements Sender {
  private static final long STOP_CHECK_MILLIS = 100;
  private static final long DRAIN_SECONDS = 600;

  /** A request that is ready to go. */
  public interface Ready {
    CompletableFuture<?> send(long dueNanos);
  }

  /** A request that blocks its thread until it is answered. */
  public interface Task {
    void run(long number, long dueNanos) throws InterruptedException;
  }

  /** The arrivals belong to one flow, which uses them up. */
  public record Pace(Arrivals arrivals, int maxInFlight, long count) {}

  private record Turn(long number, long dueNanos) {}

  private final Pace pace;
  private final LongFunction<Ready> maker;
  private final Semaphore slots;
  private final List<Thread> threads;
  private final long startNanos = System.nanoTime();
  private final Queue<Turn> abandoned = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private long nextNumber;
  private volatile boolean stopping;

  /** For requests that take long to make, on a thread for each core. */
  public Flow(Pace pace, LongFunction<Ready> maker) {
    this(pace, Runtime.getRuntime().availableProcessors(), maker);
  }

  /** A thread that oversleeps sends all that is due by then, so fewer threads cost less. */
  public Flow(Pace pace, int threadCount, LongFunction<Ready> maker) {
    this.pace = pace;
    this.maker = maker;
    slots = new Semaphore(pace.maxInFlight);
    threads =
        Stream.generate(() -> Thread.ofPlatform().daemon().unstarted(this::run))
            .limit(pace.arrivals.isEmpty() ? 0 : threadCount)
            .toList();
    threads.forEach(Thread::start);
  }

  /** Runs each task on a virtual thread of its own. */
  public static Flow of(Pace pace, Task task) {
    return new Flow(pace, 1, number -> dueNanos -> start(task, number, dueNanos));
  }

  /** Runs a task on a virtual thread. */
  public static CompletableFuture<?> start(Task task, long number, long dueNanos) {
    var done = new CompletableFuture<Long>();
    Thread.startVirtualThread(
        () -> {
          try {
            task.run(number, dueNanos);
            done.complete(number);
          } catch (InterruptedException | RuntimeException | Error e) {
            done.completeExceptionally(e);
          }
        });
    return done;
  }

  @Override
  public void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    if (!slots.tryAcquire(pace.maxInFlight, DRAIN_SECONDS, SECONDS)) {
      throw new IllegalStateException("requests are unanswered after " + DRAIN_SECONDS + " s");
    }
    slots.release(pace.maxInFlight);
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IllegalStateException(cause.getMessage(), cause);
    }
  }

  @Override
  public void close() {
    stopping = true;
  }

  @Override
  public long unsent(Timings.Window window) {
    if (pace.arrivals.isEmpty() || pace.arrivals.isFlatOut()) {
      return 0;
    }
    Stream<Turn> untaken =
        Stream.generate(this::nextTurn).takeWhile(turn -> turn.dueNanos - window.endNanos() < 0);
    return Stream.concat(abandoned.stream(), untaken)
        .filter(turn -> turn.number < pace.count && window.holds(turn.dueNanos))
        .count();
  }

  private synchronized Turn nextTurn() {
    return new Turn(nextNumber++, startNanos + pace.arrivals.nextNanos());
  }

  private void run() {
    try {
      for (Turn turn = nextTurn(); turn.number < pace.count; turn = nextTurn()) {
        Ready request = maker.apply(turn.number);
        if (!awaitTurn(turn.dueNanos)) {
          abandoned.add(turn);
          return;
        }
        var _ =
            request
                .send(pace.arrivals.isFlatOut() ? System.nanoTime() : turn.dueNanos)
                .whenComplete((_, thrown) -> finished(thrown));
      }
    } catch (InterruptedException | RuntimeException e) {
      finished(e);
    }
  }

  private boolean awaitTurn(long dueNanos) throws InterruptedException {
    while (!stopping) {
      long earlyNanos = dueNanos - System.nanoTime();
      if (earlyNanos > 0) {
        LockSupport.parkNanos(Math.min(earlyNanos, MILLISECONDS.toNanos(STOP_CHECK_MILLIS)));
      } else if (slots.tryAcquire(STOP_CHECK_MILLIS, MILLISECONDS)) {
        return true;
      }
    }
    return false;
  }

  private void finished(@Nullable Throwable thrown) {
    if (thrown != null) {
      failure.compareAndSet(null, thrown);
      close();
    }
    slots.release();
  }
}
