package tessera.cluster.status;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tessera.cluster.api.ClusterStatus.Tolerance;
import tessera.cluster.env.StatusMessage.NodeReport;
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

  private boolean survives(Predicate<Member> lost) {
    List<Member> left = NodeReport.witnesses(nodeReports).stream().filter(lost.negate()).toList();
    return left.stream().anyMatch(node -> couldLead(node, left));
  }

  /** Two nodes that reach each other must form a group, and this one must be able to list it. */
  private boolean couldLead(Member node, List<Member> left) {
    List<Member> linked =
        left.stream().filter(other -> reaches(node, other) && reaches(other, node)).toList();
    return linked.stream().filter(other -> reportOf(other).serving()).count() >= 2
        && reportOf(node).coordinated()
        && context.weigh(linked, nodeReports).suffices();
  }

  private boolean reaches(Member from, Member to) {
    return !reportOf(from).unheard().contains(to.name());
  }

  private NodeReport reportOf(Member node) {
    return requireNonNull(nodeReports.get(node));
  }
}
