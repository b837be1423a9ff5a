package tessera.cli;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.cli.feed.ExportLayout;
import tessera.cli.feed.ExportOutput;
import tessera.cli.feed.Exporter;
import tessera.cli.feed.FileFormat;
import tessera.cli.feed.JsonLines;
import tessera.cli.feed.MetadataMembers;
import tessera.cli.feed.Progress;
import tessera.client.Listing;
import tessera.client.Page;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.index.schema.Field;
import tools.jackson.databind.JsonNode;

@Command(
    name = "export",
    sortOptions = false,
    description = "Write one snapshot's listings to an NDJSON, JSON, CSV or TSV file.")
final class ExportCommand implements Callable<Integer> {
  private static final int MAX_PARTS = 32;
  private static final int MAX_DEFAULT_PARTS = 16;
  private static final int COLUMN_SAMPLE = 200;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "Gzipped if it ends in .gz. Default: -, for standard output.")
  Path file = Path.of("-");

  @Mixin TargetNode target;
  @Mixin FormatOption format;

  @Option(
      names = {"-q", "--query"},
      paramLabel = "WORDS",
      description = "Only the listings with these words.")
  String words = "";

  @Mixin QueryOptions selection;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "How many to read at once. 1 keeps rank order. Default: one for each replica.")
  @Nullable Integer parts;

  @Option(
      names = "--no-versions",
      description =
          "Leave out versions and remembered deletes, for a file that is not to be imported.")
  boolean noVersions;

  @Option(
      names = "--misfits",
      paramLabel = "FIELD",
      description = "Only the values that do not fit this field, for import --patch to convert.")
  @Nullable String misfits;

  @Option(
      names = "--since",
      paramLabel = "TOKEN",
      description = "Only the changes after an earlier export, as NDJSON puts and deletes.")
  @Nullable String since;

  @Option(
      names = "--save-token",
      paramLabel = "FILE",
      description = "Once the export is whole, write the token for the next --since here.")
  @Nullable Path tokenFile;

  @Spec CommandSpec spec;

  /** The output is opened first, so that any failure spoils a pipe. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var output = new ExportOutput(file)) {
      export(output);
    }
    return 0;
  }

  /** Whoever reads its pipe must not take a mistyped command for an empty catalogue. */
  void onMisuse() {
    if (ExportOutput.isStandardOutput(file)
        && Stream.ofNullable(System.console()).noneMatch(Console::isTerminal)) {
      spec.commandLine().getOut().append(ExportOutput.SPOILER).flush();
    }
  }

  private void export(ExportOutput output) throws IOException, InterruptedException {
    if (misfits != null) {
      selection.fields.add(misfits);
      if (selection.fields.stream().distinct().count() > 1) {
        throw new CommandFailure(
            "--misfits gives only its own field, so it cannot go with --fields");
      }
    }
    if (parts != null && (parts < 1 || parts > MAX_PARTS)) {
      throw new CommandFailure("--parts must be from 1 to " + MAX_PARTS);
    }
    FileFormat layout = format.of(file);
    if (since != null && layout != FileFormat.NDJSON) {
      throw new CommandFailure("--since writes only NDJSON");
    }
    var progress = new Progress(spec.commandLine().getErr());
    try (var cluster = ClusterConnection.to(target)) {
      Tessera tessera = cluster.tessera();
      // With the token, a restore that gave up its writes shows as write_lost.
      Query probe = Query.all().limit(0).countUpTo(0).with("token", since);
      Page chosen = tessera.search(selection.onTerms(probe));
      long snapshot = chosen.snapshot();
      Query query =
          selection.query(words, cluster.schema()).at(snapshot).with("token", chosen.token());
      List<String> columns =
          new ArrayList<>(layout.isTable() ? columns(cluster, query) : List.of());
      long floor = 0;
      if (since != null) {
        query = query.since(since);
      } else if (!noVersions && selection.fields.isEmpty()) {
        JsonNode config = tessera.config(chosen);
        if (hasVersions(config, progress)) {
          columns.addAll(MetadataMembers.COLUMNS);
          query = withVersions(query, progress);
          floor = isOfEveryListing() ? config.at("/limits/version_floor").asLong(0) : 0;
        }
      }
      if (misfits != null) {
        columns.add(MetadataMembers.WAS);
        query = query.misfitsOf(misfits);
      }
      int count =
          parts != null ? parts : Math.clamp(tessera.replicas().size(), 1, MAX_DEFAULT_PARTS);
      var lines = new JsonLines(cluster.schema(), misfits);
      var exporter =
          new Exporter(
              tessera,
              since != null
                  ? ExportLayout.ofChanges(lines)
                  : ExportLayout.of(layout, lines, columns),
              progress);
      long listings = exporter.run(query, floor, count, output);
      if (tokenFile != null) {
        Files.writeString(tokenFile, exporter.token() + "\n");
      }
      String deletes = since == null ? "; remembered deletes: " : "; deletes: ";
      progress.say(
          "Exported %s from snapshot %d%s."
              .formatted(
                  progress.tally(listings),
                  snapshot,
                  exporter.deletes() == 0 ? "" : deletes + exporter.deletes()));
    } finally {
      progress.clear();
    }
  }

  private static boolean hasVersions(JsonNode config, Progress progress) {
    if (!config.has("has_versions")) {
      progress.say("note: the node's release cannot export versions, so the file has none");
    }
    return config.path("has_versions").asBoolean(false);
  }

  private boolean isOfEveryListing() {
    return words.isBlank() && selection.filters.isEmpty() && selection.exclusions.isEmpty();
  }

  /** A deleted listing has no fields to match, and a selection must not give away others' ids. */
  private Query withVersions(Query query, Progress progress) {
    if (isOfEveryListing()) {
      return query.withVersions().withDeleted();
    }
    progress.say(
        "note: only an export of every listing holds the remembered deletes and the version floor");
    return query.withVersions();
  }

  /** A table's header comes first, so its fields outside the schema are those of the first hits. */
  private List<String> columns(ClusterConnection cluster, Query query) {
    if (!selection.fields.isEmpty()) {
      return Stream.concat(Stream.of("id"), selection.fields.stream())
          .map(MetadataMembers::escape)
          .distinct()
          .toList();
    }
    try (Stream<Listing> all = cluster.tessera().export(query).stream()) {
      Stream<String> stored =
          all.limit(COLUMN_SAMPLE).flatMap(listing -> listing.json().propertyNames().stream());
      return Stream.concat(cluster.schema().fields().stream().map(Field::name), stored)
          .map(MetadataMembers::escape)
          .distinct()
          .toList();
    }
  }
}
