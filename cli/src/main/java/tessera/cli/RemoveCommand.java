package tessera.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "remove",
    sortOptions = false,
    description = "Stop listing a node, or another cluster, that has gone for good.")
final class RemoveCommand implements Callable<Integer> {
  @Mixin TargetNode target;

  @Parameters(paramLabel = "NAME", description = "The node, which must have been stopped.")
  String name;

  @Option(
      names = "--cluster",
      description = "NAME is the id of a follower or an old source, as status gives it.")
  boolean isCluster;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    String removed =
        target
            .ask(client -> isCluster ? client.removeCluster(name) : client.remove(name))
            .path("removed")
            .asString();
    spec.commandLine()
        .getOut()
        .println(removed + " is no longer listed. It joins again if it is started.");
    return 0;
  }
}
