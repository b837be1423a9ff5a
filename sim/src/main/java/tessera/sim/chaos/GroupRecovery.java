package tessera.sim.chaos;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tessera.cluster.api.Service;
import tessera.index.Refusal;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.Dice;

/**
 * A blackout under load from which a machine of some groups does not return, and perhaps not the
 * coordinators' data. Every committed record is on two disks, so an operator must be able to
 * recover each group with nothing lost.
 */
record GroupRecovery(Cluster cluster, Dice dice) {
  private static final Duration SESSION = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int MOST_TRIES = 4;

  /** An earlier fault must not have spoiled the other disk. */
  boolean isPossible() {
    return cluster.machines().stream().noneMatch(Machine::wasEverDamaged);
  }

  void strike(Runnable onBlackout) {
    cluster.runFor(dice.millis(2_000, 3_000));
    cluster.running().forEach(Machine::cutPower);
    onBlackout.run();
    boolean losesRecords = dice.chance(0.5);
    if (losesRecords) {
      cluster.coordinator().loseAll();
    }
    for (SimulatedGroup group : cluster.groups()) {
      List<Machine> lost = dice.chance(0.7) ? List.of(dice.pick(group.machines())) : List.of();
      lost.forEach(Machine::wipe);
      group.machines().forEach(Machine::start);
      if (group.machines().size() > 2 && (!losesRecords || dice.chance(0.5))) {
        lost.forEach(Machine::kill);
      }
    }
    cluster.runFor(SESSION);
    cluster.groups().forEach(this::recover);
    cluster.machines().forEach(Machine::start);
  }

  private void recover(SimulatedGroup group) {
    String refusal = "";
    for (int tries = 0; tries < MOST_TRIES && !isLed(group); tries++) {
      Machine best =
          group.running().stream()
              .max(Comparator.comparing(machine -> machine.store().validEnd().beforeOpening()))
              .orElseThrow();
      CompletableFuture<String> result = best.call(Service::forceRecovery);
      cluster.world().runUntil(result::isDone, PATIENCE);
      try {
        cluster.await(result);
        cluster
            .world()
            .coverage()
            .count(group.id().ordersWrites() ? "primaries recovered" : "partitions recovered");
      } catch (Refusal refused) {
        refusal = refused.detail();
        cluster.runFor(Duration.ofSeconds(5));
      }
    }
    if (!isLed(group)) {
      throw cluster.stuck(group + " has lost nothing, and cannot be recovered: " + refusal);
    }
  }

  private boolean isLed(SimulatedGroup group) {
    return group.roster().primary().filter(run -> cluster.machine(run).is(run)).isPresent();
  }
}
