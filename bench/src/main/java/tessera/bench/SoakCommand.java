package tessera.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.soak.Report;
import tessera.bench.soak.Soak;
import tessera.bench.traffic.Plan;

@Command(
    name = "soak",
    sortOptions = false,
    description = "Holds a cluster under load, checks its answers, and fails on any violation.")
final class SoakCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClusterOptions cluster;

  @Option(names = "--listings", description = "How many to load first.")
  long listings = 200_000;

  @Option(names = "--duration")
  Duration duration = Duration.ofMinutes(1);

  @Option(names = "--updates", description = "Lines written a second.")
  int updatesPerSecond = 20_000;

  @Option(names = "--batch", description = "Lines in a write.")
  int batchLines = 100;

  @Option(names = "--reads", description = "Searches and gets a second, over all replicas.")
  int readsPerSecond = 1_000;

  @Option(names = "--exports", description = "How many run at any time.")
  int exports = 2;

  @Option(names = "--export-time", description = "How long each is read for.")
  Duration exportTime = Duration.ofSeconds(30);

  @Option(names = "--probes", description = "Writes a second that are timed until searchable.")
  int probesPerSecond = 10;

  @Option(names = "--sample", description = "About how many searches the oracle answers too.")
  long sampledSearches = 50_000;

  @Option(names = "--restart", description = "At the end go down and up, and compare again.")
  boolean restart;

  @Option(names = "--seed")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (listings < 1 || batchLines < 1 || exportTime.isZero()) {
      throw new ParameterException(
          spec.commandLine(), "--listings, --batch and --export-time must be above 0");
    }
    Report report = run(new Soak(plan(), duration, cluster.limits(), System.err::println));
    System.out.print(report);
    return report.passed() ? 0 : 1;
  }

  private Report run(Soak soak) throws IOException, InterruptedException {
    if (cluster.runningNodes().isEmpty()) {
      try (LocalCluster local = cluster.start()) {
        return soak.run(local, restart);
      }
    }
    if (restart) {
      throw new ParameterException(spec.commandLine(), "--restart needs --dir");
    }
    return soak.run(cluster.runningNodes());
  }

  private Plan plan() {
    double reads = Math.max(1, readsPerSecond * (duration.toMillis() / 1e3));
    return new Plan(
        seed,
        listings,
        updatesPerSecond,
        batchLines,
        readsPerSecond,
        (double) sampledSearches / reads,
        exports,
        exportTime,
        probesPerSecond);
  }
}
