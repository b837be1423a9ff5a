package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/**
 * A cluster id and a seq never name two states that nodes serve, whatever an operator has forced or
 * founded. The epoch that logged the seq stands for the state, since {@link OneHistory} compares
 * each epoch's records.
 */
final class OneStatePerSeq implements Invariant.OfStandings {
  private record Name(long clusterId, long seq) {}

  private final Cluster cluster;
  private final Map<Name, Epoch> loggedIn = new HashMap<>();

  OneStatePerSeq(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void afterTask(Machine machine) {
    if (machine.isServing()) {
      machine.store().snapshots().newestToken().ifPresent(token -> check(machine, token));
    }
  }

  private void check(Machine machine, Token served) {
    if (served.seq() == 0 && machine.store().identity().groupId().isPartitioned()) {
      // Before the first round each group has only its own epochs, and nothing was written.
      return;
    }
    Epoch first = loggedIn.putIfAbsent(new Name(served.clusterId(), served.seq()), served.epoch());
    if (first != null && !first.equals(served.epoch())) {
      throw cluster.stuck(
          "seq %d of cluster %d names two states: that of epoch %s, and on %s that of epoch %s"
              .formatted(served.seq(), served.clusterId(), first, machine, served.epoch()));
    }
  }
}
