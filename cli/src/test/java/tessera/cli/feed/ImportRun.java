package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine;
import tessera.client.Operation;
import tessera.client.Written;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** One import with no cluster, and what came of it. */
final class ImportRun {
  static final Written APPLIED = new Written(1, "", List.of(), List.of());

  private final Path directory;
  private final StringWriter said = new StringWriter();
  private final Progress progress = new Progress(new PrintWriter(said));
  final ImportReport report = new ImportReport(progress);
  final List<Operation> operations = new ArrayList<>();

  /** The JSON of the listings that exist, by id. */
  final Map<String, String> existing = new HashMap<>();

  Schema schema = Schema.listings();
  String fromLine = "0";
  long floor;
  Function<Operation, CompletableFuture<Written>> writer =
      operation -> {
        operations.add(operation);
        return completedFuture(APPLIED);
      };

  ImportRun(Path directory) {
    this.directory = directory;
  }

  void of(String name, String text, String... options) throws IOException {
    of(name, text.getBytes(UTF_8), options);
  }

  void of(String name, byte[] bytes, String... options) throws IOException {
    of(Files.write(directory.resolve(name), bytes), options);
  }

  void of(Path file, String... options) throws IOException {
    var dialect = new Dialect();
    var mode = new ImportMode();
    new CommandLine(dialect)
        .addMixin("mode", mode)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(options);
    FileFormat format = FileFormat.of(file).orElseThrow();
    ExistingListings existingListings =
        new ExistingListings() {
          @Override
          public void find(Collection<String> ids, boolean withVersions, Consumer<String> found) {
            ids.stream()
                .filter(existing::containsKey)
                .map(existing::get)
                .map(line -> withVersions ? line : line.replaceFirst(",\"tessera:versions.*", "}"))
                .forEach(found);
          }

          @Override
          public List<String> attributesIn(String field) {
            return existing.values().stream()
                .flatMap(line -> JsonValues.read(line).path(field).propertyNames().stream())
                .distinct()
                .toList();
          }
        };
    try (var importer = new Importer(file, format, dialect, mode, schema, progress)) {
      floor =
          importer.run(
              new ResumePoint.Converter().convert(fromLine), existingListings, writer, report);
    }
  }

  /** What was put. */
  List<JsonNode> listings() {
    return operations.stream().map(put -> Json.MAPPER.readTree(put.toString()).get("put")).toList();
  }

  String said() {
    return said.toString();
  }
}
