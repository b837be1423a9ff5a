package tessera.bench.traffic;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import tessera.verify.history.Answer;
import tessera.verify.history.ExportTrace;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * Exports that are read slowly, so that merges retire their segments under them. One that is cut
 * goes on from its last cursor on another replica, and every second one is cut on purpose.
 */
public final class SlowExports {
  private static final int MAX_RESPONSES = 100;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int LISTINGS_PER_SLEEP = 100;

  /** Above this size only the used listings are exported, which is two in seven. */
  private static final long MAX_WHOLE_CATALOGUE = 600_000;

  private final Driver driver;
  private final Plan plan;
  private final List<String> replicas;
  private final LongAdder finished = new LongAdder();
  private final LongAdder resumes = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private volatile boolean stopping;

  SlowExports(Driver driver, Plan plan, List<String> replicas) {
    this.driver = driver;
    this.plan = plan;
    this.replicas = replicas;
  }

  public long finished() {
    return finished.sum();
  }

  /** Responses that went on from a cursor. */
  public long resumes() {
    return resumes.sum();
  }

  /** Exports that expired, or that no replica would go on with. */
  public long failed() {
    return failed.sum();
  }

  /** Has the exports that are under way read the rest at full speed. */
  void stop() {
    stopping = true;
  }

  void send(long number) throws InterruptedException {
    ObjectNode request = Json.object();
    if (plan.listings() > MAX_WHOLE_CATALOGUE) {
      request.putObject("filter").put("condition", "used");
    }
    String node = Driver.anyOf(replicas);
    long expected =
        plan.listings() > MAX_WHOLE_CATALOGUE ? plan.listings() * 2 / 7 : plan.listings();
    long startNanos = driver.nowNanos();
    long received = 0;
    for (int response = 0; response < MAX_RESPONSES; response++) {
      long cutAt = number % 2 == 1 && response == 0 ? expected / 2 : Long.MAX_VALUE;
      ExportTrace trace = driver.export(node, request, pace(startNanos, received, expected, cutAt));
      resumes.add(request.has("after") && trace.opening().isOk() ? 1 : 0);
      if (trace.isDone()) {
        finished.increment();
        return;
      }
      Answer ending = trace.error().orElse(trace.opening());
      if (!ending.isOk() && !ending.retryable()) {
        break;
      }
      if (trace.cursors().isEmpty()) {
        Thread.sleep(RETRY_INTERVAL);
      } else {
        request.put("after", trace.cursors().getLast().text());
        received += trace.cursors().getLast().listingsBefore();
      }
      node = another(node);
    }
    failed.increment();
  }

  private Driver.Pace pace(long startNanos, long receivedBefore, long expected, long cutAt) {
    long nanosPerListing = plan.exportTime().toNanos() / Math.max(1, expected);
    return soFar -> {
      long received = receivedBefore + soFar.listingCount();
      if (!stopping && received % LISTINGS_PER_SLEEP == 0) {
        driver.sleepUntil(startNanos + received * nanosPerListing);
      }
      return received < cutAt;
    };
  }

  private String another(String node) {
    List<String> others = new ArrayList<>(replicas);
    others.remove(node);
    return others.isEmpty() ? node : Driver.anyOf(others);
  }
}
