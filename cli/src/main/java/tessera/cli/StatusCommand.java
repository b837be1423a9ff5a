package tessera.cli;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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

  @Mixin Target target;

  @Option(
      names = "--json",
      description = "Print the node's own answers, as \"node\" and \"cluster\".")
  boolean json;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "First wait up to this long until the node serves and any node could be lost.")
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
      printNode(node, out);
      out.println();
      printCluster(cluster, out);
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
        } else if (!target.ask(NodeClient::cluster).path("can_fail_over").asBoolean()) {
          complaint = "the cluster cannot fail over";
        } else {
          return;
        }
      } catch (IOException silence) {
        complaint = Failure.describe(silence);
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new Failure("after " + Units.format(patience) + ", " + complaint);
      }
      Thread.sleep(POLL);
    }
  }

  private static void printNode(JsonNode node, PrintWriter out) {
    out.printf(
        Locale.ROOT,
        """
        %s: %s, %s%s
          snapshot %d (oldest kept: %d)
          %,d listings in %d segments; %d merges since it started
          %s on disk, of which %s pinned
        """,
        node.path("name").asString(),
        node.path("role").asString(),
        serving(node),
        node.path("lag_ms").isNumber() ? ", lag " + node.path("lag_ms") + " ms" : "",
        node.path("snapshot").asLong(),
        node.path("oldest_snapshot").asLong(),
        node.path("listings").asLong(),
        node.path("segments").asLong(),
        node.path("merges").asLong(),
        Units.roughly(node.path("disk_bytes").asLong()),
        Units.roughly(node.path("pinned_bytes").asLong()));
  }

  static void printCluster(JsonNode cluster, PrintWriter out) {
    String awaited =
        cluster.path("waiting_for").valueStream().map(JsonNode::asString).collect(joining(", "));
    out.printf(
        "Epoch %s: %s, %s%s%n",
        cluster.path("epoch"),
        cluster.path("primary").isString()
            ? "primary " + cluster.path("primary").asString()
            : "no primary",
        cluster.path("can_fail_over").asBoolean() ? "can fail over" : "cannot fail over",
        awaited.isEmpty() ? "" : ", waiting for " + awaited);
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode node : cluster.path("nodes")) {
      rows.add(
          List.of(
              node.path("name").asString(),
              node.path("role").asString(),
              node.path("http").asString(),
              serving(node),
              node.path("trouble").asString("")));
    }
    // So that node-10 comes after node-9.
    rows.sort(
        comparing(List::getFirst, comparingInt(String::length).thenComparing(naturalOrder())));
    Columns.align(rows).forEach(line -> out.println("  " + line));
  }

  private static String serving(JsonNode node) {
    return node.path("serving").asBoolean() ? "serving" : "not serving";
  }
}
