package tessera.bench.traffic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Starts numbered tasks at a steady rate, however long earlier ones take. Past a bound on tasks in
 * flight it starts them late, but their due times stand.
 */
final class Pacer {
  private static final long STOP_CHECK_MILLIS = 100;

  interface Task {
    void run(long number, long dueNanos) throws InterruptedException;
  }

  private final Driver driver;
  private final Task task;
  private final Semaphore slots;
  private final Thread thread;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile boolean stopping;

  /** Starts at once. A rate of zero starts no task, and an infinite one is a closed loop. */
  Pacer(Driver driver, double perSecond, long count, int maxInFlight, Task task) {
    this.driver = driver;
    this.task = task;
    slots = new Semaphore(maxInFlight);
    thread = Thread.ofPlatform().daemon().start(() -> run(perSecond, perSecond > 0 ? count : 0));
  }

  /** Starts no more tasks. */
  void stop() {
    stopping = true;
  }

  /** Waits for every task, and throws if any failed. */
  void join() throws InterruptedException {
    thread.join();
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IllegalStateException(cause.getMessage(), cause);
    }
  }

  private void run(double perSecond, long count) {
    long startNanos = driver.nowNanos();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long n = 0; n < count; n++) {
        long number = n;
        long dueNanos = startNanos + (long) (1e9 * (double) n / perSecond);
        if (!awaitTurn(dueNanos)) {
          break;
        }
        threads.execute(() -> runTask(number, dueNanos));
      }
    } catch (InterruptedException e) {
      failure.compareAndSet(null, e);
    }
  }

  private boolean awaitTurn(long dueNanos) throws InterruptedException {
    while (!stopping) {
      long checkNanos = driver.nowNanos() + MILLISECONDS.toNanos(STOP_CHECK_MILLIS);
      driver.sleepUntil(Math.min(dueNanos, checkNanos));
      if (dueNanos <= checkNanos && slots.tryAcquire(STOP_CHECK_MILLIS, MILLISECONDS)) {
        return true;
      }
    }
    return false;
  }

  private void runTask(long number, long dueNanos) {
    try {
      task.run(number, dueNanos);
    } catch (InterruptedException | RuntimeException e) {
      failure.compareAndSet(null, e);
      stop();
    } finally {
      slots.release();
    }
  }
}
