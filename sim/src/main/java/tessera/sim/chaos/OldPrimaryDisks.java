package tessera.sim.chaos;

import java.util.List;
import tessera.cluster.group.Roster;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedDisk.Backup;

/**
 * The whole of the primary's group returns, under load, with disk images that lack rounds. It must
 * wait until it has its own disks again.
 */
record OldPrimaryDisks(Cluster cluster, Dice dice) {
  void strike() {
    List<Machine> group = cluster.primaryGroup().running();
    List<Backup> images = group.stream().map(Machine::backup).toList();
    // A round may be logged and not yet committed.
    long imagedRound = 1 + cluster.primary().store().rounds().committed();
    cluster.runFor(dice.millis(100, 3_000));
    if (cluster.partition(0).leader().store().rounds().committed() <= imagedRound) {
      return;
    }
    group.forEach(Machine::cutPower);
    List<Backup> own = group.stream().map(Machine::backup).toList();
    Roster before = cluster.primaryGroup().roster();
    restartOn(group, images);
    cluster.runFor(dice.millis(3_000, 12_000));
    if (!cluster.primaryGroup().roster().members().equals(before.members())) {
      throw cluster.stuck("a primary has taken over without rounds that the partitions have");
    }
    group.forEach(Machine::cutPower);
    restartOn(group, own);
    cluster.world().coverage().count("primary's groups with old disks");
  }

  private static void restartOn(List<Machine> group, List<Backup> disks) {
    for (int i = 0; i < group.size(); i++) {
      group.get(i).rollBack(disks.get(i));
      group.get(i).start();
    }
  }
}
