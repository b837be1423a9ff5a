package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToDoubleFunction;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Server;

/**
 * Times probes from when they were due until a search finds them, on every replica. The searches
 * start at the acknowledgement, so this is an upper bound. A replica is asked about one probe at a
 * time, so that a stale one is not buried in polls.
 */
final class Freshness implements AutoCloseable {
  /** Prime, so that probes fall evenly over the cycle of any flush or refresh. */
  static final int PROBES_PER_SECOND = 23;

  static final int GIVE_UP_SECONDS = 30;

  private record Watch(Server server, ExecutorService thread, Timings timings) {}

  private final Engine engine;
  private final Sample sample;
  private final String prefix;
  private final List<Watch> watches;

  Freshness(Engine engine, Sample sample, String prefix, Timings.Window window) {
    this.engine = engine;
    this.sample = sample;
    this.prefix = prefix;
    watches =
        engine.readers().stream()
            .map(
                server ->
                    new Watch(server, Executors.newSingleThreadExecutor(), new Timings(window)))
            .toList();
  }

  /** A probe that is refused is not timed: this is the freshness of what was accepted. */
  Flow.Ready probe(long number) {
    var probe = new Probe(prefix + number);
    return dueNanos ->
        sample
            .write(List.of(probe.put()), probe.word())
            .thenCompose(
                ack ->
                    CompletableFuture.allOf(
                        watches.stream()
                            .filter(_ -> ack.saved())
                            .map(watch -> time(watch, probe, ack, dueNanos))
                            .toArray(CompletableFuture<?>[]::new)));
  }

  /** The highest figure of any replica. */
  double worst(ToDoubleFunction<Timings> figure) {
    return watches.stream()
        .map(Watch::timings)
        .mapToDouble(figure)
        .filter(value -> !Double.isNaN(value))
        .max()
        .orElse(Double.NaN);
  }

  @Override
  public void close() {
    watches.forEach(watch -> watch.thread.shutdownNow());
  }

  private CompletableFuture<?> time(Watch watch, Probe probe, Ack ack, long dueNanos) {
    long deadlineNanos = dueNanos + SECONDS.toNanos(GIVE_UP_SECONDS);
    return CompletableFuture.runAsync(
        () -> {
          try {
            boolean found = probe.awaitOn(engine, watch.server, ack.token(), deadlineNanos);
            watch.timings.record(dueNanos, found);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        },
        watch.thread);
  }
}
