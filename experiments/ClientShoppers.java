import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.client.TesseraException;
import tessera.index.Json;

/**
 * Searches through the Java client at a steady rate, until it is stopped. Each second it prints the
 * time, the searches answered and failed, and their p50, p99 and longest time in milliseconds.
 *
 * <pre>
 * bin/tessera-bench workload queries --count 50000 > FILE
 * java -cp 'bench/target/*:bench/target/lib/*' experiments/ClientShoppers.java HOST:PORT FILE RATE
 * </pre>
 */
class ClientShoppers {
  private final Recorder answeredMicros = new Recorder(2);
  private final LongAdder failed = new LongAdder();

  void main(String[] arguments) throws Exception {
    List<Query> queries =
        Files.readAllLines(Path.of(arguments[1])).stream().map(ClientShoppers::parse).toList();
    long rate = Long.parseLong(arguments[2]);
    try (Tessera tessera = Tessera.connect(arguments[0])) {
      long startNanos = System.nanoTime();
      for (long n = 1; ; n++) {
        long dueNanos = startNanos + n * 1_000_000_000 / rate;
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        Query query = queries.get((int) (n % queries.size()));
        Thread.startVirtualThread(() -> search(tessera, query, dueNanos));
        if (n % rate == 0) {
          report();
        }
      }
    }
  }

  private static Query parse(String line) {
    Query query = Query.all();
    for (var member : Json.MAPPER.readTree(line).path("search").properties()) {
      query = query.with(member.getKey(), member.getValue());
    }
    return query;
  }

  private void search(Tessera tessera, Query query, long dueNanos) {
    try {
      tessera.search(query);
      answeredMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
    } catch (TesseraException failure) {
      failed.increment();
      System.err.println(failure);
    }
  }

  private void report() {
    Histogram micros = answeredMicros.getIntervalHistogram();
    System.out.printf(
        "%d %d %d %.1f %.1f %.1f%n",
        Instant.now().getEpochSecond(),
        micros.getTotalCount(),
        failed.sumThenReset(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3);
  }
}
