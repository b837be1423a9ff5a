package tessera.sim.chaos;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tessera.cluster.api.Service;
import tessera.index.Refusal;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.Dice;

/**
 * A blackout under load from which a machine of some groups does not return, and perhaps not the
 * coordinators' data. Every committed record is on two disks, so an operator must be able to
 * recover each group, or without the records found a new cluster, with nothing lost. Nodes restart
 * meanwhile.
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
    boolean inContainers = dice.chance(0.3);
    for (SimulatedGroup group : cluster.groups()) {
      List<Machine> lost = dice.chance(0.7) ? List.of(dice.pick(group.machines())) : List.of();
      lost.forEach(Machine::wipe);
      group.machines().forEach(inContainers ? Machine::moveToOtherHardware : Machine::start);
      if (group.machines().size() > 2 && (!losesRecords || dice.chance(0.5))) {
        lost.forEach(Machine::kill);
      }
    }
    cluster.runFor(SESSION);
    if (losesRecords) {
      foundCluster();
    } else {
      cluster
          .groups()
          .forEach(group -> recover(group, inContainers ? group.machines() : List.of()));
    }
    cluster.machines().forEach(Machine::start);
  }

  private void foundCluster() {
    long oldId = recordedId();
    String refusal = "";
    for (int tries = 0;
        recordedId() == oldId && !cluster.groups().stream().allMatch(this::isLed);
        tries++) {
      if (tries == MOST_TRIES) {
        throw cluster.stuck("nothing is lost, and no cluster can be founded: " + refusal);
      }
      Set<String> names = new TreeSet<>(cluster.running().stream().map(Machine::name).toList());
      refusal =
          request(
              dice.pick(cluster.running()),
              service -> service.foundCluster(names, Set.of()),
              "partitioned clusters founded",
              tries == 0);
    }
    cluster.await(
        "the named nodes move", () -> cluster.running().stream().noneMatch(cluster::isLeftBehind));
    // One that was emptied has joined the old cluster, if it ran at all.
    cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::wipe);
  }

  private long recordedId() {
    return cluster.coordinator().current().record().clusterId();
  }

  /** Gives the refusal, if there is one. */
  private String request(
      Machine asked,
      Function<Service, CompletableFuture<String>> command,
      String success,
      boolean mayRestart) {
    CompletableFuture<String> result = asked.call(command);
    if (mayRestart && dice.chance(0.5)) {
      cluster.world().runUntil(result::isDone, Duration.ofMillis(dice.spread(5, 45_000)));
      restartOtherThan(asked);
    }
    cluster.world().runUntil(result::isDone, PATIENCE);
    try {
      cluster.await(result);
      cluster.world().coverage().count(success);
      return "";
    } catch (Refusal refused) {
      cluster.runFor(Duration.ofSeconds(5));
      return refused.detail();
    }
  }

  private void restartOtherThan(Machine asked) {
    List<Machine> victims =
        dice.pick(cluster.groups()).running().stream()
            .filter(machine -> !machine.equals(asked) && dice.chance(0.7))
            .toList();
    victims.forEach(Machine::cutPower);
    cluster.runFor(dice.millis(10, 1_500));
    victims.forEach(Machine::start);
    cluster.world().coverage().add("restarts during a recovery", victims.size());
  }

  private void recover(SimulatedGroup group, List<Machine> moved) {
    Set<String> oldMachines =
        Set.copyOf(moved.stream().map(each -> "old-machine-of-" + each.name()).toList());
    String refusal = "";
    for (int tries = 0; tries < MOST_TRIES && !isLed(group); tries++) {
      Machine best =
          group.running().stream()
              .max(
                  Comparator.comparing(
                      machine -> machine.store().recovery().validEnd().beforeOpening()))
              .orElseThrow();
      refusal =
          request(
              best,
              service -> service.forceRecovery(oldMachines),
              group.id().ordersWrites() ? "primaries recovered" : "partitions recovered",
              tries == 0);
    }
    if (!isLed(group)) {
      throw cluster.stuck(group + " has lost nothing, and cannot be recovered: " + refusal);
    }
  }

  private boolean isLed(SimulatedGroup group) {
    return group.roster().primary().filter(run -> cluster.machine(run).is(run)).isPresent();
  }
}
