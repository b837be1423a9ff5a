package tessera.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tessera.client.Reply;

@Command(
    name = "promote",
    sortOptions = false,
    description = "Have a follower cluster take the writes over from its source. Safe to repeat.")
final class PromoteCommand implements Callable<Integer> {
  @Mixin TargetNode target;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to go on trying. Default: 30s.")
  Duration timeout = Duration.ofSeconds(30);

  @Option(names = "--accept-data-loss", hidden = true)
  boolean acceptsDataLoss;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (acceptsDataLoss) {
      throw new CommandFailure(
          "a follower cannot be promoted without its source; nothing was changed");
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (NodeClient client = target.connect()) {
      target.require(client, node -> promoteBy(deadlineNanos, node));
    }
    spec.commandLine().getOut().println("The cluster of " + target.address + " takes the writes.");
    return 0;
  }

  /** A node answers {@code unavailable} only after it has tried for some seconds. */
  private Reply promoteBy(long deadlineNanos, NodeClient node) throws IOException {
    Reply reply = node.promote();
    while (!reply.isOk()
        && "unavailable".equals(reply.code())
        && System.nanoTime() - deadlineNanos < 0) {
      spec.commandLine().getErr().println("Not yet: " + reply.detail());
      reply = node.promote();
    }
    return reply;
  }
}
