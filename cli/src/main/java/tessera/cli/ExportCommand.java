package tessera.cli;

import java.io.IOException;
import java.nio.file.Path;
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
import tessera.cli.feed.Exporter;
import tessera.cli.feed.Format;
import tessera.cli.feed.Progress;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.index.schema.Field;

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

  @Mixin Target target;
  @Mixin FormatOption format;

  @Option(
      names = {"-q", "--query"},
      paramLabel = "WORDS",
      description = "Only the listings with these words.")
  String words = "";

  @Mixin Selection selection;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "How many to read at once. 1 keeps rank order. Default: one for each replica.")
  @Nullable Integer parts;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (parts != null && (parts < 1 || parts > MAX_PARTS)) {
      throw new Failure("--parts must be from 1 to " + MAX_PARTS);
    }
    Format layout = format.of(file);
    var progress = new Progress(spec.commandLine().getErr());
    try (var cluster = Connection.to(target)) {
      Tessera tessera = cluster.tessera();
      long snapshot =
          tessera.search(selection.onTerms(Query.all().limit(0).countUpTo(0))).snapshot();
      Query query = selection.query(words, cluster.schema()).at(snapshot);
      List<String> columns = layout.isTable() ? columns(cluster, query) : List.of();
      int count =
          parts != null ? parts : Math.clamp(tessera.replicas().size(), 1, MAX_DEFAULT_PARTS);
      long listings = new Exporter(tessera, layout, columns, progress).run(query, count, file);
      progress.say("Exported " + progress.tally(listings) + " from snapshot " + snapshot + ".");
    } finally {
      progress.clear();
    }
    return 0;
  }

  /** A table's header comes first, so its fields outside the schema are those of the first hits. */
  private List<String> columns(Connection cluster, Query query) {
    if (!selection.fields.isEmpty()) {
      return Stream.concat(Stream.of("id"), selection.fields.stream()).distinct().toList();
    }
    Stream<String> stored =
        cluster.tessera().search(query.limit(COLUMN_SAMPLE)).hits().stream()
            .flatMap(hit -> hit.json().propertyNames().stream());
    return Stream.concat(cluster.schema().fields().stream().map(Field::name), stored)
        .distinct()
        .toList();
  }
}
