package tessera.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tessera.bench.load.Arrivals;
import tessera.bench.load.Flow;
import tessera.bench.load.Freshness;
import tessera.bench.load.Timings;
import tessera.bench.workload.Workload;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** A marketplace's writes, searches and exports, sent in the background. Use one per cluster. */
public final class Traffic implements AutoCloseable {
  private static final int MAX_BATCHES_IN_FLIGHT = 256;
  private static final int MAX_READS_IN_FLIGHT = 2048;
  private static final int MAX_PROBES_IN_FLIGHT = 64;
  private static final int STATUS_SAMPLES_PER_SECOND = 2;
  private static final double SYNONYM_CHANGES_PER_SECOND = 0.2;

  private final Driver driver;
  private final Plan plan;
  private final Writes writes;
  private final Reads reads;
  private final SynonymChanges synonyms;
  private final Freshness freshness;
  private final SlowExports exports;
  private final StatusWatch status;
  private final List<Flow> flows = new ArrayList<>();
  private long startNanos;

  /** Reads go to the given replicas, whatever their roles become. Writes go to any node. */
  public Traffic(Driver driver, Plan plan, List<String> replicas) {
    this.driver = driver;
    this.plan = plan;
    Workload workload = new Workload(plan.seed(), plan.listings());
    writes = new Writes(driver, plan, workload);
    reads = new Reads(driver, plan, workload, replicas, writes);
    synonyms = new SynonymChanges(driver, plan, workload);
    freshness = new Freshness(replicas, Timings.Window.fromNow());
    exports = new SlowExports(driver, plan, replicas);
    status = new StatusWatch(driver);
  }

  /** Puts the plan's listings, and returns once all are acknowledged. */
  public void load() throws InterruptedException {
    writes.load();
  }

  public void start() {
    startNanos = driver.nowNanos();
    pace((double) plan.updatesPerSecond() / plan.batchLines(), MAX_BATCHES_IN_FLIGHT, writes::send);
    pace(plan.readsPerSecond(), MAX_READS_IN_FLIGHT, reads::send);
    pace(plan.probesPerSecond(), MAX_PROBES_IN_FLIGHT, this::probe);
    pace(SYNONYM_CHANGES_PER_SECOND, 1, (number, _) -> synonyms.send(number));
    double exportsPerSecond = 1000.0 * plan.exports() / (double) plan.exportTime().toMillis();
    pace(exportsPerSecond, plan.exports(), (number, _) -> exports.send(number));
    for (String node : driver.nodes()) {
      pace(STATUS_SAMPLES_PER_SECOND, 1, (_, _) -> status.sample(node));
    }
  }

  /** A line that says how the run is going. */
  public String progress() {
    return "%,d updates, %,d reads, %d exports, %d merges; refusals %s"
        .formatted(
            writes.latencies().served() * plan.batchLines(),
            reads.latencies().all().served(),
            exports.finished(),
            status.merges(),
            driver.refusals());
  }

  /** Sends nothing new, and returns once every batch is resolved and every read has ended. */
  public Measurements finish() throws InterruptedException {
    close();
    flows.getFirst().join();
    Duration elapsed = Duration.ofNanos(driver.nowNanos() - startNanos);
    freshness.giveUp();
    exports.stop();
    for (Flow flow : flows) {
      flow.join();
    }
    return new Measurements(
        plan,
        elapsed,
        writes.latencies(),
        reads.latencies(),
        freshness.timings(),
        reads.lateness(),
        exports,
        status);
  }

  /** Sends nothing new, without waiting. */
  @Override
  public void close() {
    flows.forEach(Flow::close);
  }

  private void probe(long number, long dueNanos) throws InterruptedException {
    String word = "probe" + number;
    String put = "{\"put\":{\"id\":\"" + word + "\",\"title\":\"" + word + "\"}}";
    Answer ack = driver.commit(SentBatch.of(word, put.getBytes(UTF_8)));
    JsonNode search = Json.object().put("q", word).put("token", ack.token());
    freshness
        .time(dueNanos, replica -> !driver.search(replica, search).json().path("hits").isEmpty())
        .join();
  }

  private void pace(double perSecond, int maxInFlight, Flow.Task task) {
    flows.add(Flow.of(new Flow.Pace(Arrivals.even(perSecond), maxInFlight, Long.MAX_VALUE), task));
  }
}
