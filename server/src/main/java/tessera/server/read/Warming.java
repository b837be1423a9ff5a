package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.store.read.Snapshot;

/**
 * Whether a node is fit for a full share of searches: its segments are in memory, and the JVM has
 * compiled the code that searches them. For that, a thread rehearses once, when the node first
 * serves. Only readiness waits for this. Reads are answered, and roles are taken, regardless.
 */
public final class Warming implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Warming.class);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final long ACT_NANOS = SECONDS.toNanos(1);

  /** The compilers have finished when they work for less than this in one act. */
  private static final long SETTLED_MILLIS = 200;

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
  private volatile Limits limits = Limits.DEFAULT;
  private final Thread thread = Thread.ofPlatform().name("rehearsal").daemon().unstarted(this::run);
  private volatile boolean rehearsed;
  private volatile boolean closed;

  public Warming(Service service) {
    this.service = service;
  }

  public void start(Limits limits) {
    this.limits = limits;
    thread.start();
  }

  /** Any thread, while the node serves. */
  public boolean isDone() {
    return (rehearsed && !service.isLoading()) || withNewest(this::isSmall);
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    while (!rehearsed && !closed) {
      try {
        // Searching segments that are not yet loaded would have the wrong code compiled.
        if (service.isServing() && !service.isLoading()) {
          if (!withNewest(this::isSmall)) {
            rehearse();
          }
          rehearsed = true;
        }
      } catch (CorruptDataException damage) {
        service.reportDamage(damage);
      } catch (RuntimeException failure) {
        if (!(failure instanceof Refusal refusal && refusal.code().retryable())) {
          LOG.warn("Giving up warming", failure);
          rehearsed = true;
        }
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private void rehearse() {
    long startNanos = System.nanoTime();
    Rehearsal rehearsal = withNewest(Rehearsal::new);
    boolean settled = false;
    while (!settled && System.nanoTime() - startNanos < limits.longest().toNanos()) {
      long beforeMillis = compiledMillis();
      for (long end = System.nanoTime() + ACT_NANOS; System.nanoTime() - end < 0 && !closed; ) {
        try (Snapshot snapshot = newest()) {
          rehearsal.runOne(snapshot.index());
        }
      }
      settled = compiledMillis() - beforeMillis < SETTLED_MILLIS;
    }
    LOG.info("Warm after {} ms", NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private static long compiledMillis() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    return compilers == null ? 0 : compilers.getTotalCompilationTime();
  }

  private boolean isSmall(IndexView view) {
    return view.segments().stream().mapToLong(LiveSegment::liveCount).sum()
        < limits.fewestListings();
  }

  private <T> T withNewest(Function<IndexView, T> work) {
    try (Snapshot snapshot = newest()) {
      return work.apply(snapshot.index());
    }
  }

  /** These terms never wait. */
  private Snapshot newest() {
    try {
      return service.read(ReadTerms.NEWEST).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof Refusal refusal ? refusal : failure;
    }
  }
}
