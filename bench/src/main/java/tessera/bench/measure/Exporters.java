package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Scan;
import tessera.bench.load.Sender;
import tessera.bench.load.Timings;

/** Keeps some exports running. Each is read for 30 s, and then another starts. */
final class Exporters implements Sender {
  private static final long READ_NANOS = SECONDS.toNanos(30);
  private static final int LISTINGS_PER_PAUSE = 200;
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

  private final Engine engine;
  private final Sample sample;
  private final Optional<Inspector> inspector;
  private final String request;
  private final double listingsPerSecond;
  private final List<Thread> threads;
  private final AtomicInteger started = new AtomicInteger();
  private final LongAdder listings = new LongAdder();
  private final Failures failures;
  private volatile boolean stopping;

  /** Starts at once. The rate is each one's, and may be infinite. */
  Exporters(
      Engine engine,
      Sample sample,
      Optional<Inspector> inspector,
      String request,
      int count,
      double listingsPerSecond,
      Timings.Window window) {
    this.failures = new Failures(window);
    this.engine = engine;
    this.sample = sample;
    this.inspector = inspector;
    this.request = request;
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

  /** Those that were refused or cut. */
  Failures failures() {
    return failures;
  }

  @Override
  public void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() {
    stopping = true;
  }

  /** Reads to the end, or until told not to go on after so many listings. */
  static Sample.Export read(Scan scan, Sample sample, String request, LongPredicate goOn)
      throws IOException {
    return read(scan, sample, request, goOn, _ -> {});
  }

  /** Gives {@code inRuns} all the listings, in runs that overlap by one. */
  private static Sample.Export read(
      Scan scan, Sample sample, String request, LongPredicate goOn, Consumer<List<String>> inRuns)
      throws IOException {
    List<String> watched = new ArrayList<>();
    List<String> run = new ArrayList<>();
    for (long count = 1; ; count++) {
      String listing = scan.next();
      if (listing != null) {
        run.add(listing);
        if (sample.holds(listing)) {
          watched.add(listing);
        }
      }
      boolean ends = listing == null || !goOn.test(count);
      if (run.size() > (ends ? 0 : LISTINGS_PER_PAUSE)) {
        inRuns.accept(List.copyOf(run));
        run.subList(0, run.size() - 1).clear();
      }
      if (ends) {
        return new Sample.Export(request, scan.snapshot(), watched, listing == null);
      }
    }
  }

  private void run() {
    while (!stopping) {
      Server replica = engine.readers().get(started.getAndIncrement() % engine.readers().size());
      try (Scan scan = engine.export(replica, request)) {
        long startNanos = System.nanoTime();
        Sample.Export export =
            read(
                scan,
                sample,
                request,
                count -> keepPace(startNanos, count),
                run ->
                    inspector.ifPresent(
                        it -> it.offerExported(replica, request, scan.snapshot(), run)));
        if (engine.hasSnapshots()) {
          sample.keep(export);
        }
      } catch (IOException e) {
        failures.record(System.nanoTime(), e.toString());
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  /** Waits if the reading is ahead, and says whether to go on. */
  private boolean keepPace(long startNanos, long count) {
    listings.increment();
    if (count % LISTINGS_PER_PAUSE != 0) {
      return true;
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    LockSupport.parkNanos((long) (1e9 * (double) count / listingsPerSecond) - elapsedNanos);
    return !stopping && elapsedNanos < READ_NANOS;
  }
}
