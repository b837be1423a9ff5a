package tessera.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.zookeeper.ClusterRecordStore;
import tessera.store.id.GroupId;

@Command(
    name = "init",
    sortOptions = false,
    description = "Create a cluster on running coordinators. Safe to repeat.")
final class InitCommand implements Callable<Integer> {
  @Mixin CoordinatorOptions coordinators;

  @Mixin ClusterOptions options;
  @Mixin FollowOption follow;

  @Option(
      names = "--cluster-id",
      paramLabel = "N",
      description =
          "Only after losing every coordinator's data: the id that the nodes log. Give the same --partitions too.")
  @Nullable Long clusterId;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the coordinators. Default: 30s.")
  Duration timeout = Duration.ofSeconds(30);

  @Mixin InsecureOption insecureOption;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    insecureOption.permit(coordinators.addresses);
    insecureOption.permit(follow.addresses);
    var keeper =
        new ClusterRecordStore(coordinators.addresses, coordinators.tls(insecureOption.secrets));
    if (!follow.addresses.isEmpty() && CoordinatorOptions.await(keeper::read, timeout).isEmpty()) {
      options.follow(follow.findSource(insecureOption.secrets));
    }
    ClusterRecord asked =
        clusterId == null ? options.newCluster(1) : options.inPlaceOfLost(clusterId);
    ClusterRecord actual = CoordinatorOptions.await(() -> keeper.createIfAbsent(asked), timeout);
    if (clusterId != null && clusterId != actual.clusterId()) {
      throw new CommandFailure(
          "the coordinators already hold cluster " + actual.clusterId() + "; nothing was changed");
    }
    options.requireAgreement(actual);
    follow.requireAgreement(actual);
    String news =
        clusterId == null
            ? "is ready for its nodes. It serves once " + neededNodes(actual.group())
            : "goes on if its primary is still at work, or once its whole group is back."
                + " Start every node that has data; 'tessera status' says what it waits for.";
    spec.commandLine()
        .getOut()
        .println(
            "Cluster "
                + actual.clusterId()
                + " "
                + (actual.equals(asked) ? news : "already exists; nothing was changed."));
    return 0;
  }

  private static String neededNodes(GroupId group) {
    return group.isPartitioned()
        ? "%d have started: two for each partition, and two for the primary's group."
            .formatted(2 * group.allGroups().size())
        : "two have started.";
  }
}
