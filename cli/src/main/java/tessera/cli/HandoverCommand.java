package tessera.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
    name = "handover",
    sortOptions = false,
    description = "Pass the primary's role, or a builder's, to a standby.")
final class HandoverCommand implements Callable<Integer> {
  @Mixin TargetNode target;

  @Option(
      names = "--successor",
      paramLabel = "NAME",
      description = "Which standby, of any group. Default: one of the primary's.")
  @Nullable String successor;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    JsonNode answer = target.ask(client -> client.handOver(successor));
    spec.commandLine().getOut().println(newLeaderIn(answer));
    return 0;
  }

  static String newLeaderIn(JsonNode answer) {
    String role = answer.has("builder") ? "builder" : "primary";
    return answer.path(role).asString() + " is now the " + role + ".";
  }
}
