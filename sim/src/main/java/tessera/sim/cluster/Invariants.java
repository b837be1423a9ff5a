package tessera.sim.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A cluster's invariants, in their order, and which of them watch a given node. */
final class Invariants {
  private record Scope(long clusterId, SimulatedGroup group) {}

  /** Those of one scope: all of them, and those that must see even a task that moves nothing. */
  record Watching(List<Invariant> all, List<Invariant> ofEveryTask) {}

  private final List<Invariant> all = new ArrayList<>();
  private final Map<Invariant, Long> watchedClusters = new HashMap<>();
  private final Map<Invariant, SimulatedGroup> watchedGroups = new HashMap<>();
  private final Map<Scope, Watching> byScope = new HashMap<>();

  /** Shows the invariant only that group's machines and rosters, once it is added. */
  Invariant within(SimulatedGroup group, Invariant invariant) {
    watchedGroups.put(invariant, group);
    return invariant;
  }

  void addFirst(Invariant invariant) {
    all.addFirst(invariant);
    byScope.clear();
  }

  void add(Invariant invariant) {
    all.add(invariant);
    byScope.clear();
  }

  /** Shows it only the nodes of this cluster, and not those of one that replaces it. */
  void addFor(long clusterId, Invariant invariant) {
    watchedClusters.put(invariant, clusterId);
    add(invariant);
  }

  boolean isForOneCluster(Invariant invariant) {
    return watchedClusters.containsKey(invariant);
  }

  void keepOnly(Predicate<Invariant> kept) {
    all.removeIf(kept.negate());
    byScope.clear();
  }

  Watching watching(long clusterId, SimulatedGroup group) {
    Scope scope = new Scope(clusterId, group);
    Watching known = byScope.get(scope);
    return known != null ? known : byScope.computeIfAbsent(scope, this::choose);
  }

  private Watching choose(Scope scope) {
    List<Invariant> chosen =
        all.stream()
            .filter(each -> watchedClusters.getOrDefault(each, scope.clusterId) == scope.clusterId)
            .filter(each -> watchedGroups.getOrDefault(each, scope.group).equals(scope.group))
            .toList();
    return new Watching(
        chosen, chosen.stream().filter(each -> !(each instanceof Invariant.OfStandings)).toList());
  }
}
