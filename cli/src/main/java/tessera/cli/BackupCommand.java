package tessera.cli;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.cli.backup.BackupCheck;
import tessera.cli.backup.BackupDescription;
import tessera.cli.backup.BackupDownload;
import tessera.cli.backup.BackupRepository;
import tessera.cli.backup.LogSurvey;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.cluster.net.Address;

@Command(
    name = "backup",
    description = "Keep snapshots outside the cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {BackupCommand.Take.class, BackupCommand.Verify.class})
final class BackupCommand {
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int UNAVAILABLE = 503;
  private static final int MAX_REPEATS = 40;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** Outlasts a key's rate, which counts the requests of a second. */
  static TargetNode.Request repeatedIfShed(TargetNode.Request request) {
    return client -> {
      Reply reply = request.send(client);
      for (int i = 0; i < MAX_REPEATS && reply.status() == TOO_MANY_REQUESTS; i++) {
        try {
          Thread.sleep(PAUSE);
        } catch (InterruptedException signal) {
          throw new InterruptedIOException();
        }
        reply = request.send(client);
      }
      return reply;
    };
  }

  static String describe(BackupDescription backup) {
    String torn =
        backup.firstTornSeq() == 0
            ? ""
            : ", and some partition lacks those from seq " + backup.firstTornSeq();
    String kind =
        backup.bestEffort() ? " (best effort: it may lack acknowledged writes" + torn + ")" : "";
    return "snapshot %d of %s%s, %,d listings in %s"
        .formatted(
            backup.snapshot(),
            backup.taken(),
            kind,
            backup.listings(),
            Units.roughly(backup.bytes()));
  }

  @Command(
      name = "take",
      sortOptions = false,
      description = "Copy the newest snapshot, less the files that DIR already has.")
  static final class Take implements Callable<Integer> {
    @Mixin TargetNode target;

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Where this cluster's backups are kept: a directory, or s3://BUCKET/PREFIX.")
    BackupRepository repository;

    @Option(
        names = "--keep",
        paramLabel = "N",
        description = "Afterwards remove all but the newest N. Default: keep all.")
    int keep = Integer.MAX_VALUE;

    // Backs up a cluster that waits. Off, since such a backup may lack acknowledged writes. Turn it
    // on before a recovery. See journal/bugs/stopped-cluster-gives-no-backup.md.
    @Option(
        names = "--best-effort",
        description = "If the cluster waits: copy all that its running nodes have, to a new DIR.")
    boolean bestEffort;

    @Option(
        names = "--nodes",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "With --best-effort while the coordinators are down: every node that runs.")
    List<Address> nodes = List.of();

    // Leaves the node's link and disk to shoppers; the gain was not measured. Off, since the node
    // keeps
    // the backup's files for as long as the copy takes. Turn it on for a first backup from a busy
    // node. See journal/backup.md.
    @Option(
        names = "--max-rate",
        paramLabel = "SIZE",
        description = "The most to copy in a second, such as 100MiB. Default: no limit.")
    Units.@Nullable Size maxRate;

    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      if (keep < 1) {
        throw new CommandFailure("--keep must be at least 1");
      }
      if (bestEffort) {
        target.address = withBestLogs();
      } else if (!nodes.isEmpty()) {
        throw new CommandFailure("--nodes needs --best-effort");
      }
      try (NodeClient client = target.connect()) {
        BackupDownload.Node node = (path, json) -> post(client, path, json);
        long bytesPerSecond = maxRate == null ? Long.MAX_VALUE : maxRate.bytes();
        try (var download = new BackupDownload(repository, node, bytesPerSecond)) {
          BackupDescription backup = download.take(bestEffort);
          download.keepNewest(backup, keep);
          spec.commandLine()
              .getOut()
              .printf(
                  "Backed up %s, of which %s had to be copied.%n",
                  describe(backup), Units.roughly(download.fetchedBytes()));
          for (BackupRepository.Entry entry : repository.contents().readable()) {
            if (keep != Integer.MAX_VALUE && !download.supersedes(backup, entry.backup())) {
              spec.commandLine()
                  .getOut()
                  .printf(
                      "note: %s has writes that this cluster has given up or did not inherit, so it is kept until it is deleted.%n",
                      entry.name());
            }
          }
          download.requireOthersSound(backup);
        }
      }
      return 0;
    }

    private Address withBestLogs() throws IOException {
      Map<Address, LogSurvey> surveys = new LinkedHashMap<>();
      for (Address node :
          Stream.concat(Stream.of(target.address), nodes.stream()).distinct().toList()) {
        target.address = node;
        if (!nodes.isEmpty() && target.hasNoState()) {
          spec.commandLine().getOut().printf("note: %s has no state, and is passed over.%n", node);
          continue;
        }
        try (NodeClient client = target.connect()) {
          surveys.put(node, LogSurvey.by((path, json) -> post(client, path, json)));
        }
      }
      if (surveys.isEmpty()) {
        throw new CommandFailure("every named node is empty; start one that has data");
      }
      return LogSurvey.bestOf(surveys, /* areAllThatRun= */ !nodes.isEmpty());
    }

    private Reply post(NodeClient client, String path, String json) throws IOException {
      return target.require(
          client,
          _ -> {
            Reply reply = repeatedIfShed(_ -> client.send("POST", path, json)).send(client);
            if (!bestEffort && path.equals("/v1/backup") && reply.status() == UNAVAILABLE) {
              throw new CommandFailure(
                  target.describe(reply)
                      + ". If the cluster waits, --best-effort backs up what its running nodes have");
            }
            return reply;
          });
    }
  }

  @Command(name = "verify", description = "List the backups in DIR, and check all their files.")
  static final class Verify implements Callable<Integer> {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "As given to 'backup take'.")
    BackupRepository repository;

    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      PrintWriter out = spec.commandLine().getOut();
      BackupCheck.Report report = BackupCheck.of(repository, List.of());
      if (report.damaged().isEmpty() && report.verdicts().isEmpty()) {
        throw new CommandFailure(repository + " holds no backup");
      }
      boolean shared =
          report.verdicts().stream()
                  .map(each -> each.entry().backup().clusterId())
                  .distinct()
                  .count()
              > 1;
      for (BackupCheck.Verdict verdict : report.verdicts()) {
        BackupDescription backup = verdict.entry().backup();
        out.println(
            (shared ? "cluster " + backup.clusterId() + ", " : "")
                + describe(backup)
                + ": "
                + verdict.objection().orElse("sound"));
      }
      report.damaged().forEach((name, why) -> out.println(name + ": " + why));
      if (!report.damaged().isEmpty() || !report.unsound().isEmpty()) {
        throw new CommandFailure("not every backup in " + repository + " can be restored");
      }
      return 0;
    }
  }
}
