package tessera.client;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;

/** The nodes that the client knows of, and its choice among them. */
final class NodeSelector {
  /** The cluster lists a dead node until it is removed, but it is not worth checking for ever. */
  private static final long LONG_GONE_MILLIS = 120_000;

  /** A text keeps to its node while that costs no more than so many times what another does. */
  private static final double COST_FOR_TEXT = 1.5;

  private final Set<String> seeds;
  private volatile List<NodeState> all;

  NodeSelector(Collection<String> seeds) {
    this.seeds = Set.copyOf(seeds);
    this.all = this.seeds.stream().map(NodeState::new).toList();
  }

  List<NodeState> all() {
    return all;
  }

  boolean isSeed(NodeState node) {
    return seeds.contains(node.address);
  }

  /**
   * Takes in an answer to {@code /v1/cluster}. A node that is cut off may list too few, so one that
   * it leaves out is forgotten only after failing.
   */
  synchronized void update(JsonNode cluster) {
    Map<String, NodeState> before = new LinkedHashMap<>();
    all.forEach(node -> before.put(node.address, node));
    Map<String, NodeState> after = new LinkedHashMap<>();
    for (JsonNode entry : cluster.required("nodes")) {
      String address = entry.path("http").asString("");
      if (address.isEmpty() || entry.path("last_heard_ms").asLong(0) > LONG_GONE_MILLIS) {
        continue;
      }
      if (after.containsKey(address) && entry.path("missing").asBoolean(false)) {
        // Another node has taken over its address.
        continue;
      }
      NodeState node = before.get(address);
      if (node == null) {
        node = new NodeState(address);
        node.suspect = !entry.path("serving").asBoolean(false);
      }
      if (entry.path("serving").asBoolean(false) && !entry.path("ready").asBoolean(true)) {
        node.suspect = true;
      }
      node.listed = true;
      node.primary = entry.path("name").equals(cluster.path("primary"));
      after.put(address, node);
    }
    for (NodeState node : all) {
      if (!after.containsKey(node.address) && (!node.suspect || seeds.contains(node.address))) {
        node.listed = false;
        node.primary = false;
        after.put(node.address, node);
      }
    }
    all = List.copyOf(after.values());
  }

  /**
   * The node that remembers a text's matches, by rendezvous hashing, so that every client has the
   * same. While that costs much more than another, a growing share of its texts go elsewhere.
   */
  Optional<NodeState> forText(String text, Set<NodeState> except) {
    Optional<NodeState> any = forRead(except);
    long seed = (long) text.toLowerCase(Locale.ROOT).hashCode() << Integer.SIZE;
    NodeState own =
        bestTier(except).stream()
            .filter(node -> !node.primary)
            .max(
                comparingLong(
                    node -> new SplittableRandom(seed + node.address.hashCode()).nextLong()))
            .orElse(null);
    if (any.isEmpty() || own == null) {
      return any;
    }
    double odds = Math.pow(COST_FOR_TEXT * any.get().cost() / own.cost(), 2);
    return ThreadLocalRandom.current().nextDouble() < odds ? Optional.of(own) : any;
  }

  /** Draws two, and takes each with odds that fall with the square of its cost. */
  Optional<NodeState> forRead(Set<NodeState> except) {
    List<NodeState> candidates = bestTier(except);
    if (candidates.size() < 2) {
      return candidates.stream().findAny();
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    NodeState one = candidates.remove(random.nextInt(candidates.size()));
    NodeState other = candidates.get(random.nextInt(candidates.size()));
    double odds = Math.pow(other.cost() / one.cost(), 2);
    return Optional.of(random.nextDouble() * (odds + 1) < odds ? one : other);
  }

  /**
   * The primary, which saves a hop, or else any node that can pass a write on to it. An address
   * that might lead to another cluster is taken only if there is no other.
   */
  Optional<NodeState> forWrite(Set<NodeState> except) {
    Set<NodeState> unsure = new HashSet<>(except);
    all.stream().filter(node -> !node.proven || node.suspect).forEach(unsure::add);
    return primaryOrAny(unsure).or(() -> primaryOrAny(except));
  }

  /** The primary, if it is yet to show that it is this cluster's. */
  Optional<NodeState> unprovenPrimary() {
    return all.stream().filter(node -> node.primary && !node.proven && !node.suspect).findAny();
  }

  private Optional<NodeState> primaryOrAny(Set<NodeState> except) {
    return bestTier(except).stream()
        .filter(node -> node.primary)
        .findAny()
        .or(() -> forRead(except));
  }

  /** The replica with the fewest of this client's exports, which the caller counts off again. */
  synchronized Optional<NodeState> takeForExport(Set<NodeState> except) {
    List<NodeState> candidates = bestTier(withUnreachedIfOneFailed(except));
    Collections.shuffle(candidates);
    Optional<NodeState> chosen =
        candidates.stream()
            .min(
                comparing((NodeState node) -> node.primary)
                    .thenComparingInt(node -> node.exports.get()));
    chosen.ifPresent(node -> node.exports.incrementAndGet());
    return chosen;
  }

  /** The same firewall may hide them, so a sound address that has answered comes first. */
  private Set<NodeState> withUnreachedIfOneFailed(Set<NodeState> failed) {
    Set<NodeState> avoided = new HashSet<>(failed);
    all.stream().filter(node -> !node.reached).forEach(avoided::add);
    boolean hasBetter = lowestTier(avoided) < NodeState.SUSPECT_TIER;
    return hasBetter && failed.stream().anyMatch(node -> !node.reached) ? avoided : failed;
  }

  /**
   * Whether a request should go back to the nodes that it has tried. One that has refused is a
   * better bet than one that is thought to be down, and may hang. A balancer that has failed, for
   * one node behind it, is a better bet than an address that has never answered.
   *
   * @param busy those of the tried nodes that cannot be asked again yet
   */
  boolean isRoundOver(Set<NodeState> tried, Set<NodeState> busy) {
    int next = lowestTier(tried);
    return next >= NodeState.SUSPECT_TIER && lowestTier(busy) < next;
  }

  private int lowestTier(Set<NodeState> except) {
    return bestTier(except).stream().mapToInt(NodeState::tier).min().orElse(Integer.MAX_VALUE);
  }

  private List<NodeState> bestTier(Set<NodeState> except) {
    List<NodeState> best = new ArrayList<>();
    int bestTier = Integer.MAX_VALUE;
    for (NodeState node : all) {
      int tier = node.tier();
      if (tier <= bestTier && !except.contains(node)) {
        if (tier < bestTier) {
          best.clear();
          bestTier = tier;
        }
        best.add(node);
      }
    }
    return best;
  }
}
