package tessera.cluster.replication;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;

/**
 * One node's place in the relay tree. Every node computes its own from the roster and the registry,
 * and they need not agree: it only ranks the parents that a node will try.
 *
 * <p>Only the two top levels ever turn to the primary and its children. So however large the
 * cluster, and whatever has failed, each node is a candidate for just a few dozen others.
 *
 * <p>A far zone has a tree of its own. Only its root, the gateway, has a place in the main tree,
 * and that is the last. So the log crosses the distance once, and does not come back.
 */
public final class RelayTree {
  public static final int DEGREE = 4;

  /** How many nodes the two top levels hold. */
  private static final int TOP = DEGREE + DEGREE * DEGREE;

  /** Enough that, with a third of all nodes lost, one orphan in a thousand finds all six dead. */
  private static final int STRANGERS = 6;

  private static final Duration TURN = Duration.ofMillis(500);

  /** How much longer each node of a far zone waits than the one before it, to go outside it. */
  private static final Duration CROSSING_TURN = Duration.ofMillis(500);

  private final String name;
  private final List<String> farZones;

  /** This node's zone with its gateway first, if that is a far one. Otherwise empty. */
  private final List<Member> zone;

  private final Roster roster;

  /** The main tree without the primary, level by level. */
  private final List<Member> order;

  /** This node's place in the order, or -1 if it has none. */
  private final int index;

  public RelayTree(LocalNode self) {
    this(self.name(), self.roster(), self.registry(), self.farZones());
  }

  RelayTree(String name, Roster roster, List<Member> registry, List<String> farFromPrimary) {
    this.name = name;
    this.roster = roster;
    // A primary in one of those zones is not the one that measured them.
    farZones =
        roster.primary().filter(primary -> farFromPrimary.contains(primary.zone())).isPresent()
            ? List.of()
            : farFromPrimary;
    List<Member> outsiders = registry.stream().filter(node -> !roster.lists(node.name())).toList();
    Map<String, List<Member>> far =
        Stream.concat(roster.standbys().stream(), outsiders.stream())
            .filter(this::isFar)
            .collect(groupingBy(Member::zone, TreeMap::new, toList()));
    zone =
        far.values().stream()
            .filter(nodes -> placeIn(nodes, name) >= 0)
            .findAny()
            .orElse(List.of());
    order = new ArrayList<>(outsiders);
    order.removeIf(this::isFar);
    // Standbys come last in the top level, so they relay least.
    order.addAll(Math.clamp(DEGREE - roster.standbys().size(), 0, order.size()), roster.standbys());
    far.values().stream()
        .map(List::getFirst)
        .filter(gateway -> !roster.lists(gateway.name()))
        .forEach(order::add);
    index = placeIn(order, name);
  }

  /**
   * Possible parents. The first is where the node belongs, and the rest will do meanwhile. There
   * are more for a node that has long been without one.
   */
  public List<Member> parents(Duration withoutParent) {
    Stream<Member> parents =
        isBehindGateway()
            ? Stream.concat(inFarZone(), outsideFarZone(withoutParent))
            : inMainTree(index);
    return parents.filter(parent -> !parent.name().equals(name)).distinct().toList();
  }

  /** Whether following this node takes the log over a long distance once more than it need go. */
  public boolean isDetour(Member parent) {
    return isBehindGateway()
        ? !parent.zone().equals(zone.getFirst().zone())
        : zone.isEmpty() && isFar(parent);
  }

  /** How long to leave a silent primary to the nodes above, before and between asking after it. */
  public Duration reticence() {
    int place = isBehindGateway() ? order.size() + placeIn(zone, name) : index;
    return TURN.multipliedBy(Math.max(0, place + 1 - TOP));
  }

  private boolean isFar(Member node) {
    return farZones.contains(node.zone());
  }

  private boolean isBehindGateway() {
    return index < 0 && !zone.isEmpty();
  }

  private Stream<Member> inMainTree(int place) {
    return (place < TOP ? nearThePrimary(place) : furtherDown(place))
        .filter(node -> !isFar(node) || node.equals(roster.candidate()));
  }

  private Stream<Member> inFarZone() {
    int place = placeIn(zone, name);
    int parent = (place - 1) / DEGREE;
    Stream<Integer> others =
        place <= TOP
            ? IntStream.range(0, Math.min(place, DEGREE + 1)).boxed()
            : strangers(zone.size());
    return Stream.concat(Stream.of(parent, Math.max(0, parent - 1) / DEGREE, place - 1), others)
        .map(zone::get);
  }

  /** When the gateway is lost, the next node stands in for it before the others try to. */
  private Stream<Member> outsideFarZone(Duration withoutParent) {
    boolean due = withoutParent.compareTo(CROSSING_TURN.multipliedBy(placeIn(zone, name) - 1L)) > 0;
    return due ? inMainTree(order.size() - 1) : Stream.empty();
  }

  private Stream<Member> nearThePrimary(int place) {
    List<Member> roots =
        Stream.concat(Stream.ofNullable(roster.candidate()), roster.members().stream().limit(1))
            .toList();
    List<Member> above = place >= DEGREE ? List.of(order.get(parentOf(place))) : roots;
    return Stream.of(above, order.subList(0, Math.min(DEGREE, order.size())), roots)
        .flatMap(List::stream);
  }

  /**
   * Ancestors fail together when a zone does, so a few nodes from anywhere stand by as well. The
   * primary's children have enough callers in a failover, so a parent's sibling stands in for them.
   */
  private Stream<Member> furtherDown(int place) {
    int parent = parentOf(place);
    Stream<Integer> ancestors = Stream.of(parent, parent < TOP ? parent ^ 1 : parentOf(parent));
    return Stream.concat(ancestors, strangers(order.size())).map(order::get);
  }

  /** None is of the second level, which has the most callers already. */
  private Stream<Integer> strangers(int among) {
    return new SplittableRandom(name.hashCode())
        .ints(0, among)
        .filter(place -> place < DEGREE || place >= TOP)
        .limit(STRANGERS)
        .boxed();
  }

  private static int placeIn(List<Member> nodes, String name) {
    return nodes.stream().map(Member::name).toList().indexOf(name);
  }

  private static int parentOf(int index) {
    return index / DEGREE - 1;
  }
}
