package tessera.cli;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.cli.feed.FileFormat;

/** The format of a file that is imported or exported. */
final class FormatOption {
  @Option(
      names = "--format",
      paramLabel = "csv|tsv|json|ndjson|xml",
      description = "Default: as the file's name ends, or ndjson for -.")
  @Nullable FileFormat given;

  FileFormat of(Path file) {
    return Optional.ofNullable(given)
        .or(
            () ->
                FileFormat.isStandardStream(file)
                    ? Optional.of(FileFormat.NDJSON)
                    : FileFormat.of(file))
        .orElseThrow(
            () ->
                new CommandFailure(
                    file
                        + " does not end in .csv, .tsv, .json, .ndjson or .xml: give --format if it is"
                        + " one of those (a spreadsheet must be saved as CSV)"));
  }
}
