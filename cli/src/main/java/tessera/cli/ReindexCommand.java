package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "reindex",
    sortOptions = false,
    description = {
      "Index every listing again while the cluster serves, to change fields or the analysis.",
      "The change comes into force at one snapshot. 'tessera schema show' says how far it is, and 'tessera schema cancel' gives it up."
    })
final class ReindexCommand implements Callable<Integer> {
  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description =
          "A schema file with the fields that change. Those that it lacks stay as they are.")
  @Nullable Path schemaFile;

  @Option(
      names = "--analysis",
      paramLabel = "N",
      description = "The version of the rules for text. Default: the file's, or else the newest.")
  @Nullable Integer analysis;

  @Option(names = "--no-wait", description = "Return at once.")
  boolean noWait;

  @Mixin TargetNode target;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode request = request();
    PrintWriter out = spec.commandLine().getOut();
    try (var cluster = ClusterConnection.to(target)) {
      target.ask(client -> client.reindex(request.toString()));
      if (noWait) {
        out.println("The re-index has begun; 'tessera schema show' says how far it is.");
      } else {
        long since = SchemaChange.await(target, schema -> has(schema, request), out);
        out.println("The schema holds from snapshot " + since + " on.");
      }
      Schema after = changed(cluster.schema(), request);
      for (Field field : after.fields()) {
        if (cluster.schema().field(field.name()).filter(field::takesValuesAs).isEmpty()) {
          MisfitReport.report(
              cluster.tessera(),
              after,
              field.name(),
              noWait && cluster.schema().field(field.name()).isEmpty(),
              out);
        }
      }
    }
    return 0;
  }

  ObjectNode request() throws IOException {
    ObjectNode request = Json.MAPPER.createObjectNode();
    if (schemaFile != null) {
      try {
        request = Json.read(Files.readAllBytes(schemaFile)).asObject();
      } catch (IOException | Refusal | JacksonException e) {
        throw new IOException("cannot use the schema " + schemaFile, e);
      }
    }
    // Left out, it would be the newest of the primary's release, which may be another.
    request.putIfAbsent("analysis", request.numberNode(Analysis.VERSION));
    return analysis == null ? request : request.put("analysis", analysis);
  }

  private static boolean has(JsonNode file, JsonNode request) {
    Schema schema = Schema.parse(file.toString());
    return changed(schema, request).equals(schema);
  }

  private static Schema changed(Schema schema, JsonNode request) {
    return schema.changedBy(request.toString());
  }
}
