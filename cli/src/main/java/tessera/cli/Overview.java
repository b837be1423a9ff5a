package tessera.cli;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Puts the answers of {@code /v1/status} and {@code /v1/cluster} into words. */
final class Overview {
  private Overview() {}

  static void printNode(JsonNode node, PrintWriter out) {
    out.printf(
        Locale.ROOT,
        """
        %s: %s, %s%s
          snapshot %d (oldest kept: %d)
          %,d listings in %d segments; %d merges since it started
          %s on disk, of which %s pinned; %s free%s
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
        Units.roughly(node.path("pinned_bytes").asLong()),
        Units.roughly(node.path("free_disk_bytes").asLong()),
        node.path("short_of_disk").asBoolean() ? ", which is too little" : "");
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
