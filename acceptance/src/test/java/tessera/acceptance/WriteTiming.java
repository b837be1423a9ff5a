package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import tessera.bench.workload.Workload;
import tessera.index.schema.Schema;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.write.Batch;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;

/**
 * Drives one store with the reference writes, committing each record as soon as it is synced. The
 * arguments are an empty directory, the listings to load, the merge width, the updates to time, and
 * their rate a second, or 0 for as fast as it takes them.
 */
public final class WriteTiming {
  private static final Schema SCHEMA = Schema.listings();
  private static final int CLIENTS = 24;
  private static final int LINES = 500;

  private final ThreadLoop loop;
  private final Store store;
  private final StoreWriter writer;

  // These belong to the loop.
  private LogPosition counted = LogPosition.START;
  private Figures figures = new Figures();

  private static final class Figures {
    final Histogram ackMicros = new Histogram(3);
    final LongSummaryStatistics segments = new LongSummaryStatistics();
    long shippedBytes;
    long refusals;
  }

  private WriteTiming(FileDisk disk, ThreadLoop loop, int width) {
    Tuning usual = Tuning.DEFAULT;
    Tuning tuning =
        new Tuning(
            usual.flushInterval(),
            usual.logFileBytes(),
            usual.inlineMergeBytes(),
            width,
            usual.checkpointBytes());
    this.loop = loop;
    store =
        Store.open(
            disk,
            loop,
            new SplittableRandom(),
            tuning,
            damage -> {
              throw damage;
            });
    store.identity().join(1);
    store.identity().promise(new Epoch(1));
    writer = store.lead(new Config(SCHEMA.toJson(), Limits.DEFAULT), false, this::commit);
    writer.start();
    commit();
    tend();
  }

  public static void main(String[] args) throws InterruptedException {
    long listings = Long.parseLong(args[1]);
    int width = Integer.parseInt(args[2]);
    Workload workload = new Workload(1, listings);
    try (FileDisk disk = FileDisk.open(Path.of(args[0]));
        ThreadLoop loop = new ThreadLoop("store")) {
      WriteTiming timing =
          CompletableFuture.supplyAsync(() -> new WriteTiming(disk, loop, width), loop::execute)
              .join();
      timing.run("load", listings, 0, n -> "{\"put\":" + workload.listing(n) + "}");
      timing.run("updates", Long.parseLong(args[3]), Long.parseLong(args[4]), workload::write);
    }
  }

  private void run(String phase, long lines, long rate, LongFunction<String> line)
      throws InterruptedException {
    AtomicLong next = new AtomicLong();
    long startNanos = System.nanoTime();
    long startCpuNanos = cpuNanos();
    Runnable client =
        () -> {
          for (long from; (from = next.getAndAdd(LINES)) < lines; ) {
            String body =
                LongStream.range(from, from + LINES)
                    .mapToObj(line)
                    .collect(Collectors.joining("\n"));
            long dueNanos =
                rate == 0 ? System.nanoTime() : startNanos + SECONDS.toNanos(from) / rate;
            send(body.getBytes(UTF_8), "batch " + phase + from, dueNanos);
          }
        };
    List<Thread> clients = new ArrayList<>();
    while (clients.size() < CLIENTS) {
      clients.add(Thread.ofPlatform().start(client));
    }
    for (Thread each : clients) {
      each.join();
    }
    report(phase, lines, System.nanoTime() - startNanos, cpuNanos() - startCpuNanos);
  }

  private void send(byte[] body, String key, long dueNanos) {
    while (System.nanoTime() < dueNanos) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    Batch batch = Batch.parse(body, key, SCHEMA);
    while (submit(batch) instanceof WriteOutcome.Refused) {
      loop.execute(() -> figures.refusals++);
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
    long micros = (System.nanoTime() - dueNanos) / 1000;
    loop.execute(() -> figures.ackMicros.recordValue(micros));
  }

  private WriteOutcome submit(Batch batch) {
    CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
    loop.execute(() -> writer.submit(batch, outcome::complete));
    return outcome.join();
  }

  private void commit() {
    for (; store.log().last().position().isAfter(counted); counted = counted.next()) {
      LogRecord record = store.log().read(counted.next());
      figures.shippedBytes += record.bytes().length;
      figures.shippedBytes += record.needs().stream().mapToLong(Blob::lengthBytes).sum();
    }
    store.log().sync(() -> store.log().commit(store.log().durable()));
  }

  private void tend() {
    writer.offers().forEach(writer::logMerge);
    writer.reclaim(store.log().committed().position());
    figures.segments.accept(store.stats().segments());
    loop.schedule(Duration.ofMillis(100), this::tend);
  }

  private void report(String phase, long lines, long nanos, long cpuNanos) {
    Figures taken = onLoop(this::takeFigures);
    System.out.printf(
        "%s: %d/s, %.1f us of CPU and %d bytes each; segments mean %.1f, most %d;"
            + " ack p50 %d ms, p99 %d ms; %d refusals; %s%n",
        phase,
        SECONDS.toNanos(lines) / nanos,
        cpuNanos / 1e3 / (double) lines,
        taken.shippedBytes / lines,
        taken.segments.getAverage(),
        taken.segments.getMax(),
        taken.ackMicros.getValueAtPercentile(50) / 1000,
        taken.ackMicros.getValueAtPercentile(99) / 1000,
        taken.refusals,
        onLoop(store::stats));
  }

  private Figures takeFigures() {
    Figures taken = figures;
    figures = new Figures();
    return taken;
  }

  private <T> T onLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::execute).join();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
