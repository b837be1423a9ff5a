package tessera.cluster.group;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.store.id.GroupId;

/**
 * Which group each node of a partitioned cluster is in, by its name. The coordinator holds it, so a
 * node that has lost its disk goes back to the same group.
 */
public record Placements(List<Entry> nodes) {
  public static final Placements NONE = new Placements(List.of());

  /** The primary and its standbys. More nodes there would only stand idle. */
  public static final int PRIMARY_GROUP_NODES = 4;

  /** A node, which waits to be placed while it has no group. */
  public record Entry(String name, String zone, @Nullable GroupId group) {}

  private record Seat(GroupId group, String zone) {}

  public Optional<GroupId> groupOf(String name) {
    return nodes.stream().filter(node -> node.name.equals(name)).findAny().map(Entry::group);
  }

  /** With this entry, unless the node has been placed. */
  public Placements with(Entry node) {
    if (nodes.contains(node) || groupOf(node.name).isPresent()) {
      return this;
    }
    return new Placements(
        Stream.concat(without(node.name).nodes.stream(), Stream.of(node)).toList());
  }

  public Placements without(String name) {
    return new Placements(nodes.stream().filter(node -> !node.name.equals(name)).toList());
  }

  /**
   * Places all the nodes that wait. Each step gives a smallest group a node of the zone that it has
   * least of. Placing them together spreads the zones whatever the order in which they came.
   *
   * @param listed the groups of the nodes that the rosters name. Those count even if they have not
   *     come yet, as after a restore.
   */
  public Placements withAllPlaced(int partitions, Map<String, GroupId> listed) {
    List<Entry> placed = new ArrayList<>();
    Map<String, Queue<Entry>> waitingByZone = new TreeMap<>();
    Map<GroupId, Integer> sizes = new HashMap<>();
    Map<Seat, Integer> taken = new HashMap<>();
    listed.forEach(
        (name, group) -> {
          if (nodes.stream().noneMatch(node -> node.name.equals(name))) {
            sizes.merge(group, 1, Integer::sum);
          }
        });
    for (Entry node : nodes) {
      GroupId group = node.group != null ? node.group : listed.get(node.name);
      if (group == null) {
        waitingByZone.computeIfAbsent(node.zone, _ -> new ArrayDeque<>()).add(node);
      } else {
        placed.add(new Entry(node.name, node.zone, group));
        sizes.merge(group, 1, Integer::sum);
        taken.merge(new Seat(group, node.zone), 1, Integer::sum);
      }
    }
    Comparator<Seat> bestFirst =
        Comparator.<Seat>comparingInt(seat -> sizes.getOrDefault(seat.group, 0))
            .thenComparing(seat -> !seat.group.holdsListings())
            .thenComparingInt(seat -> taken.getOrDefault(seat, 0))
            .thenComparingInt(seat -> -requireNonNull(waitingByZone.get(seat.zone)).size());
    while (!waitingByZone.isEmpty()) {
      Seat seat =
          GroupId.primaryOf(partitions).allGroups().stream()
              .filter(
                  group ->
                      group.holdsListings() || sizes.getOrDefault(group, 0) < PRIMARY_GROUP_NODES)
              .flatMap(group -> waitingByZone.keySet().stream().map(zone -> new Seat(group, zone)))
              .min(bestFirst)
              .orElseThrow();
      Queue<Entry> waiting = requireNonNull(waitingByZone.get(seat.zone));
      placed.add(new Entry(waiting.remove().name, seat.zone, seat.group));
      waitingByZone.values().removeIf(Queue::isEmpty);
      sizes.merge(seat.group, 1, Integer::sum);
      taken.merge(seat, 1, Integer::sum);
    }
    return new Placements(placed);
  }
}
