package tessera.bench.soak;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.traffic.Driver;
import tessera.bench.traffic.Measurements;
import tessera.bench.traffic.Plan;
import tessera.bench.traffic.Traffic;
import tessera.verify.check.Verdict;
import tessera.verify.history.History;
import tessera.verify.history.SentBatch;

/** Loads an empty cluster, holds it under traffic for a time, and checks all that it answered. */
public record Soak(Plan plan, Duration duration, ClusterLimits limits, Consumer<String> progress) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Drives a running cluster that has never been written to. */
  public Report run(List<Address> nodes) throws InterruptedException {
    try (Driver driver = new Driver(nodes, CALL_TIMEOUT)) {
      return report(driver, drive(driver), limits.maxPinnedBytes());
    }
  }

  /** Leaves the cluster down. With {@code restart} it first goes down and up, and is read again. */
  public Report run(LocalCluster cluster, boolean restart)
      throws IOException, InterruptedException {
    try (Driver driver = new Driver(cluster.addresses(), CALL_TIMEOUT)) {
      Measurements measured = drive(driver);
      long pinnedLimitBytes =
          limits.maxPinnedBytes() > 0
              ? limits.maxPinnedBytes()
              : Files.getFileStore(cluster.directory()).getUsableSpace()
                  / 2
                  / driver.nodes().size();
      if (restart) {
        restart(cluster, driver);
      }
      cluster.down();
      return report(driver, measured, pinnedLimitBytes);
    }
  }

  private Measurements drive(Driver driver) throws InterruptedException {
    for (String node : driver.nodes()) {
      if (driver.status(node).filter(status -> status.path("snapshot").asLong() == 0).isEmpty()) {
        throw new IllegalStateException(node + " does not answer, or has been written to before");
      }
    }
    List<String> replicas = driver.nodesWithRole("standby", "replica");
    if (replicas.isEmpty()) {
      throw new IllegalStateException("none of the nodes is a replica");
    }
    try (Traffic traffic = new Traffic(driver, plan, replicas)) {
      timed("loaded %,d listings".formatted(plan.listings()), driver, traffic::load);
      traffic.start();
      long endNanos = driver.nowNanos() + duration.toNanos();
      while (driver.nowNanos() < endNanos) {
        driver.sleepUntil(Math.min(endNanos, driver.nowNanos() + PROGRESS_INTERVAL.toNanos()));
        progress.accept(traffic.progress());
      }
      Measurements measured = traffic.finish();
      timed("read everything", driver, () -> Audit.readEverything(driver));
      return measured;
    } catch (IllegalStateException stuck) {
      // A wrong answer from before the cluster got stuck is the best clue to why it did.
      progress.accept(
          "stuck; violations so far: " + Audit.check(driver, limits, true).violations());
      throw stuck;
    }
  }

  private void restart(LocalCluster cluster, Driver driver)
      throws IOException, InterruptedException {
    SentBatch before = marker("before-restart");
    driver.commit(before);
    long downNanos = driver.nowNanos();
    cluster.down();
    for (String node : driver.nodes()) {
      driver.history().add(new History.Restart(node, driver.nowNanos()));
    }
    cluster.up();
    driver.history().add(new History.Fault(downNanos, driver.nowNanos()));
    reportTime("went down and up", driver, downNanos);
    // The key must have outlived the restart, and the seqs must go on without a gap.
    driver.commit(before);
    driver.commit(marker("after-restart"));
    timed("read everything again", driver, () -> Audit.readEverything(driver));
  }

  private Report report(Driver driver, Measurements measured, long pinnedLimitBytes) {
    // Samples can miss the peak, and one merge may retire a quarter of the limit at once.
    boolean diskLimitReachable =
        pinnedLimitBytes > 0 && measured.status().peak("pinned_bytes") > pinnedLimitBytes / 2;
    if (diskLimitReachable) {
      progress.accept("pinned bytes came near their limit, which excuses early expiries");
    }
    long startNanos = driver.nowNanos();
    Verdict verdict = Audit.check(driver, limits, diskLimitReachable);
    reportTime("checked the history", driver, startNanos);
    return new Report(measured, driver.refusals(), verdict);
  }

  private static SentBatch marker(String id) {
    return SentBatch.of(id, ("{\"put\":{\"id\":\"" + id + "\"}}").getBytes(UTF_8));
  }

  private interface Step {
    void run() throws InterruptedException;
  }

  private void timed(String what, Driver driver, Step step) throws InterruptedException {
    long startNanos = driver.nowNanos();
    step.run();
    reportTime(what, driver, startNanos);
  }

  private void reportTime(String what, Driver driver, long startNanos) {
    progress.accept("%s in %.1f s".formatted(what, (driver.nowNanos() - startNanos) / 1e9));
  }
}
