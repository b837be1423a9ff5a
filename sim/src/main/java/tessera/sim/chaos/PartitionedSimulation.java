package tessera.sim.chaos;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tessera.sim.client.Clients;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.Dice;
import tessera.sim.world.World;

/** One seed on three partitions: a storm, perhaps a larger blow, and then the calm. */
public final class PartitionedSimulation {
  public static final List<String> REQUIRED_COVERAGE =
      Stream.concat(
              Stream.of(
                  "takeovers",
                  "claims in doubt",
                  "stores reset",
                  "handovers done",
                  "records lost",
                  "records rolled back",
                  "records written again",
                  "rows lost",
                  "partitions recovered",
                  "partitioned clusters founded",
                  "restarts during a recovery",
                  "primary's groups with old disks",
                  "groups cut off",
                  "clusters that placed their nodes",
                  "rounds with lines for 3 partitions",
                  "rounds while a partition trails",
                  "changes of limits",
                  "changes of synonyms",
                  "version floors raised",
                  "merges replayed",
                  "images installed",
                  "repairs that kept the log",
                  "truncations",
                  "exports resumed",
                  "reads: lagging",
                  "writes: precondition_failed",
                  "writes: outcome_unknown"),
              Stream.of(Fault.values()).map(fault -> "faults: " + fault.label()))
          .toList();

  private static final int PARTITIONS = 3;

  private final World world;
  private final Dice dice;
  private final Cluster cluster;
  private final Recovery recovery;

  private PartitionedSimulation(World world) {
    this.world = world;
    dice = world.dice().fork();
    int rows = dice.pick(List.of(2, 2, 3, 3, 3, 3, 4, 5));
    cluster = new Cluster(world, Layout.draw(dice).withNodes(rows).withPartitions(PARTITIONS));
    recovery = new Recovery(cluster, dice);
  }

  public static void run(World world) {
    new PartitionedSimulation(world).run();
  }

  private void run() {
    world.note(cluster.layout()::toString);
    cluster.network().setLatency(Duration.ofNanos(dice.spread(50_000, 2_000_000)));
    if (dice.chance(0.1)) {
      world.coverage().count("clusters that placed their nodes");
      cluster.machines().forEach(Machine::leavePlacementToTheCluster);
    }
    Rollout rollout = dice.chance(0.1) ? new Rollout(cluster, dice.fork()) : null;
    ClusterSimulation.startUnevenly(cluster, dice);
    RecordLoss recordLoss = new RecordLoss(cluster, dice.fork());
    Clients clients = new Clients(cluster);
    clients.allowDependentLines();
    Storm storm = new Storm(cluster, clients);
    storm.start();
    world.runFor(Duration.ofSeconds(dice.between(8, 25)));
    storm.stop();
    if (rollout != null) {
      rollout.finishUnder(clients, storm, recovery);
    }
    if (dice.chance(0.35) && recovery.happensByItself()) {
      clients.expectTrouble(Cluster.PATIENCE.multipliedBy(2));
      if (dice.chance(0.4)) {
        loseARow();
      } else if (dice.chance(0.6)) {
        cutOffAGroup();
      } else if (!recordLoss.strike()) {
        clients.checkUnfinished();
        return;
      }
    } else {
      perhapsRecoverByForce(clients);
    }
    clients.stop();
    if (recovery.needsNoForce()) {
      clients.finish();
      new Tidiness(cluster).require(dice.chance(0.01));
    } else {
      clients.checkUnfinished();
    }
  }

  private void perhapsRecoverByForce(Clients clients) {
    var blow = new GroupRecovery(cluster, dice);
    if (dice.chance(0.25) && blow.isPossible() && recovery.happensByItself()) {
      clients.expectTrouble(Duration.ofMinutes(15));
      blow.strike(clients::stop);
    } else if (dice.chance(0.15) && blow.isPossible() && recovery.happensByItself()) {
      clients.expectTrouble(Cluster.PATIENCE.multipliedBy(2));
      new OldPrimaryDisks(cluster, dice).strike();
    }
  }

  /** One machine of each group that can spare it, for good. */
  private void loseARow() {
    // Machines that a blackout stopped come back one by one, and these must not be among them.
    world.runFor(Duration.ofSeconds(2));
    for (SimulatedGroup group : cluster.groups()) {
      if (group.running().size() >= 3) {
        (dice.chance(0.5) ? group.leader() : dice.pick(group.machines())).cutPower();
      }
    }
    world.coverage().add("rows lost", cluster.layout().nodes() >= 3 ? 1 : 0);
    world.runFor(dice.millis(1_000, 6_000));
  }

  /** It goes on working by itself, often for longer than the window of rounds. */
  private void cutOffAGroup() {
    var cut = Cluster.around(cluster.drawGroup(dice).machines().toArray(Machine[]::new));
    var rule = dice.chance(0.5) ? cluster.network().drop(cut) : cluster.network().hold(cut);
    world.coverage().count("groups cut off");
    world.runFor(dice.millis(1_000, 15_000));
    rule.lift();
    world.runFor(dice.millis(100, 3_000));
  }
}
