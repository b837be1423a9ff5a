package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Scan;

/** Keeps some exports of the catalogue running. Each is read for 30 s, and then another starts. */
final class Exporters implements AutoCloseable {
  private static final long READ_NANOS = SECONDS.toNanos(30);
  private static final int LISTINGS_PER_PAUSE = 200;
  private static final int RETRY_MILLIS = 250;

  private final Engine engine;
  private final Sample sample;
  private final double listingsPerSecond;
  private final List<Thread> threads;
  private final AtomicInteger started = new AtomicInteger();
  private final LongAdder listings = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private volatile boolean stopping;

  /** Starts at once. The rate is each one's, and may be infinite. */
  Exporters(Engine engine, Sample sample, int count, double listingsPerSecond) {
    this.engine = engine;
    this.sample = sample;
    this.listingsPerSecond = listingsPerSecond;
    threads =
        IntStream.range(0, count)
            .mapToObj(_ -> Thread.ofPlatform().daemon().unstarted(this::run))
            .toList();
    threads.forEach(Thread::start);
  }

  /** Read so far. */
  long listings() {
    return listings.sum();
  }

  /** How many were refused or cut. */
  long failures() {
    return failures.sum();
  }

  void finish() throws InterruptedException {
    close();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() {
    stopping = true;
  }

  private void run() {
    try {
      while (!stopping) {
        Server replica = engine.readers().get(started.getAndIncrement() % engine.readers().size());
        try (Scan scan = engine.export(replica, "{}")) {
          read(scan);
        } catch (IOException e) {
          failures.increment();
          MILLISECONDS.sleep(RETRY_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void read(Scan scan) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<String> watched = new ArrayList<>();
    long count = 0;
    String listing;
    while ((listing = scan.next()) != null) {
      listings.increment();
      if (Aisles.holds(listing)) {
        watched.add(listing);
      }
      if (++count % LISTINGS_PER_PAUSE == 0) {
        long elapsedNanos = System.nanoTime() - startNanos;
        if (stopping || elapsedNanos > READ_NANOS) {
          break;
        }
        NANOSECONDS.sleep((long) (1e9 * (double) count / listingsPerSecond) - elapsedNanos);
      }
    }
    if (engine.hasSnapshots()) {
      sample.keep(new Sample.Export(scan.snapshot(), watched, listing == null));
    }
  }
}
