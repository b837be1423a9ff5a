package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.zookeeper.ClusterRecordStore;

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

  @Mixin CoordinatorOptions coordinators;
  @Mixin InsecureOption insecureOption;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeCommand.requireName(name);
    insecureOption.permit(coordinators.addresses);
    var keeper =
        new ClusterRecordStore(coordinators.addresses, coordinators.tls(insecureOption.secrets));
    if (CoordinatorOptions.await(keeper::read, PATIENCE).isPresent()) {
      throw new CommandFailure("the coordinators already hold a cluster; a restore needs new ones");
    }
    PrintWriter out = spec.commandLine().getOut();
    ClusterRecord first = options.restore(name, data, /* nodesPerDisk= */ 1, out);
    if (!CoordinatorOptions.await(() -> keeper.createIfAbsent(first), PATIENCE).equals(first)) {
      throw new CommandFailure("another cluster was created on these coordinators meanwhile");
    }
    out.printf("This is cluster %d, so applications must connect anew.%n", first.clusterId());
    out.printf("Now start %s on %s, and the other nodes on empty directories.%n", name, data);
    return 0;
  }
}
