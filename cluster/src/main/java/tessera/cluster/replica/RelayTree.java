package tessera.cluster.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;

/**
 * Where each node belongs in the relay tree. Every node computes it from the roster and the
 * registry, and they need not agree: it only ranks the parents that a node will try.
 */
final class RelayTree {
  static final int DEGREE = 4;

  private RelayTree() {}

  /** Possible parents, best first: the node's ancestors, the rest of the top level, the primary. */
  static List<Member> parentsFor(String name, Roster roster, List<Member> registry) {
    List<Member> order = levelOrder(roster, registry);
    int index = order.stream().map(Member::name).toList().indexOf(name);
    List<Member> parents = new ArrayList<>();
    List<Member> roots =
        Stream.concat(Stream.ofNullable(roster.claimant()), roster.members().stream().limit(1))
            .toList();
    if (index >= 0 && index < DEGREE) {
      parents.addAll(roots);
    }
    for (int at = index; at >= DEGREE; at = at / DEGREE - 1) {
      parents.add(order.get(at / DEGREE - 1));
    }
    parents.addAll(order.subList(0, Math.min(DEGREE, order.size())));
    parents.addAll(roots);
    return parents.stream().filter(parent -> !parent.name().equals(name)).distinct().toList();
  }

  /**
   * All but the primary, level by level. Standbys come last in the top level, so they relay least.
   */
  private static List<Member> levelOrder(Roster roster, List<Member> registry) {
    List<Member> order = new ArrayList<>(registry);
    order.removeIf(node -> roster.lists(node.name()));
    order.addAll(Math.min(order.size(), DEGREE - roster.standbys().size()), roster.standbys());
    return order;
  }
}
