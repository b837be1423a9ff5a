package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.recovery.BackupRestore;
import tessera.cluster.zookeeper.ClusterRecordStore;
import tessera.store.id.GroupId;

@Command(
    name = "restore",
    sortOptions = false,
    description = "Create a cluster from a backup, in place of 'init'. Run it on its first node.")
final class RestoreCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Mixin RestoreOptions options;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The name that the first node will be started with.")
  String name;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "That node's directory, which must be empty.")
  Path data;

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description = "How many the new cluster has. Default: as the backup.")
  @Nullable Integer partitions;

  @Option(
      names = "--partition",
      paramLabel = "N",
      description = "With several: afterwards, restore the first node of each, from 0.")
  @Nullable Integer partition;

  @Mixin CoordinatorOptions coordinators;
  @Mixin InsecureOption insecureOption;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeCommand.requireName(name);
    insecureOption.permit(coordinators.addresses);
    var keeper =
        new ClusterRecordStore(coordinators.addresses, coordinators.tls(insecureOption.secrets));

    Optional<ClusterRecord> existing =
        CoordinatorOptions.await(keeper::read, PATIENCE).map(Versioned::record);
    if (partition != null) {
      addPartition(
          keeper,
          existing.orElseThrow(
              () ->
                  new CommandFailure(
                      "the coordinators hold no cluster; first restore without --partition")),
          partition);
    } else if (existing.isPresent()) {
      throw new CommandFailure("the coordinators already hold a cluster; a restore needs new ones");
    } else {
      createCluster(keeper);
    }
    return 0;
  }

  private void createCluster(ClusterRecordStore keeper) throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    GroupId group =
        GroupId.primaryOf(partitions != null ? partitions : options.backup().partitions());
    BackupRestore.Plan plan =
        options.plan(ClusterRecord.newId(new SecureRandom()), group, /* nodesPerDisk= */ 1);
    ClusterRecord first = options.restore(plan, name, data, out);
    List<ClusterRecord> records =
        first.forAllGroups().stream()
            .map(
                each ->
                    each.equals(first)
                        ? first
                        : each.with(plan.unrestored(each.group().partition())))
            .toList();
    if (!CoordinatorOptions.await(() -> keeper.createIfAbsent(records), PATIENCE).equals(first)) {
      throw new CommandFailure("another cluster was created on these coordinators meanwhile");
    }
    out.printf("This is cluster %d, so applications must connect anew.%n", first.clusterId());
    if (group.isPartitioned()) {
      out.printf(
          "Now restore one node for each --partition from 0 to %d, with --snapshot %d. Then start those and %s, and the other nodes on empty directories.%n",
          group.partitions() - 1, options.backup().snapshot(), name);
    } else {
      out.printf("Now start %s on %s, and the other nodes on empty directories.%n", name, data);
    }
  }

  private void addPartition(ClusterRecordStore keeper, ClusterRecord cluster, int number)
      throws IOException, InterruptedException {
    int count = cluster.group().partitions();
    if (count == 1
        || number < 0
        || number >= count
        || (partitions != null && partitions != count)) {
      throw new CommandFailure(
          "the cluster was made with --partitions %d, so that is not one of its partitions to restore"
              .formatted(count));
    }
    GroupId group = cluster.group().withPartition(number);
    BackupRestore.Plan plan =
        options.plan(cluster.clusterId(), group, cluster.config().limits().nodesPerDisk());
    Versioned waiting =
        CoordinatorOptions.await(() -> keeper.readGroup(cluster.clusterId(), group), PATIENCE)
            .filter(found -> found.record().roster().equals(plan.unrestored(number)))
            .orElseThrow(
                () ->
                    new CommandFailure(
                        group
                            + " is not waiting for this backup; it has been restored, or needs the --snapshot and --clone that the cluster was restored with"));
    requireUnusedName(keeper, cluster);
    PrintWriter out = spec.commandLine().getOut();
    ClusterRecord restored = options.restore(plan, name, data, out);
    if (CoordinatorOptions.await(() -> keeper.compareAndSet(waiting, restored), PATIENCE)
        .isEmpty()) {
      throw new CommandFailure(
          "another node was restored for %s meanwhile; empty %s".formatted(group, data));
    }
    out.printf("Start %s on %s.%n", name, data);
  }

  private void requireUnusedName(ClusterRecordStore keeper, ClusterRecord cluster)
      throws IOException, InterruptedException {
    for (GroupId group : cluster.group().allGroups()) {
      if (CoordinatorOptions.await(() -> keeper.readGroup(cluster.clusterId(), group), PATIENCE)
          .stream()
          .flatMap(found -> found.record().roster().members().stream())
          .anyMatch(member -> member.name().equals(name))) {
        throw new CommandFailure(
            "%s is already a node of %s; give another --name".formatted(name, group));
      }
    }
  }
}
