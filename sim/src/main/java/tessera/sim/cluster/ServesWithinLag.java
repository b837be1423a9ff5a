package tessera.sim.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tessera.cluster.group.Roster;
import tessera.store.Store;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.verify.history.History.LagLimit;

/**
 * A node that serves has every batch that was committed more than the lag limit ago. That is the
 * lower of its own and the one that any node could report as in force, which it may not have heard
 * of.
 */
final class ServesWithinLag implements Invariant {
  private final Cluster cluster;
  private final NavigableMap<Long, Long> firstReachedNanos = new TreeMap<>(Map.of(0L, 0L));

  private final List<LagLimit> limits = new ArrayList<>();
  private LogId newest = LogId.START;
  private long highestSeq;
  private long timeline;
  private boolean forced;

  ServesWithinLag(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Each limit that has been in force, until any forced recovery. */
  List<LagLimit> limits() {
    return List.copyOf(limits);
  }

  @Override
  public void afterRoster(Roster roster) {
    if (!forced && roster.forcedIn().isAfter(Epoch.NONE)) {
      forced = true;
      endLimit();
    }
  }

  @Override
  public void afterTask(Machine machine) {
    long nowNanos = cluster.world().nanos();
    if (machine.store().identity().groupId().ordersWrites()
        && !machine.store().lineage().follows()) {
      noteLimit(machine.store());
    }
    long seq = machine.store().snapshots().readableSeq();
    if (seq > highestSeq) {
      highestSeq = seq;
      firstReachedNanos.put(seq, nowNanos);
    }
    if (seq == highestSeq) {
      return;
    }
    Map.Entry<Long, Long> lacking = Objects.requireNonNull(firstReachedNanos.higherEntry(seq));
    long lagNanos = nowNanos - lacking.getValue();
    if (machine.isServing() && lagNanos > limitNanos(machine)) {
      throw cluster.stuck(
          "%s serves without seq %d, committed %.3f s ago, under its limit of %s and those of %s"
              .formatted(machine, lacking.getKey(), lagNanos / 1e9, ownLimit(machine), limits));
    }
  }

  /** That of the snapshot which it serves, and which a builder may show before it commits it. */
  private static Duration ownLimit(Machine machine) {
    return machine.store().readableConfig().orElseThrow().enforcedMaxLag();
  }

  private long limitNanos(Machine machine) {
    long ownNanos = ownLimit(machine).toNanos();
    return forced || limits.isEmpty()
        ? ownNanos
        : Math.min(ownNanos, limits.getLast().maxLag().toNanos());
  }

  private void noteLimit(Store store) {
    long ofStore = store.lineage().timeline();
    boolean isNews =
        ofStore == timeline ? store.log().committed().compareTo(newest) > 0 : ofStore > timeline;
    if (forced || !isNews || store.config().isEmpty()) {
      return;
    }
    timeline = ofStore;
    newest = store.log().committed();
    Duration maxLag = store.config().orElseThrow().limits().maxLag();
    if (limits.isEmpty() || !limits.getLast().maxLag().equals(maxLag)) {
      if (!limits.isEmpty() && maxLag.compareTo(limits.getLast().maxLag()) < 0) {
        cluster.world().coverage().count("lag limits lowered");
      }
      endLimit();
      limits.add(new LagLimit(cluster.world().nanos(), Long.MAX_VALUE, maxLag));
    }
  }

  private void endLimit() {
    if (!limits.isEmpty()) {
      LagLimit last = limits.removeLast();
      limits.add(new LagLimit(last.fromNanos(), cluster.world().nanos(), last.maxLag()));
    }
  }
}
