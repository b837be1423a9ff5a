package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.store.Store;
import tessera.store.id.Lineage;

/**
 * Each timeline of a history has one cluster that takes writes, and the next begins only when that
 * cluster has committed that it takes no more. A deposed cluster never goes on, and one cluster is
 * never deposed.
 */
final class OneOwner implements Invariant {
  private record Timeline(long historyId, long number) {}

  private final Cluster cluster;
  private final Map<Timeline, Long> owners = new HashMap<>();
  private final Map<Timeline, Long> newestSeqs = new HashMap<>();
  private final Map<Long, Long> deposedSeqs = new HashMap<>();
  private int clusters = 2;

  OneOwner(Cluster cluster) {
    this.cluster = cluster;
  }

  void expectAThirdCluster() {
    clusters = 3;
  }

  void expectAnyNumberOfClusters() {
    clusters = Integer.MAX_VALUE;
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    long own = store.identity().clusterId();
    long seq = store.snapshots().newestSeq();
    if (store.lineage().role() == Lineage.Role.DEPOSED) {
      deposedSeqs.putIfAbsent(own, seq);
      if (deposedSeqs.size() == clusters) {
        throw cluster.stuck((clusters == 2 ? "both" : "all") + " clusters are deposed");
      }
    }
    if (!store.lineage().takesWrites() || store.config().isEmpty()) {
      return;
    }
    if (seq > deposedSeqs.getOrDefault(own, Long.MAX_VALUE)) {
      throw cluster.stuck("%s takes a write after its cluster was deposed".formatted(machine));
    }
    var timeline = new Timeline(store.historyId(), store.lineage().timeline());
    if (owners.computeIfAbsent(timeline, _ -> own) != own) {
      throw cluster.stuck("both clusters take the writes of " + timeline);
    }
    long before = newestSeqs.getOrDefault(timeline, -1L);
    newestSeqs.put(timeline, Math.max(before, seq));
    if (before >= 0
        && seq > before
        && owners.containsKey(new Timeline(timeline.historyId, timeline.number + 1))) {
      throw cluster.stuck("%s takes a write after its successor has begun".formatted(machine));
    }
  }
}
