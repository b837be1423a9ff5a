package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Role;
import tessera.cluster.api.Service;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.store.read.Snapshot;
import tessera.store.write.flush.DryRun;

/**
 * Whether a node is fit for a full share of searches: its segments are in memory, and the JVM has
 * compiled the code that searches them. For that, a thread rehearses once, when the node first
 * serves. Only readiness waits for this. Reads are answered, and roles are taken, regardless.
 *
 * <p>A node that starts with a small catalogue rehearses once that has been loaded up, unless it is
 * the primary. It stays ready meanwhile, since all the nodes reach that point together.
 */
public final class Warmup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Warmup.class);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final long GROWTH_POLL_NANOS = SECONDS.toNanos(3);
  private static final long ACT_NANOS = SECONDS.toNanos(1);

  /** The JDK's client keeps so many connections. */
  private static final int MOST_SHOPPERS = 5;

  /** Enough to get the code for writes out of the interpreter, in case the node takes over. */
  private static final int BATCHES = 200;

  private static final int SEARCHES_PER_BATCH = 50;

  /** A catalogue is being loaded while it grows by one part in so many between two looks. */
  private static final int LOADING_PART = 200;

  /**
   * When to warm, and for how long.
   *
   * @param fewestListings of a catalogue that is worth waiting for
   * @param longest for which to rehearse, rounded up to seconds
   */
  public record Limits(long fewestListings, Duration longest) {
    public static final Limits DEFAULT = new Limits(250_000, Duration.ofSeconds(20));
  }

  private final Service service;
  private final AtomicInteger batchesLeft = new AtomicInteger(BATCHES);
  private volatile Limits limits = Limits.DEFAULT;
  private volatile @Nullable Thread thread;
  private volatile boolean admitted;
  private boolean rehearsed;
  private long lastListings;
  private volatile boolean closed;

  public Warmup(Service service) {
    this.service = service;
  }

  public void start(Limits limits, SelfClient.Opener self) {
    this.limits = limits;
    thread = Thread.ofPlatform().name("rehearsal").daemon().start(() -> run(self));
  }

  /** Any thread, while the node serves. */
  public boolean isDone() {
    return (admitted && !service.isLoading()) || withNewest(this::isSmall);
  }

  @Override
  public void close() {
    closed = true;
    Thread started = thread;
    if (started == null) {
      return;
    }
    LockSupport.unpark(started);
    try {
      started.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(SelfClient.Opener self) {
    while (!rehearsed && !closed) {
      try {
        // Searching segments that are not yet loaded would have the wrong code compiled.
        if (service.isServing() && !service.isLoading()) {
          if (isDue()) {
            try (SelfClient client = self.open()) {
              rehearse(client, limits.longest());
            }
            rehearsed = true;
          }
          admitted = true;
        }
      } catch (IOException | RuntimeException failure) {
        if (!(failure instanceof Refusal refusal && refusal.code().retryable())) {
          LOG.warn("Giving up warming", failure);
          rehearsed = true;
          admitted = true;
        }
      }
      LockSupport.parkNanos(admitted ? GROWTH_POLL_NANOS : POLL_NANOS);
    }
  }

  /** Not during a load, which needs the cores and leaves other segments behind. */
  private boolean isDue() {
    long listings = withNewest(Warmup::listingsIn);
    boolean growing = admitted && listings - lastListings > listings / LOADING_PART;
    lastListings = listings;
    return listings >= limits.fewestListings() && !growing && !(admitted && mayBePrimary());
  }

  /**
   * A rehearsal takes half of the cores, which a primary that is ready needs for its writes. A
   * builder has only a share of those, and its row waits for its answers.
   */
  private boolean mayBePrimary() {
    return service
        .status()
        .handle(
            (status, failure) ->
                failure != null || (status.role() == Role.PRIMARY && status.group().ordersWrites()))
        .completeOnTimeout(true, ACT_NANOS, NANOSECONDS)
        .join();
  }

  private void rehearse(SelfClient client, Duration longest) {
    long startNanos = System.nanoTime();
    List<Field> fields = withNewest(view -> view.schema().fields());
    // A node that is ready already leaves half of its cores to real shoppers.
    int cores = Runtime.getRuntime().availableProcessors() / (admitted ? 2 : 1);
    List<WarmupSearches> shoppers =
        Stream.generate(() -> new WarmupSearches(client, fields))
            .limit(Math.clamp(cores, 1, MOST_SHOPPERS))
            .toList();
    long searches = 0;
    var progress = new WarmupProgress();
    while (!progress.hasLevelledOff()
        && !closed
        && System.nanoTime() - startNanos < longest.toNanos()) {
      long beforeMillis = compiledMillis();
      var logNanos = new DoubleSummaryStatistics();
      shoppers.stream()
          .gather(Gatherers.mapConcurrent(shoppers.size(), this::act))
          .forEachOrdered(logNanos::combine);
      searches += logNanos.getCount();
      long compiledNanos = MILLISECONDS.toNanos(compiledMillis() - beforeMillis);
      progress.secondPassed(Math.exp(logNanos.getAverage()), (double) compiledNanos / ACT_NANOS);
    }
    long tookMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    LOG.info(
        "Warm after {} searches in {} ms. By the second, one took {} microseconds",
        searches,
        tookMillis,
        progress.micros());
  }

  /** Sums up the logarithms of its searches' nanoseconds. */
  private DoubleSummaryStatistics act(WarmupSearches shopper) {
    var logNanos = new DoubleSummaryStatistics();
    try {
      for (long end = System.nanoTime() + ACT_NANOS; System.nanoTime() - end < 0 && !closed; ) {
        long sentNanos = System.nanoTime();
        shopper.runOne();
        logNanos.accept(Math.log1p((double) (System.nanoTime() - sentNanos)));
        if (logNanos.getCount() % SEARCHES_PER_BATCH == 1) {
          rehearseWrite(shopper);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return logNanos;
  }

  private void rehearseWrite(WarmupSearches shopper) {
    if (batchesLeft.getAndDecrement() > 0) {
      try (Snapshot snapshot = newest()) {
        var _ = shopper.batch().flatMap(batch -> DryRun.of(batch, snapshot));
      }
    }
  }

  private static long compiledMillis() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    return compilers == null ? 0 : compilers.getTotalCompilationTime();
  }

  private boolean isSmall(IndexView view) {
    return listingsIn(view) < limits.fewestListings();
  }

  private static long listingsIn(IndexView view) {
    return view.segments().stream().mapToLong(LiveSegment::liveCount).sum();
  }

  private <T> T withNewest(Function<IndexView, T> work) {
    try (Snapshot snapshot = newest()) {
      return work.apply(snapshot.index());
    }
  }

  /** These terms never wait. */
  private Snapshot newest() {
    try {
      return service.read(ReadConsistency.NEWEST).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof Refusal refusal ? refusal : failure;
    }
  }
}
