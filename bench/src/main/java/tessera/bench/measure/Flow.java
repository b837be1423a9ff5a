package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends numbered requests at a steady rate, however long earlier ones take. Each is made up before
 * it is due, on one of a few threads. Past a bound on those in flight they go late, but their due
 * times stand. Flat out, a request is due as soon as there is room for it.
 */
final class Flow implements Sender {
  private static final long STOP_CHECK_MILLIS = 100;
  private static final long DRAIN_SECONDS = 120;

  /** A request that is ready to go. */
  interface Ready {
    CompletableFuture<?> send(long dueNanos);
  }

  /** An infinite rate is flat out, and a rate of zero sends nothing. */
  record Pace(double perSecond, int maxInFlight, long count) {}

  private final Pace pace;
  private final LongFunction<Ready> maker;
  private final Semaphore slots;
  private final List<Thread> threads;
  private final long startNanos = System.nanoTime();
  private final AtomicLong nextNumber = new AtomicLong();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile boolean stopping;

  /** For requests that take long to make, on a thread for each core. */
  Flow(Pace pace, LongFunction<Ready> maker) {
    this(pace, Runtime.getRuntime().availableProcessors(), maker);
  }

  /** A thread that oversleeps sends all that is due by then, so fewer threads cost less. */
  Flow(Pace pace, int threadCount, LongFunction<Ready> maker) {
    this.pace = pace;
    this.maker = maker;
    slots = new Semaphore(pace.maxInFlight);
    threads =
        Stream.generate(() -> Thread.ofPlatform().daemon().unstarted(this::run))
            .limit(pace.perSecond > 0 ? threadCount : 0)
            .toList();
    threads.forEach(Thread::start);
  }

  @Override
  public void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    if (!slots.tryAcquire(pace.maxInFlight, DRAIN_SECONDS, SECONDS)) {
      throw new IllegalStateException("requests are unanswered after " + DRAIN_SECONDS + " s");
    }
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IllegalStateException(cause.getMessage(), cause);
    }
  }

  @Override
  public void close() {
    stopping = true;
  }

  private void run() {
    try {
      for (long n = nextNumber.getAndIncrement();
          n < pace.count;
          n = nextNumber.getAndIncrement()) {
        Ready request = maker.apply(n);
        long dueNanos = startNanos + (long) (1e9 * (double) n / pace.perSecond);
        if (!awaitTurn(dueNanos)) {
          return;
        }
        var _ =
            request
                .send(Double.isInfinite(pace.perSecond) ? System.nanoTime() : dueNanos)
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
