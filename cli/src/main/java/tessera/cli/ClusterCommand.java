package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.cli.local.LocalCluster;
import tessera.cluster.group.ClusterRecord;

@Command(
    name = "cluster",
    description = "Run a whole cluster on this machine.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class})
final class ClusterCommand {
  @Command(
      name = "up",
      sortOptions = false,
      description =
          "Start a cluster on loopback, or start again what DIR holds. Returns once all nodes serve.")
  static final class Up implements Callable<Integer> {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Where it keeps data, logs and cluster.json.")
    Path directory;

    @Option(
        names = "--replicas",
        paramLabel = "N",
        description =
            "Nodes besides the primary, or each partition's builder: at least 1, and 2 to survive losing one. Default: 2.")
    @Nullable Integer replicas;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description =
            "The first of its ports: two for each node, and nine more. Default: a free range.")
    @Nullable Integer basePort;

    @Option(
        names = "--secrets",
        paramLabel = "FILE",
        description = "From 'secrets create': use TLS and require API keys. DIR remembers it.")
    @Nullable Path secrets;

    @Mixin ClusterOptions options;
    @Mixin FollowOption follow;

    @ArgGroup(exclusive = false)
    @Nullable RestoreOptions backup;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "How long to wait for the nodes. Default: 3m.")
    Duration timeout = LocalCluster.DEFAULT_TIMEOUT;

    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (backup != null && !follow.addresses.isEmpty()) {
        throw new CommandFailure("a follower copies its source, and takes no backup");
      }
      if (!LocalCluster.exists(directory)) {
        options.follow(follow.findSource(secrets));
      }
      Integer partitions = options.partitions;
      if (partitions == null && backup != null) {
        partitions = backup.backup().partitions();
      }
      try (var cluster = LocalCluster.open(directory, partitions, replicas, basePort)) {
        if (secrets != null) {
          cluster.secureWith(secrets);
        }
        ClusterRecord first = options.newCluster(cluster.httpAddresses().size());
        PrintWriter out = spec.commandLine().getOut();

        List<ClusterRecord> records = first.forAllGroups();
        if (backup != null) {
          records = new ArrayList<>();
          for (LocalCluster.FirstNode node : cluster.firstNodes()) {
            var plan = backup.plan(first.clusterId(), node.group(), cluster.httpAddresses().size());
            records.add(backup.restore(plan, node.name(), node.data(), out));
            options.requireAgreement(records.getLast());
          }
        }
        ClusterRecord actual = cluster.startCoordinators(records, timeout);
        options.requireAgreement(actual);
        follow.requireAgreement(actual);
        StatusReport.printCluster(cluster.startNodes(timeout), out);
        cluster.leaveRunning();
        out.println("Stop it with: tessera cluster down --dir " + directory);
        return 0;
      }
    }
  }

  @Command(name = "down", description = "Stop the cluster in DIR, keeping its data.")
  static final class Down implements Callable<Integer> {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "As given to 'cluster up'.")
    Path directory;

    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      int stopped = LocalCluster.stop(directory);
      spec.commandLine()
          .getOut()
          .println(stopped == 0 ? "Nothing was running." : "Stopped " + stopped + " processes.");
      return 0;
    }
  }
}
