package tessera.cluster.gather;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends the asks for one text to the same node of a partition, which then remembers its matches.
 * The texts are divided by rendezvous hashing among a <i>circle</i> of nodes, on which all their
 * gatherers agree. So a lost node's texts spread over the others, and no other text moves. On the
 * loop. See journal/routing-by-text.md.
 *
 * <p>The common seq does not wait for these nodes. One that is not known to have an ask's snapshot
 * is passed over, and so is a busy one for a share of its asks.
 */
final class TextRoutes {
  /** Each must be watched, and more would add few hits. */
  private static final int LARGEST_CIRCLE = 8;

  private record Route(Peer peer, long seed, double divertedShare) {}

  private final Map<Peer, Diversion> diversions = new HashMap<>();
  private List<Peer> circle = List.of();
  private volatile List<Route> routes = List.of();

  /** Any thread. Null if no node of the circle will do. */
  @Nullable Peer nodeOf(int textHash, long seq, double draw) {
    Peer best = null;
    long bestWeight = Long.MIN_VALUE;
    for (Route route : routes) {
      long weight = Preference.shuffled(route.seed + textHash);
      if (weight >= bestWeight
          && draw >= route.divertedShare
          && route.peer.isPrompt()
          && route.peer.isKnownToHave(seq)) {
        best = route.peer;
        bestWeight = weight;
      }
    }
    return best;
  }

  /**
   * @param ranked the partition's nodes, with the chosen one first; none to route no text
   */
  void tick(List<Peer> ranked, Predicate<Peer> isWell) {
    circle = ranked.isEmpty() ? List.of() : circleOf(ranked);
    List<Peer> well = new ArrayList<>(circle.stream().filter(isWell).toList());
    well.sort(Diversion.CHEAPEST_FIRST);
    diversions.keySet().retainAll(well);
    List<Route> next = new ArrayList<>(well.size());
    for (Peer peer : well) {
      Diversion diversion = diversions.computeIfAbsent(peer, _ -> new Diversion());
      diversion.tick(peer, well.get((well.size() - 1) / 2));
      next.add(
          new Route(
              peer, (long) peer.member().name().hashCode() << Integer.SIZE, diversion.share()));
    }
    routes = next;
  }

  void watch() {
    circle.forEach(peer -> peer.watch(/* closely= */ true));
  }

  /** The nodes of the chosen one's zone are cut, in order of their names, into even circles. */
  private static List<Peer> circleOf(List<Peer> ranked) {
    Peer chosen = ranked.getFirst();
    List<Peer> zone =
        ranked.stream()
            .filter(peer -> peer.member().zone().equals(chosen.member().zone()))
            .sorted(Comparator.comparing(peer -> peer.member().name()))
            .toList();
    int circles = Math.ceilDiv(zone.size(), LARGEST_CIRCLE);
    int own = zone.indexOf(chosen) * circles / zone.size();
    return zone.subList(
        Math.ceilDiv(own * zone.size(), circles), Math.ceilDiv((own + 1) * zone.size(), circles));
  }
}
