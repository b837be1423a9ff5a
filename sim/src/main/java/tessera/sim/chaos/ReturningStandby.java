package tessera.sim.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedCoordinator.Fate;

/**
 * A commit set works on behind a cut, while the others are forced to recover. At any moment of
 * that, the standby that they have fenced restarts inside the cut, from a disk without the fence.
 * The recovery may fail or succeed, but the invariants must hold.
 */
record ReturningStandby(Cluster cluster, Dice dice) {
  void strike() {
    Machine standby = dice.pick(cluster.standbys());
    List<Machine> inside = new ArrayList<>(cluster.standbys());
    inside.remove(standby);
    inside.add(cluster.primary());
    var old = standby.backup();
    var cut = cluster.network().reject(Cluster.around(inside.toArray(Machine[]::new)));
    cluster
        .coordinator()
        .impose(Fate.REFUSED, call -> inside.contains(cluster.machine(call.node())));
    cluster.runFor(dice.millis(1_500, 5_000));

    Set<String> givenUp = new TreeSet<>(inside.stream().map(Machine::name).toList());
    var _ =
        dice.pick(cluster.running().stream().filter(each -> !inside.contains(each)).toList())
            .call(service -> service.forceRecovery(givenUp));
    cluster.runFor(Duration.ofMillis(dice.between(1, 45_000)));

    standby.rollBack(old);
    inside.add(standby);
    cut.lift();
    cluster.network().reject(Cluster.around(inside.toArray(Machine[]::new)));
    standby.start();
    cluster.runFor(Duration.ofSeconds(40));
    cluster.world().coverage().count("standbys that return to a primary behind a cut");
  }
}
