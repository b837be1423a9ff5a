package tessera.cluster.status;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tessera.cluster.api.ClusterStatus.Tolerance;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.role.NodeContext;

/**
 * Works out which losses a group with a working primary would survive, by trying each on a poll.
 */
record Survival(NodeContext context, Member primary, Map<Member, NodeReport> nodeReports) {
  Tolerance tolerance() {
    List<Member> nodes = List.copyOf(nodeReports.keySet());
    int most = 0;
    while (most < Group.standbysNeededOf(context.self().roster().standbys().size())
        && Group.subsets(nodes, most + 1).allMatch(lost -> survives(lost::contains))) {
      most++;
    }
    return new Tolerance(
        most,
        nodes.stream()
            .map(Member::zone)
            .distinct()
            .allMatch(zone -> survives(node -> node.zone().equals(zone))));
  }

  /** Two nodes must be left to form a group, and one of them must be able to list it. */
  private boolean survives(Predicate<Member> lost) {
    List<Member> left = NodeReport.witnesses(nodeReports).stream().filter(lost.negate()).toList();
    return left.stream().filter(node -> reportOf(node).serving()).count() >= 2
        && left.stream().anyMatch(node -> couldLead(node, left));
  }

  private boolean couldLead(Member node, List<Member> left) {
    List<String> unheard = requireNonNullElse(reportOf(node).unheard(), List.of());
    List<Member> heard = left.stream().filter(other -> !unheard.contains(other.name())).toList();
    return reportOf(node).coordinated() && context.weigh(heard, nodeReports).suffices();
  }

  private NodeReport reportOf(Member node) {
    return requireNonNull(nodeReports.get(node));
  }
}
