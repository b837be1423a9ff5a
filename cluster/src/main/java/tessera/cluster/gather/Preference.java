package tessera.cluster.gather;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import tessera.cluster.group.Member;

/**
 * The order in which one gatherer would have a partition's nodes, if all were well.
 *
 * <p>The first is in its own zone if any is, at the place among those that the gatherer has in its
 * own group. So rows are steady, and their load is even although groups may differ in size. The
 * others are shuffled for each gatherer, so that a failed node's load spreads over all of them.
 */
final class Preference {
  private Preference() {}

  static List<Member> of(Member gatherer, List<Member> ownGroup, List<Member> candidates) {
    List<Member> order = new ArrayList<>(candidates);
    order.sort(
        Comparator.<Member, Boolean>comparing(node -> !node.zone().equals(gatherer.zone()))
            .thenComparingLong(node -> shuffled(gatherer, node)));
    if (!order.isEmpty()) {
      Member first = order.contains(gatherer) ? gatherer : home(gatherer, ownGroup, candidates);
      order.remove(first);
      order.addFirst(first);
    }
    return order;
  }

  private static Member home(Member gatherer, List<Member> ownGroup, List<Member> candidates) {
    boolean isInZone = candidates.stream().anyMatch(node -> node.zone().equals(gatherer.zone()));
    List<Member> homes = byName(candidates, gatherer, isInZone);
    List<Member> fellows =
        byName(ownGroup, gatherer, true).stream()
            .filter(node -> !node.name().equals(gatherer.name()))
            .toList();
    long before =
        fellows.stream().filter(node -> node.name().compareTo(gatherer.name()) < 0).count();
    double withinRow = (gatherer.group().partition() + 1.5) / (gatherer.group().partitions() + 1);
    return homes.get((int) ((before + withinRow) / (fellows.size() + 1) * homes.size()));
  }

  private static List<Member> byName(List<Member> nodes, Member gatherer, boolean onlyInZone) {
    return nodes.stream()
        .filter(node -> !onlyInZone || node.zone().equals(gatherer.zone()))
        .sorted(Comparator.comparing(Member::name))
        .toList();
  }

  private static long shuffled(Member gatherer, Member node) {
    return shuffled((long) gatherer.name().hashCode() << 32 ^ node.name().hashCode());
  }

  static long shuffled(long seed) {
    return new SplittableRandom(seed).nextLong();
  }
}
