package tessera.bench.aged;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import tessera.bench.engine.Query;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Timings;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;

/** Searches a store flat out, and times each search by its class. */
final class Shoppers {
  private static final String MIX = "mix";

  private record Slowest(long nanos, Query query) {}

  private final LocalStore store;
  private final Schema schema;
  private final LongFunction<Query> queries;
  private final AtomicLong next = new AtomicLong();

  Shoppers(LocalStore store, Schema schema, LongFunction<Query> queries) {
    this.store = store;
    this.schema = schema;
    this.queries = queries;
  }

  /** Returns a table, with a row for each class and one for them all. */
  String time(int threads, Duration time) {
    var timings = new Breakdown(Timings.Window.fromNow());
    Map<String, Long> cpuNanos = new ConcurrentHashMap<>();
    long endNanos = System.nanoTime() + time.toNanos();
    List<CompletableFuture<Slowest>> running =
        IntStream.range(0, threads)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> searchUntil(endNanos, timings, cpuNanos),
                        Thread.ofPlatform().daemon()::start))
            .toList();
    Slowest slowest =
        running.stream()
            .map(CompletableFuture::join)
            .max(Comparator.comparingLong(Slowest::nanos))
            .orElseThrow();
    Timings all = timings.all();
    var table =
        new StringBuilder(
            "slowest, at %,d us of CPU: %s%n"
                .formatted(slowest.nanos / 1_000, slowest.query.argument()));
    table.append(
        "%-15s %7s %7s %8s %8s %8s %8s %9s%n"
            .formatted(
                "class", "count %", "CPU %", "CPU us", "mean us", "p50 us", "p99 us", "p99.9 us"));
    cpuNanos.put(MIX, cpuNanos.values().stream().mapToLong(Long::longValue).sum());
    timings.parts().forEach((kind, ofClass) -> table.append(row(kind, ofClass, all, cpuNanos)));
    return table.append(row(MIX, all, all, cpuNanos)).toString();
  }

  private Slowest searchUntil(long endNanos, Breakdown timings, Map<String, Long> cpuNanos) {
    var search = new EngineSearch(schema);
    var slowest = new Slowest(0, Query.get(""));
    while (System.nanoTime() - endNanos < 0) {
      long n = next.getAndIncrement();
      Query query = queries.apply(n);
      try (Snapshot snapshot = store.newest()) {
        long nanos = search.time(snapshot, query, n % 2 == 0, timings);
        cpuNanos.merge(query.kind(), nanos, Long::sum);
        slowest = nanos > slowest.nanos ? new Slowest(nanos, query) : slowest;
      }
    }
    return slowest;
  }

  private static String row(String name, Timings timings, Timings all, Map<String, Long> cpuNanos) {
    double nanos = cpuNanos.getOrDefault(name, 0L);
    return "%-15s %7.1f %7.1f %8.1f %8.1f %8.1f %8.0f %9.0f%n"
        .formatted(
            name,
            100 * (double) timings.served() / (double) all.served(),
            100 * nanos / (double) cpuNanos.getOrDefault(MIX, 0L),
            nanos / 1e3 / (double) timings.served(),
            timings.meanMicros(),
            timings.microsAt(50),
            timings.microsAt(99),
            timings.microsAt(99.9));
  }
}
