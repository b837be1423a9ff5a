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
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

@Command(
    name = "synonyms",
    description = "Show the synonyms of a running cluster, or replace them.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {SynonymsCommand.Show.class, SynonymsCommand.Replace.class})
final class SynonymsCommand {
  private SynonymsCommand() {}

  @Command(name = "show", description = "Print the rules in force, as 'set' takes them.")
  static final class Show implements Callable<Integer> {
    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      JsonNode rules = target.ask(NodeClient::synonyms).path("synonyms");
      spec.commandLine().getOut().println(rules.toPrettyString());
      return 0;
    }
  }

  @Command(name = "set", description = "Replace all the rules, at one snapshot on every node.")
  static final class Replace implements Callable<Integer> {
    @Parameters(
        paramLabel = "FILE",
        description =
            "JSON, such as [{\"words\": [\"sofa\", \"couch\"]}, {\"from\": \"tv\", \"to\": \"television\"}].")
    Path file;

    @Mixin TargetNode target;
    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      JsonNode rules = Json.read(Files.readAllBytes(file));
      String body = Json.MAPPER.createObjectNode().set("synonyms", rules).toString();
      long seq = target.ask(client -> client.setSynonyms(body)).path("seq").longValue();
      spec.commandLine().getOut().printf("The rules are in force in snapshot %d.%n", seq);
      return 0;
    }
  }
}
