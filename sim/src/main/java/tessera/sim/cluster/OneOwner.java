package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.store.Store;

/**
 * Each timeline has one cluster that takes writes, and the next begins only when that cluster has
 * committed that it takes no more.
 */
final class OneOwner implements Invariant {
  private final Cluster cluster;
  private final Map<Long, Long> ownersByTimeline = new HashMap<>();
  private final Map<Long, Long> newestSeqByTimeline = new HashMap<>();

  OneOwner(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    if (store.config().isEmpty() || !store.lineage().takesWrites()) {
      return;
    }
    long timeline = store.lineage().timeline();
    long own = store.identity().clusterId();
    if (ownersByTimeline.computeIfAbsent(timeline, _ -> own) != own) {
      throw cluster.stuck("both clusters take the writes of timeline " + timeline);
    }
    long seq = store.snapshots().newestSeq();
    long before = newestSeqByTimeline.getOrDefault(timeline, -1L);
    newestSeqByTimeline.put(timeline, Math.max(before, seq));
    if (before >= 0 && seq > before && ownersByTimeline.containsKey(timeline + 1)) {
      throw cluster.stuck("%s takes a write after its successor has begun".formatted(machine));
    }
  }
}
