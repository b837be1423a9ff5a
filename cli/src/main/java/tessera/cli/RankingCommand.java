package tessera.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "ranking",
    description = "Show or change the presets, models and rules of a running cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      RankingCommand.Show.class,
      RankingCommand.Change.class,
      RankingCommand.Model.class
    })
final class RankingCommand {
  private RankingCommand() {}

  private static int report(JsonNode answer, CommandSpec spec) {
    long seq = answer.path("seq").longValue();
    spec.commandLine().getOut().printf("The ranking is in force in snapshot %d.%n", seq);
    return 0;
  }

  @Command(
      name = "show",
      description = "Print the presets and rules, as 'set' takes them, and name the models.")
  static final class Show implements Callable<Integer> {
    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      ObjectNode stored = target.ask(NodeClient::ranking).asObject();
      for (String name : stored.path("models").propertyNames()) {
        spec.commandLine().getErr().println("model: " + name);
      }
      spec.commandLine().getOut().println(stored.retain("presets", "rules").toPrettyString());
      return 0;
    }
  }

  @Command(name = "set", description = "Set those that a file names, or remove them with null.")
  static final class Change implements Callable<Integer> {
    @Parameters(
        paramLabel = "FILE",
        description = "JSON, such as {\"presets\": {\"b\": {\"score\": \"relevance + stock\"}}}.")
    Path file;

    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      String body = Files.readString(file);
      return report(target.ask(client -> client.setRanking(body)), spec);
    }
  }

  @Command(name = "model", description = "Store a tree model, for formulas to call.")
  static final class Model implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "NAME", description = "Formulas call it models.NAME.")
    String name;

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "What save_model wrote: LightGBM's text, or XGBoost's JSON.")
    Path file;

    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      String body = Files.readString(file);
      return report(target.ask(client -> client.setModel(name, body)), spec);
    }
  }
}
