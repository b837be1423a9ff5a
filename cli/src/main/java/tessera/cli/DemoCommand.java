package tessera.cli;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.cli.demo.Shop;
import tessera.cli.local.LocalCluster;

@Command(
    name = "demo",
    sortOptions = false,
    description = "Run a cluster full of invented listings, until Ctrl-C.")
final class DemoCommand implements Callable<Integer> {
  private static final int REPLICAS = 3;
  private static final int REPLICAS_PER_PARTITION = 2;

  @Option(
      names = "--listings",
      paramLabel = "N",
      description = "How many to load. Default: ${DEFAULT-VALUE}.")
  int listings = 100_000;

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description = "Among how many groups of nodes to divide them. Default: ${DEFAULT-VALUE}.")
  int partitions = 1;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of its ports: 17 for one partition. Default: 7400, or the next free hundred.")
  @Nullable Integer basePort;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (listings < 1) {
      throw new CommandFailure("--listings must be at least 1");
    }
    PrintWriter out = spec.commandLine().getOut();
    Path directory = Files.createTempDirectory("tessera-demo-");
    String nodes =
        partitions == 1
            ? "a primary and three replicas"
            : "and three nodes each for the primary and %d partitions,".formatted(partitions);
    out.println("Starting three coordinators, " + nodes + " in " + directory);
    var options = new ClusterOptions();
    options.partitions = partitions;
    int replicas = partitions == 1 ? REPLICAS : REPLICAS_PER_PARTITION;
    try (var cluster = LocalCluster.openTemporary(directory, partitions, replicas, basePort)) {
      cluster.startCoordinators(
          options.newCluster(cluster.httpAddresses().size()).forAllGroups(),
          LocalCluster.DEFAULT_TIMEOUT);
      StatusReport.printCluster(cluster.startNodes(LocalCluster.DEFAULT_TIMEOUT), out);
      try (var shop = new Shop(cluster.httpAddresses(), listings, out)) {
        shop.run();
      }
    } catch (InterruptedException | InterruptedIOException signal) {
      out.println();
    } finally {
      PathUtils.deleteDirectory(directory);
    }
    out.println("Stopped the demo and removed its data.");
    return 0;
  }
}
