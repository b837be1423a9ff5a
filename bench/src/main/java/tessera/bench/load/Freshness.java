package tessera.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;

/**
 * Times probes from when they were due until a search finds them, on every replica. The searches
 * start at the acknowledgement, so this is an upper bound.
 */
public final class Freshness implements AutoCloseable {
  public static final int GIVE_UP_SECONDS = 30;
  private static final int POLL_MILLIS = 10;

  /** Asks a replica for a probe. It may block. */
  public interface Search {
    boolean finds(String replica);
  }

  private final Breakdown timings;
  private final List<Poller> pollers;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean givingUp;

  public Freshness(List<String> replicas, Timings.Window window) {
    timings = new Breakdown(window);
    pollers = replicas.stream().map(Poller::new).toList();
  }

  /** Call it when a probe is acknowledged. One that is never found is a miss. */
  public CompletableFuture<Void> time(long dueNanos, Search search) {
    return CompletableFuture.allOf(
        pollers.stream()
            .map(poller -> CompletableFuture.runAsync(() -> poller.time(search, dueNanos), threads))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** By replica. */
  public Breakdown timings() {
    return timings;
  }

  /** From now on a probe that is not found at its next try is a miss. */
  public void giveUp() {
    givingUp = true;
  }

  /** The highest figure of any replica. */
  public double worst(ToDoubleFunction<Timings> figure) {
    return timings.parts().values().stream()
        .mapToDouble(figure)
        .filter(value -> !Double.isNaN(value))
        .max()
        .orElse(Double.NaN);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /**
   * One replica's probes. So as not to bury a stale replica in searches, only the oldest is polled
   * for; the others are tried again whenever one is found.
   */
  private final class Poller {
    private final String replica;
    private final NavigableSet<Long> pendingDueNanos = new TreeSet<>();
    private final AtomicLong ended = new AtomicLong();

    Poller(String replica) {
      this.replica = replica;
    }

    void time(Search search, long dueNanos) {
      begin(dueNanos);
      try {
        while (true) {
          long endedBefore = ended.get();
          boolean found = search.finds(replica);
          if (found
              || givingUp
              || System.nanoTime() - dueNanos > SECONDS.toNanos(GIVE_UP_SECONDS)) {
            timings.record(replica, dueNanos, found);
            return;
          }
          if (awaitTurn(dueNanos, endedBefore)) {
            Thread.sleep(POLL_MILLIS);
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        end(dueNanos);
      }
    }

    private synchronized void begin(long dueNanos) {
      pendingDueNanos.add(dueNanos);
    }

    /** Returns true for the oldest probe, at once, and false when another has ended. */
    private synchronized boolean awaitTurn(long dueNanos, long endedBefore)
        throws InterruptedException {
      while (ended.get() == endedBefore && pendingDueNanos.first() != dueNanos) {
        wait();
      }
      return ended.get() == endedBefore;
    }

    private synchronized void end(long dueNanos) {
      pendingDueNanos.remove(dueNanos);
      ended.incrementAndGet();
      notifyAll();
    }
  }
}
