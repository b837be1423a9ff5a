package tessera.sim.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Roster;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.Dice;

/**
 * The coordinators come back empty or with an earlier record, and stale nodes may meet them first.
 */
final class RecordLoss {
  /** Long enough for any takeover or repair that could happen. */
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  /** By then a group's members must have its roster on their disks. */
  private static final Duration TO_LOG_A_ROSTER = Duration.ofMillis(500);

  private final Cluster cluster;
  private final Dice dice;

  /** The one whose record may go back. A loss is of all groups' records. */
  private final SimulatedGroup group;

  private final List<Versioned> records = new ArrayList<>();
  private final Map<SimulatedGroup, Long> changedNanos = new HashMap<>();
  private final Set<SimulatedGroup> justChanged = new HashSet<>();

  /** To be made before any machine starts. */
  RecordLoss(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
    group = cluster.drawGroup(dice);
    cluster
        .coordinator()
        .observe(group.id(), _ -> records.add(cluster.coordinator().current(group.id())));
    for (SimulatedGroup each : cluster.groups()) {
      cluster
          .coordinator()
          .observe(each.id(), _ -> changedNanos.put(each, cluster.world().nanos()));
    }
  }

  /** Strikes a healthy cluster, and starts every machine. Gives whether the record is back. */
  boolean strike() {
    cluster.runFor(Duration.ofSeconds(1));
    Roster knownToAll = group.roster();
    // Nothing could tell on a record that is as new as the stalest node, or that lists no group.
    List<Versioned> earlier =
        records.stream()
            .filter(each -> knownToAll.isAfter(each.record().roster()))
            .filter(each -> each.record().roster().group() != null)
            .toList();
    Machine stale = group.leader();
    if (dice.chance(0.5)) {
      stale.kill();
      cluster.runFor(dice.millis(100, 8_000));
    }
    double share = dice.pick(List.of(0.0, 0.3, 1.0));
    double emptied = dice.pick(List.of(0.0, 0.7));
    for (Machine machine : cluster.running()) {
      if (dice.chance(share)) {
        machine.kill();
        if (dice.chance(emptied) && new FaultModel(cluster).allows(machine, Machine.Loss.EMPTY)) {
          machine.wipe();
        }
      }
    }
    Map<SimulatedGroup, Roster> newest = new LinkedHashMap<>();
    cluster.groups().forEach(each -> newest.put(each, each.roster()));
    changedNanos.forEach(
        (each, nanos) -> {
          if (cluster.world().nanos() - nanos < TO_LOG_A_ROSTER.toNanos()) {
            justChanged.add(each);
          }
        });
    if (earlier.isEmpty() || dice.chance(0.3)) {
      cluster.world().coverage().count("records lost");
      cluster.coordinator().loseAll();
    } else {
      cluster.world().coverage().count("records rolled back");
      cluster.coordinator().rollBackTo(dice.pick(earlier));
    }
    stale.start();
    cluster.machines().stream().filter(_ -> dice.chance(0.6)).forEach(Machine::start);
    cluster.runFor(dice.millis(1_000, 15_000));
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);
    return newest.entrySet().stream().allMatch(each -> isBack(each.getKey(), each.getValue()));
  }

  private boolean isBack(SimulatedGroup struck, Roster newest) {
    if (!struck.roster().isLost()) {
      cluster.world().coverage().count("records written again");
      return true;
    }
    FaultModel model = new FaultModel(cluster);
    // A claimant may die before it hears that its group is listed. All then know only of a claim.
    if (newest.primary().isPresent()
        && (!justChanged.contains(struck)
            || newest.witnesses().stream().anyMatch(each -> cluster.machine(each).knows(newest)))
        && newest.witnesses().stream().allMatch(model::runsWithItsDisk)
        && !hasProposedALaterGroup(newest)) {
      throw cluster.stuck("the whole group runs with its disks, and the record is still lost");
    }
    return false;
  }

  /** Its primary cannot know that the request never arrived. */
  private boolean hasProposedALaterGroup(Roster newest) {
    return cluster.machine(newest.primary().orElseThrow()).store().identity().proposedRevision()
        == newest.revision() + 1;
  }
}
