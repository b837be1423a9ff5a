package tessera.bench.soak;

import java.time.Duration;
import java.util.List;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.traffic.Driver;
import tessera.index.schema.Schema;
import tessera.verify.check.Checker;
import tessera.verify.check.Rules;
import tessera.verify.check.Verdict;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** The last steps of any checked run. */
public final class Audit {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  private Audit() {}

  /**
   * Has every node count the listings and one export them all, each with a fresh read. Once writes
   * have stopped, that gives the checker the end state. Throws if a node does not come to serve.
   */
  public static void readEverything(Driver driver) throws InterruptedException {
    readEverything(driver, driver.nodes());
  }

  public static void readEverything(Driver driver, List<String> nodes) throws InterruptedException {
    JsonNode count = Json.object().put("fresh", true).put("count_up_to", "all");
    for (String node : nodes) {
      Await.until(node + " to serve", CATCH_UP_TIMEOUT, () -> driver.search(node, count).isOk());
    }
    JsonNode everything = Json.object().put("fresh", true);
    Await.until(
        "a whole export",
        CATCH_UP_TIMEOUT,
        () -> driver.export(Driver.anyOf(nodes), everything, Driver.Pace.FLAT_OUT).isDone());
  }

  /** Checks the driver's history of a cluster with the default schema. */
  public static Verdict check(Driver driver, ClusterLimits limits, boolean diskLimitReachable) {
    return Checker.checkInParallel(
        driver.history(),
        new Rules(
            Schema.listings(),
            limits.maxLag(),
            limits.pinLease(),
            limits.maxPinAge(),
            diskLimitReachable));
  }
}
