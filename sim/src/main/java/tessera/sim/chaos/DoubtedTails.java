package tessera.sim.chaos;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tessera.cluster.env.Message.Decline;
import tessera.cluster.env.Message.Follow;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.LogId;

/**
 * A node that missed a takeover in doubt keeps any write that the takeover lacked, and waits for an
 * operator. Within the fault model no such write was committed, so this one empties its disk. It
 * goes by what the checkers have seen, and not by the parent's word: a node that is declined for
 * any other reason stays as it is, and the cluster then fails to recover.
 */
final class DoubtedTails {
  private final Cluster cluster;
  private final Map<Long, LogId> writesBySession = new HashMap<>();

  private DoubtedTails(Cluster cluster) {
    this.cluster = cluster;
  }

  static void attendTo(Cluster cluster) {
    cluster.network().observe(new DoubtedTails(cluster)::onSent);
  }

  private void onSent(Packet packet) {
    if (packet.message() instanceof Follow follow && follow.lastWrite() != null) {
      writesBySession.put(follow.session(), follow.lastWrite());
    } else if (packet.message() instanceof Decline(long session, Decline.Reason reason)
        && reason == Decline.Reason.DIVERGED
        && writesBySession.containsKey(session)) {
      LogId write = Objects.requireNonNull(writesBySession.remove(session));
      cluster
          .world()
          .after(Duration.ofSeconds(1), () -> empty(cluster.machine(packet.to()), write));
    }
  }

  private void empty(Machine machine, LogId write) {
    if (machine.isRunning()
        && cluster.hasDoubtedTail(machine, write)
        && new FaultModel(cluster).allows(machine, Machine.Loss.EMPTY)) {
      cluster.world().coverage().count("tails kept for an operator");
      machine.wipe();
      machine.start();
    }
  }
}
