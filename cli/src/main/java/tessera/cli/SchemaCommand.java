package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "schema",
    description = "Show the schema of a running cluster, or add a field to it.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {SchemaCommand.Show.class, SchemaCommand.Add.class, SchemaCommand.Cancel.class})
final class SchemaCommand {
  private SchemaCommand() {}

  @Command(name = "show", description = "Print the schema in force, as a schema file.")
  static final class Show implements Callable<Integer> {
    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      JsonNode config = target.ask(NodeClient::config);
      spec.commandLine().getOut().println(asFile(config.path("schema")));
      if (SchemaChange.isUnderWay(config)) {
        spec.commandLine().getErr().println(SchemaChange.progress(config));
      }
      return 0;
    }

    /** An answer leaves out the oldest analysis, and a file that does so asks for the newest. */
    static String asFile(JsonNode schema) {
      ObjectNode file = schema.deepCopy().asObject();
      file.putIfAbsent("analysis", file.numberNode(Analysis.OLDEST_VERSION));
      return file.toPrettyString();
    }
  }

  @Command(
      name = "add",
      sortOptions = false,
      description = {
        "Add a field, and wait until every listing is indexed for it.",
        "A value that a listing already has, and that does not fit the type, stays stored and is not indexed. These are counted."
      })
  static final class Add implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The member of a listing that is to be indexed.")
    String name;

    @Option(
        names = "--type",
        required = true,
        paramLabel = "TYPE",
        description =
            "text, keyword, decimal, integer, time, number, boolean, point, attributes or vector.")
    String type;

    @Option(names = "--places", paramLabel = "N", description = "The decimal places of a decimal.")
    @Nullable Integer places;

    @Option(names = "--dimensions", paramLabel = "N", description = "The length of a vector.")
    @Nullable Integer dimensions;

    @Option(
        names = "--language",
        paramLabel = "CODE",
        description = "The language of a text, such as de.")
    @Nullable String language;

    @Option(
        names = "--searched",
        description = "Have q look in a keyword. It always does in a text.")
    boolean searched;

    @Option(names = "--headline", description = "Put listings first that match in it.")
    boolean headline;

    @Option(
        names = "--no-wait",
        description = "Return at once. Fields that are added meanwhile come together.")
    boolean noWait;

    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
      target.ask(client -> client.addFields(request().toString()));
      PrintWriter out = spec.commandLine().getOut();
      if (noWait) {
        out.println(name + " is being added; 'tessera schema show' says how far that is.");
      } else {
        long since = SchemaChange.await(target, schema -> schema.path("fields").has(name), out);
        out.println(name + " can be queried from snapshot " + since + " on.");
      }
      try (var cluster = ClusterConnection.to(target)) {
        Schema wider = cluster.schema().with(request().path("fields").toString());
        MisfitReport.report(
            cluster.tessera(), wider, name, cluster.schema().field(name).isEmpty(), out);
      }
      return 0;
    }

    private ObjectNode request() {
      ObjectNode request = JsonNodeFactory.instance.objectNode();
      ObjectNode definition = request.putObject("fields").putObject(name).put("type", type);
      if (places != null) {
        definition.put("places", places);
      }
      if (dimensions != null) {
        definition.put("dimensions", dimensions);
      }
      if (language != null) {
        definition.put("language", language);
      }
      if (searched) {
        definition.put("searched", true);
      }
      if (headline) {
        definition.put("headline", true);
      }
      return request;
    }
  }

  @Command(
      name = "cancel",
      description = "Give up a re-index, and the fields that are still being added.")
  static final class Cancel implements Callable<Integer> {
    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      target.ask(NodeClient::cancelFields);
      spec.commandLine()
          .getOut()
          .println("No field is being added, and nothing is being re-indexed.");
      return 0;
    }
  }
}
