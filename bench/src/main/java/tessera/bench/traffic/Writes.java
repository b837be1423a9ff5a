package tessera.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Update;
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
  private static final int BATCHES_PER_SUM = 5;

  /** Three of so many have a filter instead of an id. */
  private static final int SUMS_PER_CYCLE = 40;

  private final Driver driver;
  private final Plan plan;
  private final Workload workload;
  private final Timings latencies = new Timings(Timings.Window.fromNow());
  private final AtomicReference<@Nullable String> latestToken = new AtomicReference<>();

  private volatile boolean hasDependentLines;

  Writes(Driver driver, Plan plan, Workload workload) {
    this.driver = driver;
    this.plan = plan;
    this.workload = workload;
  }

  /** Puts the whole catalogue, as fast as the cluster takes it. */
  void load() throws InterruptedException {
    hasDependentLines = driver.takesDependentLines();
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
    LongFunction<String> usual = number % 2 == 0 ? workload::write : workload::versionedWrite;
    LongFunction<String> line =
        n -> hasDependentLines && n == from ? dependentLine(number, n, usual) : usual.apply(n);
    SentBatch batch = batch("write-" + number, from, from + plan.batchLines(), line);
    Answer ack = driver.commit(batch);
    latencies.record(dueNanos, true);
    latestToken.set(ack.token());
    if (number % BATCHES_PER_NEEDLESS_REPEAT == 0) {
      driver.commit(batch);
    }
  }

  /** Unlike the other lines, a sum shows if it is applied twice. No such line can be refused. */
  private String dependentLine(long batch, long n, LongFunction<String> otherwise) {
    if (batch % BATCHES_PER_SUM != 0) {
      return otherwise.apply(n);
    }
    Update listing = Update.put(workload.listing(n % plan.listings()));
    String seller = "{'seller':'" + listing.text("seller") + "'";
    String line =
        switch ((int) (batch / BATCHES_PER_SUM % SUMS_PER_CYCLE)) {
          case 1 -> "{'patch_where':" + seller + "},'add':{'stock':1}}";
          case 2 -> "{'patch_where':" + seller + "},'set':{'condition':'batch " + batch + "'}}";
          case 3 -> "{'delete_where':" + seller + ",'stock':0,'price':{'lt':5}}}";
          default ->
              "{'patch':{'id':'%s'},'add':{'stock':1},'if':{'$not':{'seller':'nobody'}}}"
                  .formatted(listing.id());
        };
    return line.replace('\'', '"');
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
