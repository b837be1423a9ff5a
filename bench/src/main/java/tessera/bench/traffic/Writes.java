package tessera.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.Arrivals;
import tessera.bench.load.Flow;
import tessera.bench.load.Timings;
import tessera.bench.workload.Workload;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;

/** The reference writes, in numbered batches that the checker can make again. */
final class Writes {
  private static final int LOAD_BATCH_LINES = 1000;
  private static final int LOAD_BATCHES_IN_FLIGHT = 8;
  private static final int BATCHES_PER_NEEDLESS_REPEAT = 50;

  private final Driver driver;
  private final Plan plan;
  private final Workload workload;
  private final Timings latencies = new Timings(Timings.Window.fromNow());
  private final AtomicReference<@Nullable String> latestToken = new AtomicReference<>();

  Writes(Driver driver, Plan plan, Workload workload) {
    this.driver = driver;
    this.plan = plan;
    this.workload = workload;
  }

  /** Puts the whole catalogue, as fast as the cluster takes it. */
  void load() throws InterruptedException {
    Flow.Task put =
        (number, _) -> {
          long from = number * LOAD_BATCH_LINES;
          long to = Math.min(plan.listings(), from + LOAD_BATCH_LINES);
          driver.commit(
              batch("load-" + number, from, to, n -> "{\"put\":" + workload.listing(n) + "}"));
        };
    long batches = Math.ceilDiv(plan.listings(), LOAD_BATCH_LINES);
    var pace =
        new Flow.Pace(Arrivals.even(Double.POSITIVE_INFINITY), LOAD_BATCHES_IN_FLIGHT, batches);
    Flow.of(pace, put).join();
  }

  void send(long number, long dueNanos) throws InterruptedException {
    long from = number * plan.batchLines();
    LongFunction<String> line = number % 2 == 0 ? workload::write : workload::versionedWrite;
    SentBatch batch = batch("write-" + number, from, from + plan.batchLines(), line);
    Answer ack = driver.commit(batch);
    latencies.record(dueNanos, true);
    latestToken.set(ack.token());
    if (number % BATCHES_PER_NEEDLESS_REPEAT == 0) {
      driver.commit(batch);
    }
  }

  Timings latencies() {
    return latencies;
  }

  @Nullable String latestToken() {
    return latestToken.get();
  }

  private static SentBatch batch(String key, long from, long to, LongFunction<String> line) {
    return SentBatch.generated(
        key,
        () -> LongStream.range(from, to).mapToObj(line).collect(joining("\n")).getBytes(UTF_8));
  }
}
