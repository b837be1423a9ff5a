package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Update;
import tessera.bench.load.Arrivals;
import tessera.bench.load.Flow;
import tessera.bench.load.SendWindow;

/** Has many updates saved as fast as an engine takes them, in any order. Used once. */
final class Loader {
  static final int BATCH_SIZE = 1_000;

  private static final int RETRY_MILLIS = 50;
  private static final int LEAD_PER_PLACE = 8;
  private static final int MAX_TRIES = 1_200;
  private static final long REPORT_NANOS = SECONDS.toNanos(20);

  private final Function<Batch, Ack> trySave;
  private final int drivers;
  private final Consumer<String> progress;
  private final int mostBatches;
  private final SendWindow window;
  private final long startNanos = System.nanoTime();
  private long saved;

  // Since the last report.
  private long sinceNanos = startNanos;
  private long savedBefore;
  private long tries;
  private long failures;
  private long waitedNanos;

  /** So many {@code drivers} load at once, and share the updates in flight. */
  Loader(
      Function<Batch, Ack> trySave,
      int mostUpdatesInFlight,
      int drivers,
      Consumer<String> progress) {
    this.trySave = trySave;
    this.drivers = drivers;
    this.progress = progress;
    mostBatches = Math.ceilDiv(mostUpdatesInFlight, BATCH_SIZE);
    window = new SendWindow(mostBatches);
  }

  void saveAll(String keyPrefix, long count, LongFunction<Update> update)
      throws InterruptedException {
    var pace =
        new Flow.Pace(
            Arrivals.even(Double.POSITIVE_INFINITY), mostBatches, Math.ceilDiv(count, BATCH_SIZE));
    LongFunction<Flow.Ready> batch =
        n -> {
          long end = Math.min(count, (n + 1) * BATCH_SIZE);
          Batch made = Batch.of(update, n * BATCH_SIZE, end, keyPrefix + n);
          return dueNanos -> Flow.start((_, _) -> save(made), n, dueNanos);
        };
    try (var flow = new Flow(pace, batch)) {
      flow.join();
    }
  }

  private void save(Batch batch) throws InterruptedException {
    for (int failed = 1; !window.send(() -> tryAndCount(batch)); failed++) {
      if (failed == MAX_TRIES) {
        throw new IllegalStateException(
            "the batch " + batch.idempotencyKey() + " failed " + MAX_TRIES + " times");
      }
    }
  }

  private boolean tryAndCount(Batch batch) {
    long sentNanos = System.nanoTime();
    Ack ack = trySave.apply(batch);
    boolean isSaved = ack.saved();
    count(isSaved ? batch.updates().size() : 0, sentNanos);
    if (isSaved && drivers > 1) {
      keepLevel(ack.seq());
    } else if (!isSaved) {
      // It keeps its place meanwhile, or the next batch would be refused at once.
      LockSupport.parkNanos(MILLISECONDS.toNanos(RETRY_MILLIS));
    }
    return isSaved;
  }

  /**
   * Seqs count the batches of all the drivers. One that is ahead of the mean leaves room to those
   * that are behind, so that the last does not end alone with a part of the window.
   */
  private synchronized void keepLevel(long seq) {
    double leadBatches = (double) saved / BATCH_SIZE - (double) seq / drivers;
    window.limitTo((double) mostBatches / drivers - leadBatches / LEAD_PER_PLACE);
  }

  private synchronized void count(int savedUpdates, long sentNanos) {
    long now = System.nanoTime();
    saved += savedUpdates;
    tries++;
    failures += savedUpdates == 0 ? 1 : 0;
    waitedNanos += now - sentNanos;
    if (now - sinceNanos >= REPORT_NANOS) {
      progress.accept(
          "saved %,d in %.0f s, lately %,.0f a second, %d batches at once, %.0f ms each, %d of %d failed"
              .formatted(
                  saved,
                  (now - startNanos) / 1e9,
                  (saved - savedBefore) * 1e9 / (now - sinceNanos),
                  window.size(),
                  waitedNanos / 1e6 / tries,
                  failures,
                  tries));
      sinceNanos = now;
      savedBefore = saved;
      tries = 0;
      failures = 0;
      waitedNanos = 0;
    }
  }
}
