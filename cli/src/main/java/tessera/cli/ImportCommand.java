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
import tessera.cli.feed.Dialect;
import tessera.cli.feed.ExistingListings;
import tessera.cli.feed.FileFormat;
import tessera.cli.feed.ImportMode;
import tessera.cli.feed.ImportReport;
import tessera.cli.feed.Importer;
import tessera.cli.feed.Progress;
import tessera.cli.feed.ResumePoint;
import tessera.client.Operation;
import tessera.client.Tessera;
import tessera.client.TesseraException;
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

  @Mixin TargetNode target;
  @Mixin FormatOption format;
  @Mixin ImportMode mode;
  @Mixin Dialect dialect;

  @Option(names = "--dry-run", description = "Report the bad rows, and write nothing.")
  boolean dryRun;

  @Option(
      names = "--from-line",
      paramLabel = "N",
      converter = ResumePoint.Converter.class,
      description = "Skip the rows that a stopped import has done. Give all that it printed.")
  ResumePoint fromLine = ResumePoint.START;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    if (!FileFormat.isStandardStream(file) && !Files.exists(file)) {
      throw new CommandFailure(file + " does not exist");
    }
    FileFormat layout = format.of(file);
    var progress = new Progress(spec.commandLine().getErr());
    var report = new ImportReport(progress);
    var work = new FutureTask<>(() -> importAll(layout, progress, report));
    Thread worker = Thread.ofPlatform().name("import").daemon().start(work);
    try {
      return work.get();
    } catch (InterruptedException stopped) {
      worker.interrupt();
      worker.join(STOP_PATIENCE);
      sayWhereToGoOn(report, progress);
      throw stopped;
    } catch (ExecutionException failed) {
      sayWhereToGoOn(report, progress);
      throw failed.getCause() instanceof Exception cause ? cause : failed;
    } finally {
      progress.clear();
    }
  }

  /**
   * Returns the exit status. No interrupt ends a read of a pipe or a writer's last wait, so this
   * has its own thread.
   */
  private int importAll(FileFormat layout, Progress progress, ImportReport report)
      throws IOException {
    try (var cluster = ClusterConnection.to(target)) {
      Tessera tessera = cluster.tessera();
      long floor;
      try (var importer = new Importer(file, layout, dialect, mode, cluster.schema(), progress);
          Writer writer = tessera.writer(WRITING)) {
        floor =
            importer.run(
                fromLine,
                ExistingListings.of(tessera),
                dryRun ? ImportCommand::pretend : writer::submit,
                report);
      }
      progress.clear();
      spec.commandLine().getOut().println(summary(report, progress));
      long earlier = report.firstRejectedEarlier();
      if (earlier > 0) {
        progress.say(
            "Some of the skipped rows had been rejected, the first on line " + earlier + ".");
      }
      boolean isWhole = report.rejected() == 0 && earlier == 0;
      if (floor > 0 && !dryRun) {
        raiseFloor(tessera, floor, isWhole, progress);
      }
      return isWhole ? 0 : 1;
    }
  }

  /** It comes after the last row, since a row below it could then not be imported. */
  private static void raiseFloor(Tessera tessera, long floor, boolean isWhole, Progress progress) {
    String advice =
        "late updates can bring deleted listings back until you run `tessera set --version-floor %d --force`"
            .formatted(floor);
    try {
      if (tessera.config().at("/limits/version_floor").asLong(0) >= floor) {
        return;
      }
      if (!isWhole) {
        progress.say(
            "The file's version floor is not set, so that the rejected rows can still be imported; "
                + advice
                + ".");
        return;
      }
      tessera.raiseVersionFloor(floor);
      progress.say("The version floor is now " + floor + ".");
    } catch (TesseraException failure) {
      throw new CommandFailure(
          "the file's version floor could not be set: "
              + CommandFailure.describe(failure)
              + "; "
              + advice);
    }
  }

  private void sayWhereToGoOn(ImportReport report, Progress progress) {
    report
        .resumePoint()
        .filter(_ -> !dryRun)
        .ifPresent(
            point ->
                progress.say(
                    "Stopped after %s. Run it again, with --from-line %s to skip what is done."
                        .formatted(progress.tally(report.imported()), point)));
  }

  private static CompletableFuture<Written> pretend(Operation operation) {
    return CompletableFuture.completedFuture(new Written(0, "", List.of(), List.of()));
  }

  private String summary(ImportReport report, Progress progress) {
    return (dryRun ? "Would import " : "Imported ")
        + progress.tally(report.imported())
        + count(report.repeats(), "replaced an earlier row with the same id")
        + count(
            report.stale(), "applied in part or not at all, as the cluster had a version as new")
        + count(report.rejected(), "rejected")
        + ".";
  }

  private static String count(long rows, String fate) {
    return rows == 0
        ? ""
        : String.format(Locale.ROOT, "; %,d row%s %s", rows, rows == 1 ? "" : "s", fate);
  }
}
