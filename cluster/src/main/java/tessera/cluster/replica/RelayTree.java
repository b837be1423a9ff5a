package tessera.cluster.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;

/**
 * One node's place in the relay tree. Every node computes its own from the roster and the registry,
 * and they need not agree: it only ranks the parents that a node will try.
 *
 * <p>Only the two top levels ever turn to the primary and its children. So however large the
 * cluster, and whatever has failed, each node is a candidate for just a few dozen others.
 */
final class RelayTree {
  static final int DEGREE = 4;

  /** How many nodes the two top levels hold. */
  private static final int TOP = DEGREE + DEGREE * DEGREE;

  /** Enough that, with a third of all nodes lost, one orphan in a thousand finds all six dead. */
  private static final int STRANGERS = 6;

  private static final Duration TURN = Duration.ofMillis(500);

  private final String name;
  private final Roster roster;

  /** All but the primary, level by level. */
  private final List<Member> order;

  /** This node's place in the order, or -1 if it has none. */
  private final int index;

  RelayTree(String name, Roster roster, List<Member> registry) {
    this.name = name;
    this.roster = roster;
    order = new ArrayList<>(registry);
    order.removeIf(node -> roster.lists(node.name()));
    // Standbys come last in the top level, so they relay least.
    order.addAll(Math.clamp(DEGREE - roster.standbys().size(), 0, order.size()), roster.standbys());
    index = order.stream().map(Member::name).toList().indexOf(name);
  }

  /** Possible parents. The first is where the node belongs, and the rest will do meanwhile. */
  List<Member> parents() {
    Stream<Member> parents = index < TOP ? nearThePrimary() : furtherDown();
    return parents.filter(parent -> !parent.name().equals(name)).distinct().toList();
  }

  /** How long to leave a silent primary to the nodes above, before and between asking after it. */
  Duration reticence() {
    return TURN.multipliedBy(Math.max(0, index + 1 - TOP));
  }

  private Stream<Member> nearThePrimary() {
    List<Member> roots =
        Stream.concat(Stream.ofNullable(roster.claimant()), roster.members().stream().limit(1))
            .toList();
    List<Member> above = index >= DEGREE ? List.of(order.get(parentOf(index))) : roots;
    return Stream.of(above, order.subList(0, Math.min(DEGREE, order.size())), roots)
        .flatMap(List::stream);
  }

  /** Ancestors fail together when a zone does, so a few nodes from anywhere stand by as well. */
  private Stream<Member> furtherDown() {
    Stream<Integer> ancestors = Stream.of(parentOf(index), parentOf(parentOf(index)));
    Stream<Integer> strangers =
        new SplittableRandom(name.hashCode()).ints(STRANGERS, 0, order.size()).boxed();
    return Stream.concat(ancestors, strangers).map(order::get);
  }

  private static int parentOf(int index) {
    return index / DEGREE - 1;
  }
}
