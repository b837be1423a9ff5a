package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import tessera.cluster.api.Service;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Roster;
import tessera.sim.cluster.Machine;

/** The coordinators have come back with an old copy of their directories. */
class RolledBackRecordTest extends GroupOfThreeScenario {
  @InBothGroups
  void aStaleNodeBesideEmptyOnesDoesNotRepairIt() {
    start(4);
    Versioned earlier = cluster.coordinator().current();
    takeOver(s1);
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    cast();
    p.kill();
    cluster.awaitPrimaryOtherThan(p);
    cluster.save(W);
    cluster.runFor(ofSeconds(1));
    r.kill();
    List.of(s1, s2).forEach(Machine::wipe);
    cluster.coordinator().rollBackTo(earlier);

    boot(p, s1, s2);
    cluster.runFor(A_WHILE);

    assertThat(roster()).as("the record, without evidence").isEqualTo(Roster.LOST);
    assertThat(cluster.machines()).noneMatch(Machine::isServing);
    boot(r);
    goOnAsANewCluster(r);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aWorkingPrimaryRepairsIt() {
    Roster latest = rollBackTheRecordBehindATakeover();
    cluster.runFor(A_WHILE);

    assertThat(roster()).as("the repaired record").isEqualTo(latest);
    assertRecoversWith(W);
  }

  @InBothGroups
  void standbysDoNotRepairItWithoutTheirPrimary() {
    rollBackTheRecordBehindATakeover();
    s1.cutPower();
    cluster.runFor(A_WHILE);

    assertThat(roster()).as("the record, without evidence").isEqualTo(Roster.LOST);
    assertThat(cluster.await(r.call(Service::cluster)).waitingFor()).containsExactly(s1.name());
    assertRecoversWith(W);
  }

  @InBothGroups
  void itIsRepairedThoughItHasGoneBackPastAForcedRecovery() {
    start(5);
    Versioned earlier = cluster.coordinator().current();
    List.of(andS3(p, s1)).forEach(Machine::kill);
    cluster.runFor(A_WHILE);
    recoverWithout(s2);
    cluster.save(W);
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    Roster latest = roster();

    cluster.coordinator().rollBackTo(earlier);
    cluster.runFor(A_WHILE);

    assertThat(roster()).as("the repaired record").isEqualTo(latest);
    assertRecoversWith(W);
  }

  /** The first group's other members never hear of the second. Gives the second. */
  private Roster rollBackTheRecordBehindATakeover() {
    start(5);
    Versioned earlier = cluster.coordinator().current();
    s2.cutPower();
    takeOver(s1);
    p.cutPower();
    cluster.awaitHealthy();
    cluster.save(W);
    cluster.runFor(ofSeconds(1));
    Roster latest = roster();
    cluster.coordinator().rollBackTo(earlier);
    assertThat(cluster.primary()).isEqualTo(p);
    return latest;
  }
}
