package tessera.bench.faults;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** An answer of {@code /v1/cluster}. */
record Roles(JsonNode cluster) {
  /** With partitions, the sum of all groups' epochs. */
  long epoch() {
    return groups() == 1
        ? cluster.path("epoch").asLong()
        : cluster
            .path("groups")
            .valueStream()
            .mapToLong(group -> group.path("epoch").asLong())
            .sum();
  }

  /** Whether so many nodes serve, with a primary that could be lost and all its standbys. */
  boolean isWhole(int nodes) {
    return cluster.path("can_fail_over").asBoolean()
        && names(node -> node.path("serving").asBoolean()).size() == nodes
        && nodesThatAre(Target.PRIMARY).size() == 1
        && nodesThatAre(Target.STANDBY).size() == fullStandbys();
  }

  List<String> nodesThatAre(Target target) {
    return names(node -> partOf(node) == target);
  }

  List<String> childrenOf(String parent) {
    return names(node -> node.path("parent").asString("").equals(parent));
  }

  private int groups() {
    return Math.max(1, cluster.path("groups").size());
  }

  private long fullStandbys() {
    return cluster
        .path("nodes")
        .valueStream()
        .collect(Collectors.groupingBy(node -> node.path("partition"), Collectors.counting()))
        .values()
        .stream()
        .mapToLong(nodes -> Math.min(3, nodes - 1))
        .sum();
  }

  private Target partOf(JsonNode node) {
    return switch (node.path("role").asString()) {
      case "primary" -> Target.PRIMARY;
      case "builder" -> Target.BUILDER;
      case "standby" -> Target.STANDBY;
      default -> childrenOf(node.path("name").asString()).isEmpty() ? Target.REPLICA : Target.RELAY;
    };
  }

  private List<String> names(Predicate<JsonNode> wanted) {
    return cluster
        .path("nodes")
        .valueStream()
        .filter(wanted)
        .map(node -> node.path("name").asString())
        .toList();
  }
}
