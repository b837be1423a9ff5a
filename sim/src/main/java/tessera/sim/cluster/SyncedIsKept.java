package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.cluster.group.Member;
import tessera.store.Store;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;

/**
 * A node whose disk is sound never loses a promise, nor a committed record that it has synced:
 * neither by a truncation, nor by a power cut, nor by taking a torn write for damage.
 */
final class SyncedIsKept implements Invariant.OfStandings {
  private record Held(Member by, Epoch promised, LogId record) {}

  private final Cluster cluster;
  private final OneHistory history;
  private final Map<Machine, Held> held = new HashMap<>();

  SyncedIsKept(Cluster cluster, OneHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    Held before = held.get(machine);
    if (before != null && machine.lossSince(before.by()) == Machine.Loss.NONE) {
      if (before.promised().isAfter(store.identity().promised())) {
        throw cluster.stuck("%s forgot that it promised %s".formatted(machine, before.promised()));
      }
      if (before.record().compareTo(store.log().last()) > 0 && history.contains(before.record())) {
        throw cluster.stuck("%s lost %s, which it had synced".formatted(machine, before.record()));
      }
    }
    LogId synced = CommittedIsDurable.lastSynced(store);
    LogId record = synced.compareTo(history.last()) < 0 ? synced : history.last();
    if (synced.epoch().leapsFrom(record.epoch()) && !store.log().contains(record)) {
      // A forced epoch outranks records that its log never had.
      record = store.log().committed();
    }
    LogId kept = record;
    machine
        .self()
        .ifPresent(self -> held.put(machine, new Held(self, store.identity().promised(), kept)));
  }
}
