package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Server;

/**
 * Times probes from when they were due until a search finds them, on every replica. The searches
 * start at the acknowledgement, so this is an upper bound.
 */
final class Freshness implements AutoCloseable {
  /** Prime, so that probes fall evenly over the cycle of any flush or refresh. */
  static final int PROBES_PER_SECOND = 23;

  /** Each probe is a search on every replica, so a large cluster gets fewer. */
  private static final double MOST_SEARCHES_PER_SECOND = 3_100;

  static final int GIVE_UP_SECONDS = 30;
  private static final int POLL_MILLIS = 10;

  private final Engine engine;
  private final Sample sample;

  private final List<Poller> pollers;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Freshness(Engine engine, Sample sample, Timings.Window window) {
    this.engine = engine;
    this.sample = sample;

    pollers =
        engine.readers().stream().map(server -> new Poller(server, new Timings(window))).toList();
  }

  double probesPerSecond() {
    return Math.min(PROBES_PER_SECOND, MOST_SEARCHES_PER_SECOND / pollers.size());
  }

  /** A probe that is refused is not timed: this is the freshness of what was accepted. */
  Flow.Ready probe(Probe probe) {
    return dueNanos ->
        sample
            .write(List.of(probe.put()), probe.word())
            .thenCompose(ack -> timeEverywhere(probe, ack, dueNanos));
  }

  /** The highest figure of any replica. */
  double worst(ToDoubleFunction<Timings> figure) {
    return pollers.stream()
        .map(poller -> poller.timings)
        .mapToDouble(figure)
        .filter(value -> !Double.isNaN(value))
        .max()
        .orElse(Double.NaN);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private CompletableFuture<Void> timeEverywhere(Probe probe, Ack ack, long dueNanos) {
    return CompletableFuture.allOf(
        pollers.stream()
            .filter(_ -> ack.saved())
            .map(
                poller ->
                    CompletableFuture.runAsync(() -> poller.time(probe, ack, dueNanos), threads))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * One replica's probes. So as not to bury a stale replica in searches, only the oldest is polled
   * for; the others are tried again whenever one is found.
   */
  private final class Poller {
    private final Server server;
    private final Timings timings;
    private final NavigableSet<Long> pendingDueNanos = new TreeSet<>();
    private final AtomicLong ended = new AtomicLong();

    Poller(Server server, Timings timings) {
      this.server = server;
      this.timings = timings;
    }

    void time(Probe probe, Ack ack, long dueNanos) {
      begin(dueNanos);
      try {
        while (true) {
          long endedBefore = ended.get();
          boolean found = probe.isFound(engine, server, ack.token());
          if (found || System.nanoTime() - dueNanos > SECONDS.toNanos(GIVE_UP_SECONDS)) {
            timings.record(dueNanos, found);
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
