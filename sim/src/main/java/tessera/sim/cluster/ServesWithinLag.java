package tessera.sim.cluster;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A node that serves has every batch that was committed more than its own lag limit ago. */
final class ServesWithinLag implements Invariant {
  private final Cluster cluster;
  private final NavigableMap<Long, Long> firstReachedNanos = new TreeMap<>(Map.of(0L, 0L));

  ServesWithinLag(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void afterTask(Machine machine) {
    long nowNanos = cluster.world().nanos();
    long seq = machine.store().snapshots().newestSeq();
    Map.Entry<Long, Long> lacking = firstReachedNanos.higherEntry(seq);
    if (lacking == null) {
      firstReachedNanos.putIfAbsent(seq, nowNanos);
      return;
    }
    long lagNanos = nowNanos - lacking.getValue();
    if (machine.isServing()
        && lagNanos > machine.store().config().orElseThrow().limits().maxLag().toNanos()) {
      throw cluster.stuck(
          "%s serves without seq %d, committed %.3f s ago"
              .formatted(machine, lacking.getKey(), lagNanos / 1e9));
    }
  }
}
