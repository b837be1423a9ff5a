package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tools.jackson.databind.JsonNode;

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

  @Option(
      names = "--accept-data-loss",
      description =
          "If the source does not hand over within 5 s, go on without it, under a new cluster id.")
  boolean acceptsDataLoss;

  @Option(
      names = "--source-is-gone",
      description =
          "With --accept-data-loss: the source and its other followers will never run again, so stop trying to depose them.")
  boolean sourceIsGone;

  @Option(
      names = "--give-up",
      paramLabel = "ID",
      description =
          "With --accept-data-loss: go on without the writes of the cluster to which the source has handed over.")
  @Nullable String givenUpId;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (!acceptsDataLoss && (sourceIsGone || givenUpId != null)) {
      throw new CommandFailure(
          (sourceIsGone ? "--source-is-gone" : "--give-up")
              + " needs --accept-data-loss; nothing was changed");
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (NodeClient client = target.connect()) {
      report(
          target.require(client, node -> promoteBy(deadlineNanos, node)).json(),
          spec.commandLine().getOut());
    }
    return 0;
  }

  private void report(JsonNode answer, PrintWriter out) {
    out.println("The cluster of " + target.address + " takes the writes.");
    JsonNode forced = answer.path("forced");
    if (!forced.isObject()) {
      return;
    }
    out.printf(
        "It was promoted by force, and is now cluster %s.%nAny writes after seq %s are lost.%n",
        answer.path("cluster_id").asString(), forced.path("last_shared_seq"));
    if (forced.path("behind_ms").isNumber()) {
      out.printf(
          "It has all that was acknowledged up to %s ms before it took over.%n",
          forced.path("behind_ms"));
    }
    out.println(
        forced.path("source_deposed").asBoolean()
            ? "The old source takes no more writes."
            : "The old source or another of its followers has not answered, and is deposed as soon as it does.");
    forced.path("undeposed").forEach(id -> out.println("  waiting for cluster " + id.asString()));
  }

  private Reply ask(NodeClient node) throws IOException {
    return acceptsDataLoss
        ? node.promoteAcceptingDataLoss(sourceIsGone, givenUpId)
        : node.promote();
  }

  /** A node answers {@code unavailable} only after it has tried for some seconds. */
  private Reply promoteBy(long deadlineNanos, NodeClient node) throws IOException {
    Reply reply = ask(node);
    while (!reply.isOk()
        && "unavailable".equals(reply.code())
        && System.nanoTime() - deadlineNanos < 0) {
      spec.commandLine().getErr().println("Not yet: " + reply.detail());
      reply = ask(node);
    }
    return reply;
  }
}
