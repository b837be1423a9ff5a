package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.cli.backup.BackupDescription;
import tessera.cli.backup.BackupRepository;
import tessera.cli.backup.PartitionCheck;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.recovery.BackupRestore;
import tessera.store.env.FileDisk;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Token;

/** Which backup a new cluster starts from. */
final class RestoreOptions {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description =
          "Start from a backup in this directory or s3:// URL, with its schema and limits.")
  BackupRepository from;

  @Option(
      names = "--snapshot",
      paramLabel = "N",
      description = "Which backup. Default: the newest.")
  @Nullable Long snapshot;

  @Option(
      names = "--of-cluster",
      paramLabel = "ID",
      description =
          "Whose backup, if DIR has several clusters'. Default: the last to be backed up.")
  @Nullable Long ofCluster;

  @Option(
      names = "--clone",
      description = "Make an unrelated cluster, as for staging. It refuses the first's tokens.")
  boolean clone;

  private @Nullable BackupDescription chosen;

  /** The same every time, though the directory may get a newer one. */
  BackupDescription backup() throws IOException {
    if (chosen == null) {
      chosen = from.find(snapshot, ofCluster);
    }
    return chosen;
  }

  BackupRestore.Plan plan(long clusterId, GroupId group, int nodesPerDisk) throws IOException {
    OptionalLong parent = clone ? OptionalLong.empty() : OptionalLong.of(backup().clusterId());
    Epoch lastEpoch = Token.parse(backup().token()).epoch();
    return new BackupRestore.Plan(
        backup().image(), parent, clusterId, group, nodesPerDisk, lastEpoch, backup().bestEffort());
  }

  /** Fills an empty directory for a group's first node, and gives that group's first record. */
  ClusterRecord restore(BackupRestore.Plan plan, String nodeName, Path data, PrintWriter out)
      throws IOException, InterruptedException {
    Optional<String> objection = PartitionCheck.objection(from, backup());
    if (objection.isPresent()) {
      throw new CommandFailure("the backup " + objection.get() + "; give another --snapshot");
    }
    FileDisk.createDurably(data.toAbsolutePath());
    if (!entriesOf(data).isEmpty()) {
      throw new CommandFailure(data + " is not empty; a backup is restored only into a new node");
    }
    String forWhom = plan.group().isPartitioned() ? ", for " + plan.group() : "";
    out.println("Restoring " + BackupCommand.describe(backup()) + forWhom);
    try {
      from.copyTo(data, backup(), plan.files());
      return BackupRestore.install(data, plan, nodeName);
    } catch (IOException | InterruptedException | RuntimeException e) {
      for (Path made : entriesOf(data)) {
        PathUtils.delete(made);
      }
      throw e;
    }
  }

  /** The top of a new file system has a {@code lost+found}, which is not the node's. */
  private static List<Path> entriesOf(Path data) throws IOException {
    try (Stream<Path> entries = Files.list(data)) {
      return entries.filter(entry -> !entry.endsWith("lost+found")).toList();
    }
  }
}
