package tessera.sim.cluster;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tessera.cluster.group.Roster;
import tessera.store.config.Config;
import tessera.store.config.VersionFloor;
import tessera.store.id.Epoch;
import tessera.verify.history.History.FloorChange;

/**
 * The version floor only rises, and at the same snapshot on every node, until a forced recovery
 * gives some up.
 */
final class OneFloor implements Invariant.OfStandings {
  private final Cluster cluster;
  private final NavigableMap<Long, Long> bySeq = new TreeMap<>(Map.of(0L, 0L));
  private boolean forced;

  OneFloor(Cluster cluster) {
    this.cluster = cluster;
  }

  List<FloorChange> changes() {
    return bySeq.tailMap(0L, false).entrySet().stream()
        .map(rise -> new FloorChange(rise.getKey(), rise.getValue()))
        .toList();
  }

  @Override
  public void afterConfig(Config config) {
    VersionFloor floor = config.limits().floor();
    if (forced) {
      // A recovery may commit one that was only logged, and the checker must know of it.
      bySeq.putIfAbsent(floor.since(), floor.value());
    } else {
      note(floor);
    }
  }

  private void note(VersionFloor floor) {
    if (bySeq.putIfAbsent(floor.since(), floor.value()) == null) {
      cluster.world().coverage().count("version floors raised");
      if (floor.value() <= valueAt(floor.since() - 1)) {
        throw cluster.stuck("the version floor falls in snapshot " + floor.since());
      }
    }
  }

  @Override
  public void afterTask(Machine machine) {
    VersionFloor floor = machine.store().config().map(own -> own.limits().floor()).orElse(null);
    if (floor == null || forced) {
      return;
    }
    note(floor);
    long seq = machine.store().snapshots().newestSeq();
    if (floor.value() != valueAt(seq)) {
      throw cluster.stuck("%s has another version floor in snapshot %d".formatted(machine, seq));
    }
  }

  @Override
  public void afterRoster(Roster roster) {
    forced |= roster.forcedIn().isAfter(Epoch.NONE);
  }

  private long valueAt(long seq) {
    return Objects.requireNonNull(bySeq.floorEntry(seq)).getValue();
  }
}
