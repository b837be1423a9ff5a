package tessera.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "handover",
    sortOptions = false,
    description = "Pass the primary's role to a standby.")
final class HandoverCommand implements Callable<Integer> {
  @Mixin TargetNode target;

  @Option(
      names = "--successor",
      paramLabel = "NAME",
      description = "Which standby. Default: either.")
  @Nullable String successor;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    String primary = target.ask(client -> client.handOver(successor)).path("primary").asString();
    spec.commandLine().getOut().println(primary + " is now the primary.");
    return 0;
  }
}
