package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.soak.Report;
import tessera.bench.soak.Soak;
import tessera.bench.traffic.Plan;

class SoakIT {
  @Test
  void keepsEveryPromiseUnderLoadAndThroughARestart(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    ClusterLimits limits = Testbed.limits(3, 300, 0);
    Plan plan = new Plan(1, 20_000, 1_000, 25, 100, 1, 2, Duration.ofSeconds(5), 5);
    Report report;
    try (LocalCluster cluster = LocalCluster.create(directory, 2, limits)) {
      report = new Soak(plan, Duration.ofSeconds(15), limits, _ -> {}).run(cluster, true);
    }

    assertThat(report.passed()).as("%s", report).isTrue();
    assertThat(report.measured().status().merges()).as("%s", report).isPositive();
    assertThat(report.measured().exports().resumes()).as("%s", report).isPositive();
    assertThat(report.measured().exports().failed()).as("%s", report).isZero();
    assertThat(report.verdict().coverage().searches()).as("%s", report).isGreaterThan(1000);
  }
}
