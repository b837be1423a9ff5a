package tessera.bench.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.SecretsOption;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Workload;

/** {@code bin/tessera-bench overload}. */
@Command(
    name = "overload",
    sortOptions = false,
    description = "Asks more of a cluster than it can do, and fails if that causes a takeover.")
public final class OverloadCommand implements Callable<Integer> {
  private static final ClusterLimits LIMITS =
      new ClusterLimits(Duration.ofSeconds(5), Duration.ofSeconds(15), Duration.ofMinutes(5), 0);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(30);

  @Option(names = "--dir", required = true, description = "A new directory, which is kept.")
  Path directory;

  @Option(names = "--replicas", description = "Beside the primary.")
  int replicas = 3;

  @Option(names = "--listings", description = "How many to load first.")
  int listings = 200_000;

  @Option(names = "--duration")
  Duration duration = Duration.ofMinutes(30);

  @Option(names = "--writers", description = "Clients that send one large batch after another.")
  int writers = 256;

  @Option(names = "--searchers", description = "Clients that send one costly search after another.")
  int searchers = 1024;

  @Option(names = "--seed")
  long seed = 1;

  @Mixin SecretsOption secrets;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster =
            LocalCluster.create(directory, replicas, LIMITS, secrets.security());
        Driver driver = new Driver(cluster.addresses(), PATIENCE);
        Health health = new Health(cluster, driver);
        Flood flood = new Flood(cluster.addresses(), new Workload(seed, listings))) {
      long firstEpoch = health.awaitWhole(PATIENCE).epoch();
      flood.load(listings);
      flood.start(writers, searchers);
      long endNanos = driver.nowNanos() + duration.toNanos();
      while (driver.nowNanos() < endNanos) {
        driver.sleepUntil(Math.min(endNanos, driver.nowNanos() + PROGRESS_INTERVAL.toNanos()));
        System.err.println("epoch " + statuses(driver, "epoch").getMax() + "; " + flood.answers());
      }
      flood.finish();
      long lastEpoch = health.awaitWhole(PATIENCE).epoch();
      return judge(driver, flood, firstEpoch, lastEpoch) ? 0 : 1;
    }
  }

  private static boolean judge(Driver driver, Flood flood, long firstEpoch, long lastEpoch)
      throws InterruptedException {
    long batches = flood.batchesAcknowledged();
    Await.until("every batch", PATIENCE, () -> statuses(driver, "snapshot").getMin() >= batches);
    long lastSeq = statuses(driver, "snapshot").getMax();
    long merges = statuses(driver, "merges").getMax();
    boolean shed = flood.answers().keySet().stream().anyMatch(how -> how.endsWith("overloaded"));
    boolean passed = lastEpoch == firstEpoch && lastSeq == batches && merges > 0 && shed;
    System.out.printf("answers: %s%s%n", flood.answers(), shed ? "" : "; NOTHING WAS SHED");
    System.out.printf("%,d batches took %,d seqs; %,d merges%n", batches, lastSeq, merges);
    System.out.printf("epoch %d before and %d after%n", firstEpoch, lastEpoch);
    System.out.println(passed ? "PASSED" : "FAILED");
    return passed;
  }

  private static LongSummaryStatistics statuses(Driver driver, String member) {
    return driver.nodes().stream()
        .mapToLong(node -> driver.status(node).map(s -> s.path(member).asLong()).orElse(-1L))
        .summaryStatistics();
  }
}
