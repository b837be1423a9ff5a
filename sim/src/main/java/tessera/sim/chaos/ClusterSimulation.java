package tessera.sim.chaos;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tessera.sim.client.Clients;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.World;

/** One seed: clients on a cluster through a storm, and then the calm in which it must recover. */
public final class ClusterSimulation {
  public static final List<String> REQUIRED_COVERAGE =
      Stream.concat(
              Stream.of(
                  "takeovers",
                  "claims in doubt",
                  "stores reset",
                  "forced recoveries",
                  "working primaries passed",
                  "records lost",
                  "records rolled back",
                  "records written again",
                  "recoveries that need a new cluster",
                  "new clusters",
                  "changes of standbys",
                  "groups of 1 listed",
                  "groups of 4 listed",
                  "outages of two nodes",
                  "outages of a zone",
                  "disks after an outage: OLD",
                  "disks after an outage: EMPTY",
                  "handovers done",
                  "changes of limits",
                  "formats raised",
                  "schemas widened",
                  "re-indexes",
                  "searches by vector",
                  "changes of synonyms",
                  "version floors raised",
                  "merges replayed",
                  "commits with patches in place",
                  "commits with a segment that was built ahead",
                  "writes: precondition_failed",
                  "merges that carry patches over",
                  "merges with rounds",
                  "images installed",
                  "files copied",
                  "repairs that kept the log",
                  "truncations",
                  "exports resumed",
                  "exports cut: snapshot_expired",
                  "reads: lagging",
                  "writes: outcome_unknown"),
              Stream.of(Fault.values()).map(fault -> "faults: " + fault.label()))
          .toList();

  private final World world;
  private final Dice dice;
  private final Cluster cluster;
  private final FaultModel model;
  private final Recovery recovery;

  private ClusterSimulation(World world) {
    this.world = world;
    dice = world.dice().fork();
    cluster = new Cluster(world, Layout.draw(dice));
    model = new FaultModel(cluster);
    recovery = new Recovery(cluster, dice);
  }

  public static void run(World world) {
    new ClusterSimulation(world).run();
  }

  static void startUnevenly(Cluster cluster, Dice dice) {
    for (Machine machine : cluster.machines()) {
      machine.setJobTime(Duration.ofNanos(dice.spread(100_000, 3_000_000)));
      cluster.world().after(dice.millis(1, 1_000), machine::start);
    }
  }

  private void run() {
    world.note(cluster.layout()::toString);
    cluster.network().setLatency(Duration.ofNanos(dice.spread(50_000, 2_000_000)));
    Rollout rollout = dice.chance(0.1) ? new Rollout(cluster, dice.fork()) : null;
    startUnevenly(cluster, dice);
    RecordLoss recordLoss = new RecordLoss(cluster, dice.fork());
    Clients clients = new Clients(cluster);
    clients.allowDependentLines();
    Outage outage = new Outage(cluster, clients, dice.fork());
    Storm storm = new Storm(cluster, clients);
    storm.start();
    world.runFor(Duration.ofSeconds(dice.between(8, 25)));
    storm.stop();
    if (rollout != null) {
      rollout.finishUnder(clients, storm, recovery);
    }
    if (cluster.machines().size() >= 3 && dice.chance(0.12) && recovery.happensByItself()) {
      outage.strike();
    }
    if (cluster.machines().size() >= 3 && dice.chance(0.2)) {
      loseMachines(clients);
    } else if (dice.chance(0.15) && recovery.happensByItself() && model.canSpareACommitSet()) {
      passAWorkingCommitSet(clients);
      return;
    } else if (dice.chance(0.1) && recovery.happensByItself()) {
      clients.expectTrouble(Cluster.PATIENCE.multipliedBy(2));
      if (!recordLoss.strike()) {
        clients.checkUnfinished();
        new ForcedRecovery(cluster, List.of()).force(clients);
        return;
      }
    }
    clients.stop();
    if (recovery.needsNoForce()) {
      clients.finish();
      new Tidiness(cluster).require(dice.chance(0.01));
      if (rollout == null && model.canSpareACommitSet() && dice.chance(0.2)) {
        new UnseenGroup(cluster, dice).passBy();
      } else if (cluster.standbys().size() > 1 && model.canSpareACommitSet() && dice.chance(0.1)) {
        new ReturningStandby(cluster, dice).strike();
      }
    } else {
      clients.checkUnfinished();
      new ForcedRecovery(cluster, List.of()).force(clients);
    }
  }

  /** A commit set is cut off, and may stand still for a time. The others recover. */
  private void passAWorkingCommitSet(Clients clients) {
    List<Machine> passed = model.drawCommitSet(dice);
    clients.expectTrouble(Cluster.PATIENCE.multipliedBy(3));
    var cut = Cluster.around(passed.toArray(Machine[]::new));
    var _ = dice.chance(0.5) ? cluster.network().drop(cut) : cluster.network().reject(cut);
    cluster
        .coordinator()
        .impose(
            dice.pick(List.of(Fate.REFUSED, Fate.LOST, Fate.NO_QUORUM)),
            call -> passed.contains(cluster.machine(call.node())));
    world.runFor(dice.millis(1_500, 5_000));
    clients.checkUnfinished();
    if (dice.chance(0.3)) {
      passed.forEach(Machine::pause);
      world.after(dice.millis(20_000, 70_000), () -> passed.forEach(Machine::resume));
    }
    boolean onCopies = dice.chance(0.2);
    if (onCopies) {
      world.coverage().count("recoveries on copies");
      cluster.running().stream()
          .filter(each -> !passed.contains(each))
          .forEach(Machine::moveToOtherHardware);
      world.runFor(Duration.ofSeconds(3));
    }
    world.coverage().count("working primaries passed");
    long oldId = cluster.coordinator().current().record().clusterId();
    new ForcedRecovery(cluster, passed).force(clients);
    if (onCopies && cluster.coordinator().current().record().clusterId() == oldId) {
      throw cluster.stuck("copies have passed a group that they cannot fence");
    }
  }

  /** One, or a commit set that was cut off just before, and so may take writes with it. */
  private void loseMachines(Clients clients) {
    // Machines that a blackout stopped come back one by one, and these must not be among them.
    world.runFor(Duration.ofSeconds(2));
    clients.expectTrouble(Cluster.PATIENCE);
    Machine[] lost =
        model.canSpareACommitSet() && dice.chance(0.5)
            ? model.drawCommitSet(dice).toArray(Machine[]::new)
            : new Machine[] {dice.pick(cluster.machines())};
    cluster.network().drop(Cluster.around(lost));
    world.runFor(dice.millis(1, 1_000));
    Stream.of(lost).forEach(Machine::cutPower);
    cluster.heal();
    world.coverage().add("machines lost", lost.length);
  }
}
