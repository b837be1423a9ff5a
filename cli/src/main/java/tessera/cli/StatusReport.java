package tessera.cli;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tessera.store.id.GroupId;
import tools.jackson.databind.JsonNode;

/** Puts the answers of {@code /v1/status} and {@code /v1/cluster} into words. */
final class StatusReport {
  private StatusReport() {}

  static void printNode(JsonNode node, PrintWriter out) {
    out.printf(
        Locale.ROOT,
        """
        %s: %s, %s%s
          snapshot %d (oldest kept: %d)
          %,d listings in %d segments; %d merges since it started
          %s on disk, of which %s pinned%s%s
        """,
        node.path("name").asString(),
        node.path("role").asString() + (isPartitioned(node) ? " in " + group(node) : ""),
        serving(node),
        node.path("lag_ms").isNumber() ? ", lag " + node.path("lag_ms") + " ms" : "",
        node.path("snapshot").asLong(),
        node.path("oldest_snapshot").asLong(),
        node.path("listings").asLong(),
        node.path("segments").asLong(),
        node.path("merges").asLong(),
        Units.roughly(node.path("disk_bytes").asLong()),
        Units.roughly(node.path("pinned_bytes").asLong()),
        // A node of the last release does not say.
        node.has("free_disk_bytes")
            ? "; " + Units.roughly(node.path("free_disk_bytes").asLong()) + " free"
            : "",
        node.path("short_of_disk").asBoolean() ? ", which is too little" : "");
    printOtherClusters(node, out);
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
    if (cluster.path("primary").isString() && cluster.path("cannot_fail_over_because").isString()) {
      out.println("  because " + cluster.path("cannot_fail_over_because").asString());
    }
    printOtherClusters(cluster, out);
    int spare = cluster.path("can_lose_nodes").asInt(0);
    if (spare > 0) {
      out.printf(
          "  could lose any %s, %s%n",
          spare == 1 ? "one node" : spare + " nodes at once",
          cluster.path("can_lose_zone").asBoolean() ? "or any one zone" : "but not a zone");
    }
    if (isPartitioned(cluster) && cluster.path("listings").isNumber()) {
      out.printf(
          Locale.ROOT,
          "  %,d listings in %s partitions%n",
          cluster.path("listings").asLong(),
          cluster.path("partitions"));
    }
    // By length first, so that node-10 comes after node-9.
    List<JsonNode> nodes =
        cluster
            .path("nodes")
            .valueStream()
            .sorted(
                comparingInt(StatusReport::partition)
                    .thenComparing(
                        node -> node.path("name").asString(),
                        comparingInt(String::length).thenComparing(naturalOrder())))
            .toList();
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode node : nodes) {
      rows.add(
          List.of(
              node.path("name").asString(),
              (isPartitioned(cluster) ? group(node) + ": " : "") + node.path("role").asString(),
              node.path("http").asString(),
              serving(node),
              trouble(node)));
    }
    TextTable.align(rows).forEach(line -> out.println("  " + line));
    for (JsonNode server : cluster.path("coordinators")) {
      if (!server.path("up").asBoolean()) {
        out.println(
            "The coordinator at "
                + server.path("address").asString()
                + " is down, or outside a quorum.");
      }
    }
  }

  private static void printOtherClusters(JsonNode status, PrintWriter out) {
    JsonNode following = status.path("following");
    printFollowing(following, out);
    for (JsonNode other : status.path("other_clusters")) {
      String id = other.path("id").asString();
      String peers =
          other.path("peers").valueStream().map(JsonNode::asString).collect(joining(", "));
      if (other.path("answers").asBoolean()) {
        out.printf("  shares its history with cluster %s, at %s%n", id, peers);
      } else {
        out.printf("  does not hear cluster %s, at %s%n", id, peers);
        if (!following.isObject()) {
          out.printf(
              "    That may be taking writes, or run 0.6.0, so settle cannot say never_applied, and an upgrade may wait for it. If it is gone for good, run `tessera remove --cluster %s`.%n",
              id);
        }
      }
    }
  }

  private static void printFollowing(JsonNode following, PrintWriter out) {
    if (following.has("deposed_after_seq")) {
      out.printf(
          "  has been deposed by its follower, which lacks its writes after seq %s%n",
          following.path("deposed_after_seq"));
    } else if (following.has("heir")) {
      out.printf(
          "  follows a source that has handed over to cluster %s, whose writes it does not get%n",
          following.path("heir").asString());
    } else if (following.isObject()) {
      JsonNode source = following.path("source_primary");
      JsonNode lag = following.path("lag_ms");
      out.printf(
          "  %s %s%s%n",
          following.path("copying").asBoolean() ? "is copying" : "follows",
          source.isString() ? source.asString() : "a source that does not answer",
          lag.isNumber() ? ", at most " + lag + " ms behind" : "");
    }
  }

  private static String trouble(JsonNode node) {
    String trouble = node.path("trouble").asString("");
    if (!node.path("missing").asBoolean(false) || !node.path("last_heard_ms").isNumber()) {
      return trouble;
    }
    long seconds = node.path("last_heard_ms").asLong() / 1000;
    String age =
        seconds < 120
            ? seconds + " s"
            : seconds < 7200 ? seconds / 60 + " min" : seconds / 3600 + " h";
    return trouble + "; last heard " + age + " ago";
  }

  private static String serving(JsonNode node) {
    return node.path("serving").asBoolean() ? "serving" : "not serving";
  }

  private static boolean isPartitioned(JsonNode answer) {
    return answer.path("partitions").asInt(1) > 1;
  }

  private static int partition(JsonNode node) {
    return node.path("partition").isInt() ? node.path("partition").asInt() : GroupId.NO_PARTITION;
  }

  private static String group(JsonNode node) {
    return partition(node) == GroupId.NO_PARTITION
        ? "the primary's group"
        : "partition " + partition(node);
  }
}
