package tessera.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.cli.feed.Catalogue;
import tessera.cli.feed.Dialect;
import tessera.cli.feed.Format;
import tessera.cli.feed.Importer;
import tessera.cli.feed.Ledger;
import tessera.cli.feed.Mode;
import tessera.cli.feed.Progress;
import tessera.client.NodeClient;
import tessera.client.Operation;
import tessera.client.Writer;
import tessera.client.Written;

@Command(
    name = "import",
    sortOptions = false,
    description = "Put the listings of a CSV, TSV, JSON, NDJSON or XML file, which may be gzipped.")
final class ImportCommand implements Callable<Integer> {
  /** The ledger reports invalid rows, with their lines. */
  private static final Writer.Options WRITING =
      Writer.Options.DEFAULT.batchesInFlight(16).onInvalid((_, _) -> {});

  /** For the batches in flight when it is stopped. In an outage they would take a minute. */
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(5);

  @Parameters(paramLabel = "FILE", description = "Or - for standard input.")
  Path file;

  @Mixin Target target;
  @Mixin FormatOption format;
  @Mixin Mode mode;
  @Mixin Dialect dialect;

  @Option(names = "--dry-run", description = "Report the bad rows, and write nothing.")
  boolean dryRun;

  @Option(
      names = "--from-line",
      paramLabel = "N",
      description = "Skip the rows before this line, which an earlier run imported.")
  long fromLine;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    if (!Format.isStandardStream(file) && !Files.exists(file)) {
      throw new Failure(file + " does not exist");
    }
    Format layout = format.of(file);
    var progress = new Progress(spec.commandLine().getErr());
    var ledger = new Ledger(progress, fromLine);
    var work = new FutureTask<>(() -> importAll(layout, progress, ledger));
    Thread worker = Thread.ofPlatform().name("import").daemon().start(work);
    long floor;
    try {
      floor = work.get();
    } catch (InterruptedException stopped) {
      worker.interrupt();
      worker.join(STOP_PATIENCE);
      sayWhereToGoOn(ledger, progress);
      throw stopped;
    } catch (ExecutionException failed) {
      sayWhereToGoOn(ledger, progress);
      throw failed.getCause() instanceof Exception cause ? cause : failed;
    } finally {
      progress.clear();
    }
    spec.commandLine().getOut().println(summary(ledger, progress));
    if (floor > 0 && !dryRun) {
      raiseFloor(floor, ledger, progress);
    }
    return ledger.rejected() == 0 ? 0 : 1;
  }

  /** It comes after the last row, since a row below it could then not be imported. */
  private void raiseFloor(long floor, Ledger ledger, Progress progress) {
    String advice =
        "late updates can bring deleted listings back until you run `tessera set --version-floor %d`"
            .formatted(floor);
    try {
      if (target.ask(NodeClient::freshConfig).at("/limits/version_floor").asLong(0) >= floor) {
        return;
      }
      if (ledger.rejected() > 0) {
        progress.say(
            "The file's version floor is not set, so that the rejected rows can still be imported; "
                + advice
                + ".");
        return;
      }
      target.ask(client -> client.raiseVersionFloor(floor));
      progress.say("The version floor is now " + floor + ".");
    } catch (IOException | Failure failure) {
      throw new Failure(
          "the file's version floor could not be set: "
              + Failure.describe(failure)
              + "; "
              + advice);
    }
  }

  /** No interrupt ends a read of a pipe or a writer's last wait, so this has its own thread. */
  private long importAll(Format layout, Progress progress, Ledger ledger) throws IOException {
    try (var cluster = Connection.to(target);
        var importer = new Importer(file, layout, dialect, mode, cluster.schema(), progress);
        Writer writer = cluster.tessera().writer(WRITING)) {
      Catalogue catalogue = Catalogue.of(cluster.tessera());
      return importer.run(
          fromLine, catalogue, dryRun ? ImportCommand::pretend : writer::submit, ledger);
    }
  }

  private void sayWhereToGoOn(Ledger ledger, Progress progress) {
    long line = ledger.resumeLine();
    if (!dryRun && line > fromLine) {
      progress.say(
          "Stopped after %s. Run it again, with --from-line %d to skip what is done."
              .formatted(progress.tally(ledger.imported()), line));
    }
  }

  private static CompletableFuture<Written> pretend(Operation operation) {
    return CompletableFuture.completedFuture(new Written(0, "", List.of(), List.of()));
  }

  private String summary(Ledger ledger, Progress progress) {
    return (dryRun ? "Would import " : "Imported ")
        + progress.tally(ledger.imported())
        + count(ledger.repeats(), "replaced an earlier row with the same id")
        + count(
            ledger.stale(), "applied in part or not at all, as the cluster had a version as new")
        + count(ledger.rejected(), "rejected")
        + ".";
  }

  private static String count(long rows, String fate) {
    return rows == 0
        ? ""
        : String.format(Locale.ROOT, "; %,d row%s %s", rows, rows == 1 ? "" : "s", fate);
  }
}
