package tessera.sim.chaos;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.cluster.api.ClusterStatus.Tolerance;
import tessera.cluster.api.Service;
import tessera.cluster.group.Group;
import tessera.sim.client.Clients;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.Machine.Loss;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.Tear;
import tessera.sim.world.World;
import tessera.store.id.LogId;

/**
 * Two members or a whole zone of a healthy cluster are lost at once, under load. The rest must soon
 * commit again, with no operator. The lost machines then return, some with old or empty disks.
 */
final class Outage {
  private static final Duration LONGEST_GAP = Duration.ofSeconds(3);

  private final Cluster cluster;
  private final World world;
  private final Clients clients;
  private final Dice dice;
  private final Map<Machine, Backup> oldDisks = new LinkedHashMap<>();

  /** To be made before the storm, during which it copies the disks. */
  Outage(Cluster cluster, Clients clients, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.clients = clients;
    this.dice = dice;
    for (Machine machine : cluster.machines()) {
      world.after(dice.millis(2_000, 8_000), () -> oldDisks.put(machine, machine.backup()));
    }
  }

  void strike() {
    // Damage that has yet to be found would be one more loss.
    if (cluster.machines().stream().anyMatch(each -> each.wasEverDamaged() || !each.isRunning())) {
      return;
    }
    String zone = zoneOf(dice.chance(0.5) ? cluster.primary() : dice.pick(cluster.machines()));
    List<Machine> inZone =
        cluster.machines().stream().filter(each -> zoneOf(each).equals(zone)).toList();
    awaitFullTolerance();
    if (hasTwoOutside(zone) && dice.chance(0.7)) {
      cluster.await(
          "no commit set lies within " + zone, () -> cluster.isHealthy() && canSpare(zone));
      world.coverage().count("outages of a zone");
      lose(inZone);
    } else if (cluster.standbys().size() == 3) {
      world.coverage().count("outages of two nodes");
      var pairs = Group.subsets(cluster.coordinator().roster().members(), 2).toList();
      lose(dice.pick(pairs).stream().map(cluster::machine).toList());
    }
  }

  /** The status must come to promise all that the nodes and their zones allow, and no more. */
  private void awaitFullTolerance() {
    long endNanos = world.nanos() + Cluster.PATIENCE.toNanos();
    while (true) {
      Tolerance said =
          cluster.await(dice.pick(cluster.machines()).call(Service::cluster)).tolerance();
      var allowed =
          new Tolerance(
              cluster.standbys().size() - 1,
              cluster.machines().stream().map(Outage::zoneOf).allMatch(this::hasTwoOutside));
      if (said.equals(allowed) && cluster.isHealthy()) {
        return;
      }
      if (world.nanos() > endNanos) {
        throw cluster.stuck(
            "the status says %s, where the nodes allow %s".formatted(said, allowed));
      }
      world.runFor(Duration.ofMillis(100));
    }
  }

  private boolean hasTwoOutside(String zone) {
    return cluster.machines().stream().filter(each -> !zoneOf(each).equals(zone)).count() >= 2;
  }

  private boolean canSpare(String zone) {
    return cluster.group().orElseThrow().commitSets().stream()
        .noneMatch(set -> set.stream().allMatch(member -> member.zone().equals(zone)));
  }

  private void lose(List<Machine> lost) {
    clients.expectTrouble(Cluster.PATIENCE);
    LogId before = cluster.primary().store().log().last();
    boolean hitsGroup = !cluster.replicas().containsAll(lost);
    for (Machine machine : lost) {
      if (dice.chance(0.7)) {
        machine.cutPower(Tear.any(dice));
      } else {
        machine.kill();
      }
    }
    // A new group is logged, so there is a record to commit however idle the sellers are.
    if (hitsGroup && !world.runUntil(() -> hasCommittedAfter(before), LONGEST_GAP)) {
      throw cluster.stuck(
          "nothing is committed %d s after the loss of %s"
              .formatted(LONGEST_GAP.toSeconds(), lost));
    }
    world.runFor(dice.millis(10, 3_000));
    lost.forEach(this::bringBack);
  }

  private boolean hasCommittedAfter(LogId before) {
    return cluster.running().stream()
        .anyMatch(each -> each.store().log().committed().compareTo(before) > 0);
  }

  private void bringBack(Machine machine) {
    Loss loss = dice.pick(List.of(Loss.values()));
    if (loss != Loss.NONE && new FaultModel(cluster).allows(machine, loss)) {
      world.coverage().count("disks after an outage: " + loss);
      if (loss == Loss.OLD) {
        machine.rollBack(oldDisks.getOrDefault(machine, Backup.EMPTY));
      } else {
        machine.wipe();
      }
    }
    machine.start();
  }

  private static String zoneOf(Machine machine) {
    return machine.self().orElseThrow().zone();
  }
}
