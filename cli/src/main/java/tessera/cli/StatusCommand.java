package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

@Command(
    name = "status",
    sortOptions = false,
    description = "Show a node, and the cluster as it finds it.")
final class StatusCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);

  @Mixin TargetNode target;

  @Option(
      names = "--json",
      description = "Print the node's own answers, as \"node\" and \"cluster\".")
  boolean json;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description =
          "First wait up to this long until the node is ready and any machine could be lost.")
  @Nullable Duration wait;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (wait != null) {
      awaitHealth(wait);
    }
    JsonNode node = target.ask(NodeClient::status);
    JsonNode cluster = target.ask(NodeClient::cluster);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(JsonNodeFactory.instance.objectNode().set("node", node).set("cluster", cluster));
    } else {
      StatusReport.printNode(node, out);
      out.println();
      StatusReport.printCluster(cluster, out);
    }
    return 0;
  }

  /** Paces a rolling restart, so the node may not be listening yet. */
  private void awaitHealth(Duration patience) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (true) {
      String complaint;
      try {
        if (!target.ask(NodeClient::status).path("serving").asBoolean()) {
          complaint = target.address + " is not serving";
        } else if (!isReady()) {
          complaint = target.address + " is not ready for shoppers";
        } else {
          JsonNode cluster = target.ask(NodeClient::cluster);
          JsonNode reason = cluster.path("cannot_fail_over_because");
          Optional<String> stopped = stoppedLeader(cluster);
          if (!cluster.path("can_fail_over").asBoolean()) {
            complaint =
                "the cluster cannot fail over"
                    + (reason.isString() ? ", because " + reason.asString() : "");
          } else if (stopped.isPresent()) {
            complaint = stopped.get();
          } else if (lacksASpare(cluster.path("coordinators"))) {
            complaint = "a coordinator is down, and the others could not lose one";
          } else {
            return;
          }
        }
      } catch (IOException silence) {
        complaint = CommandFailure.describe(silence);
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new CommandFailure("after " + Units.format(patience) + ", " + complaint);
      }
      Thread.sleep(POLL);
    }
  }

  /** Such a leader goes on vouching, and its standbys could still replace it. */
  private static Optional<String> stoppedLeader(JsonNode cluster) {
    return cluster
        .path("nodes")
        .valueStream()
        .filter(node -> Set.of("primary", "builder").contains(node.path("role").asString()))
        .filter(node -> node.path("trouble").asString("").startsWith("cannot "))
        .map(node -> node.path("name").asString() + " " + node.path("trouble").asString())
        .findFirst();
  }

  /** A balancer sends a node nothing until then, so the next must not be stopped before. */
  private boolean isReady() throws IOException {
    try (NodeClient client = target.connect()) {
      return client.ready().isOk();
    }
  }

  /** An ensemble that is in use and all shown as down only refuses to say how it is. */
  private static boolean lacksASpare(JsonNode coordinators) {
    long up = coordinators.valueStream().filter(each -> each.path("up").asBoolean()).count();
    return up > 0 && up < coordinators.size() && 2 * (up - 1) <= coordinators.size();
  }
}
