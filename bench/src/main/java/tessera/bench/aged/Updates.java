package tessera.bench.aged;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import tessera.bench.engine.Update;
import tessera.bench.load.Arrivals;
import tessera.bench.load.Flow;

/** Writes numbered updates to a store at a steady rate, from the moment that it is made. */
final class Updates implements AutoCloseable {
  private static final int BATCH_SIZE = 100;
  private static final int MAX_BATCHES_IN_FLIGHT = 320;
  private static final int THREADS = 3;
  private static final int RETRY_MILLIS = 50;
  private static final int MAX_TRIES = 1_200;

  private final LocalStore store;
  private final AtomicLong saved = new AtomicLong();
  private final Flow flow;

  /** Writes those from {@code from} up to {@code end}. An infinite rate is flat out. */
  Updates(LocalStore store, LongFunction<Update> update, long from, long end, double perSecond) {
    this.store = store;
    var pace =
        new Flow.Pace(
            Arrivals.even(perSecond / BATCH_SIZE),
            MAX_BATCHES_IN_FLIGHT,
            Math.ceilDiv(end - from, BATCH_SIZE));
    flow =
        new Flow(
            pace,
            THREADS,
            n -> {
              long first = from + n * BATCH_SIZE;
              long size = Math.min(BATCH_SIZE, end - first);
              byte[] batch =
                  LongStream.range(first, first + size)
                      .mapToObj(number -> update.apply(number).line())
                      .collect(joining("\n"))
                      .getBytes(UTF_8);
              return _ -> insist(batch, MAX_TRIES).thenRun(() -> saved.addAndGet(size));
            });
  }

  /** Waits for the last update that is to be sent, and returns how many were saved. */
  long join() throws InterruptedException {
    flow.join();
    return saved.get();
  }

  /** Sends nothing more. */
  @Override
  public void close() {
    flow.close();
  }

  private CompletableFuture<Boolean> insist(byte[] batch, int tries) {
    if (tries == 0) {
      throw new IllegalStateException("a batch was refused " + MAX_TRIES + " times");
    }
    return store
        .write(batch)
        .thenCompose(
            done ->
                done
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.completedFuture(false)
                        .thenComposeAsync(
                            _ -> insist(batch, tries - 1),
                            CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS)));
  }
}
