package tessera.bench.aged;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import tessera.bench.engine.Query;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Timings;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;

/** Searches a store flat out, and times each search by its class. No search is sent twice. */
final class Shoppers {
  private static final String MIX = "mix";

  private record Slowest(long nanos, Query query) {}

  private final LocalStore store;
  private final Schema schema;
  private final LongFunction<Query> queries;
  private final AtomicLong next = new AtomicLong();

  /**
   * Of the threads that have ended. It includes making the searches up, and not waiting for the
   * disk.
   */
  private final LongAdder cpuNanos = new LongAdder();

  Shoppers(LocalStore store, Schema schema, LongFunction<Query> queries) {
    this.store = store;
    this.schema = schema;
    this.queries = queries;
  }

  /** Returns a table, with a row for each class and one for them all. */
  String time(int threads, Duration time) {
    var timings = new Breakdown(Timings.Window.fromNow());
    long endNanos = System.nanoTime() + time.toNanos();
    List<CompletableFuture<Slowest>> running =
        IntStream.range(0, threads)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> searchUntil(endNanos, timings), Thread.ofPlatform().daemon()::start))
            .toList();
    Slowest slowest =
        running.stream()
            .map(CompletableFuture::join)
            .max(Comparator.comparingLong(Slowest::nanos))
            .orElseThrow();
    Timings all = timings.all();
    var table =
        new StringBuilder(
            "slowest, at %,d us: %s%n".formatted(slowest.nanos / 1_000, slowest.query.argument()));
    table.append(
        "%-9s %7s %7s %8s %8s %8s %9s%n"
            .formatted("class", "count %", "time %", "mean us", "p50 us", "p99 us", "p99.9 us"));
    timings.parts().forEach((kind, ofClass) -> table.append(row(kind, ofClass, all)));
    double cpuMicros = (double) cpuNanos.sumThenReset() / 1e3 / (double) all.served();
    return table
        .append(row(MIX, all, all))
        .append("CPU us a search: %.1f%n".formatted(cpuMicros))
        .toString();
  }

  private Slowest searchUntil(long endNanos, Breakdown timings) {
    var search = new EngineSearch(schema);
    var slowest = new Slowest(0, Query.get(""));
    while (System.nanoTime() - endNanos < 0) {
      long n = next.getAndIncrement();
      Query query = queries.apply(n);
      try (Snapshot snapshot = store.newest()) {
        long nanos = search.time(snapshot, query, n % 2 == 0, timings);
        slowest = nanos > slowest.nanos ? new Slowest(nanos, query) : slowest;
      }
    }
    cpuNanos.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    return slowest;
  }

  private static String row(String name, Timings timings, Timings all) {
    double share = (double) timings.served() / (double) all.served();
    return "%-9s %7.1f %7.1f %8.1f %8.1f %8.0f %9.0f%n"
        .formatted(
            name,
            100 * share,
            100 * share * timings.meanMicros() / all.meanMicros(),
            timings.meanMicros(),
            timings.microsAt(50),
            timings.microsAt(99),
            timings.microsAt(99.9));
  }
}
