package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.sim.world.SimulatedLoop;
import tessera.store.Store;
import tessera.store.id.LogId;
import tessera.store.log.ValidLogEnd;

/** A node lets go of a log, however damaged, only when another of its own has its commits. */
final class LogOutlastsItsCopying implements Invariant {
  private record Held(SimulatedLoop process, long diskId, LogId committed) {}

  private final Cluster cluster;
  private final OneHistory history;
  private final Map<Machine, Held> held = new HashMap<>();

  LogOutlastsItsCopying(Cluster cluster, OneHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    if (store.recovery().hasFallback()) {
      return;
    }
    var now =
        new Held(machine.loop(), store.identity().diskId(), store.recovery().reach().committed());
    Held before = held.put(machine, now);
    if (before != null
        && before.process.equals(now.process)
        // Finding that records are lost adds one to the id of the same log.
        && Long.compareUnsigned(now.diskId - before.diskId, 1) > 0
        && before.committed.position().value() > ValidLogEnd.FIRST_RECORDS.size()
        && before.committed.position().isAfter(store.recovery().reach().last().position())
        && history.contains(before.committed)) {
      throw cluster.stuck(
          "%s let go of %s before it had a copy".formatted(machine, before.committed));
    }
  }
}
