package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Roster;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.store.id.Token;

/** The coordinators have lost their data, and {@code init --cluster-id} has been run. */
class LostRecordTest extends GroupOfThreeScenario {
  @InBothGroups
  void emptyNodesBeginNoHistoryAndTheSurvivorsIsKept() {
    start(3);
    Token w = cluster.save(W).token();
    cluster.awaitHealthy();
    s2.kill();
    List.of(p, s1).forEach(Machine::wipe);
    cluster.coordinator().loseAll();

    boot(p, s1);
    assertNobodyLeads();
    assertThat(waitingFor(p)).isNotEmpty();
    boot(s2);
    assertNobodyLeads();
    assertThat(waitingFor(s2)).containsExactlyInAnyOrder(p.name(), s1.name());

    goOnAsANewCluster(s2);
    assertRecoversWith(W);
    assertThat(refusalOf(p, after(w))).isEmpty();
  }

  @InBothGroups
  void norDoTheyAfterAnEarlierReleasesInit() {
    start(3);
    cluster.save(W);
    cluster.awaitHealthy();
    s2.kill();
    List.of(p, s1).forEach(Machine::wipe);
    cluster.coordinator().loseAllToAnEarlierInit();

    boot(p, s1);
    assertNobodyLeads();

    boot(s2);
    goOnAsANewCluster(s2);
    assertRecoversWith(W);
  }

  @InBothGroups
  void nodesWithDataTakeAnEarlierInitForThisReleases() {
    start(3);
    cluster.save(W);
    cluster.awaitHealthy();
    cluster.machines().forEach(Machine::kill);
    s2.wipe();
    cluster.coordinator().loseAllToAnEarlierInit();

    boot(s2);
    cluster.runFor(A_WHILE);
    boot(andS3(p, s1));
    assertNobodyLeads();

    goOnAsANewCluster(p);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aStaleNodeDoesNotWriteItsRecordOverThatOfAnEarlierInit() {
    start(4);
    Machine stale = p;
    Machine newest = r;
    List<Machine> successors = List.of(s1, s2);
    stale.kill();
    cluster.awaitPrimaryOtherThan(stale);
    cluster.save(W);
    cluster.runFor(ofSeconds(1));
    newest.kill();
    successors.forEach(Machine::wipe);
    cluster.coordinator().loseAllToAnEarlierInit();

    boot(stale);
    successors.forEach(this::boot);
    assertNobodyLeads();

    boot(newest);
    goOnAsANewCluster(newest);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aRecordThatAStaleNodeOfAnEarlierReleaseHasWrittenIsNotBelieved() {
    start(4);
    Roster stale = roster();
    p.kill();
    cluster.awaitPrimaryOtherThan(p);
    cluster.save(W);
    cluster.runFor(ofSeconds(1));
    r.kill();
    List.of(andS3(s1, s2)).forEach(Machine::wipe);
    cluster.coordinator().loseAllToAnEarlierInit();
    var unleased =
        new Roster(
            stale.epoch(),
            stale.revision(),
            null,
            stale.group(),
            stale.forcedIn(),
            null,
            null,
            null);
    cluster
        .coordinator()
        .rollBackTo(new Versioned(cluster.coordinator().current().record().with(unleased), 1));

    boot(andS3(s1, s2, p));
    assertNobodyLeads();

    boot(r);
    goOnAsANewCluster(r);
    assertRecoversWith(W);
  }

  @InBothGroups
  void anOldPrimaryThatRestartsAndEmptyNodesReuseNoEpochOfItsSuccessor() {
    loseTheSuccessors(/* restarted= */ true);
  }

  @InBothGroups
  void anOldPrimaryThatRunsOnAndEmptyNodesReuseNoEpochOfItsSuccessor() {
    loseTheSuccessors(/* restarted= */ false);
  }

  private void loseTheSuccessors(boolean restarted) {
    start(3);
    drop(around(p));
    cutFromCoordinator(p);
    cluster.awaitPrimaryOtherThan(p);
    Token lost = cluster.save(W).token();
    List.of(andS3(s1, s2)).forEach(Machine::wipe);
    cluster.coordinator().loseAll();
    if (restarted) {
      p.restart();
    }
    cluster.runFor(ofSeconds(1));
    cluster.heal();

    boot(andS3(s1, s2));
    assertNobodyLeads();
    assertThat(waitingFor(p)).map(cluster::machine).containsExactlyInAnyOrder(andS3(s1, s2));

    goOnAsANewCluster(p);
    assertRecoversWith("first");
    assertThat(cluster.save("next").token().clusterId()).isNotEqualTo(lost.clusterId());
    assertThat(refusalOf(p, after(lost))).contains(Code.WRITE_LOST);
  }

  @InBothGroups
  void aRecoveryThatNoNodeRemembersSharesNoTokenWithTheNextHistory() {
    Token lost = replaceTheGroupAndLoseTheRecord(Machine::kill);
    List.of(s2, r).forEach(Machine::wipe);
    boot(p, s1, s2, r);
    assertNobodyLeads();

    goOnAsANewCluster(s1);

    assertRecoversWithout(W);
    assertThat(cluster.save("next").token().clusterId()).isNotEqualTo(lost.clusterId());
    assertThat(refusalOf(p, after(lost))).contains(Code.WRITE_LOST);
  }

  @InBothGroups
  void aPrimaryUnderItsLeaseWritesTheRecordAgainWithoutOneStandby() {
    start(3);
    var before = roster();
    s2.cutPower();
    cluster.coordinator().loseAll();
    cluster.runFor(A_WHILE);

    cluster.save(W);

    assertThat(roster().epoch()).isEqualTo(before.epoch());
  }

  @InBothGroups
  void aWorkingPrimaryWritesTheRecordAgainAndStays() {
    start(4);
    var before = roster();
    cluster.coordinator().loseAll();

    cluster.await("the record is back", () -> roster().equals(before));

    cluster.save(W);
    cluster.runFor(A_WHILE);
    assertThat(roster()).isEqualTo(before);
  }

  @InBothGroups
  void aWholeGroupThatRestartsWithItsDisksGoesOnByItself() {
    start(3);
    Token w = cluster.save(W).token();
    takeOver(s1);
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();

    boot(p, s1, s2);

    assertRecoversWith(W);
    assertThat(refusalOf(s2, after(w))).isEmpty();
  }

  @InBothGroups
  void aGroupThatARecoveryHasReplacedWaitsForTheNodeThatItWentOnFrom() {
    replaceTheGroupAndLoseTheRecord(Machine::kill);

    boot(andS3(p, s1));

    assertOnlyTheLaterGroupGoesOn();
  }

  @InBothGroups
  void soDoesOneThatHasOnlyStoodStill() {
    replaceTheGroupAndLoseTheRecord(Machine::pause);

    List.of(andS3(p, s1)).forEach(Machine::resume);

    assertOnlyTheLaterGroupGoesOn();
  }

  @Test
  void aGroupThatLostPowerAsItListedAStandbyDoesNotGoOnWithoutIt() {
    startTheFirst(2, 4);
    Machine newcomer = cluster.machine("n3");
    Machine second = cluster.machine("n4");
    imposeOnListing(Fate.UNANSWERED, p);
    newcomer.start();
    cluster.await(newcomer + " is listed", () -> roster().lists(newcomer.name()));
    List.of(p, s1).forEach(Machine::cutPower);
    cluster.heal();
    boot(second);
    cluster.runFor(A_WHILE);
    recoverWithout(newcomer, p, s1);
    cluster.save(W);
    List.of(newcomer, second).forEach(Machine::kill);
    cluster.coordinator().loseAll();

    boot(p, s1);
    assertNobodyLeads();
    assertThat(waitingFor(s1)).containsExactly("tessera recover --new-cluster");

    assertRecoversWith(W);
  }

  private void assertOnlyTheLaterGroupGoesOn() {
    assertNobodyLeads();
    assertThat(waitingFor(s1)).containsExactly(s2.name());
    assertOnlyANewClusterCanGoOn(p);
    assertRecoversWith(W);
  }

  @InBothGroups
  void itStillWaitsIfThatNodeIsBackWithoutItsData() {
    replaceTheGroupAndLoseTheRecord(Machine::kill);
    s2.wipe();

    boot(andS3(p, s1, s2));
    assertNobodyLeads();

    boot(r);
    cluster.runFor(A_WHILE);
    goOnAsANewCluster(p);
    assertRecoversWith(W);
  }

  @InBothGroups
  void andIfAnEarlierCopyOfThatNodeHasItsAddress() {
    start(4);
    var image = s2.backup();
    replaceTheRunningGroupAndLoseTheRecord(Machine::kill);
    s2.rollBack(image);
    s2.moveToOtherHardware();

    boot(andS3(p, s1));

    assertNobodyLeads();
    assertThat(waitingFor(s1)).containsExactly(s2.name(), "tessera recover");
  }

  @InBothGroups
  void aGroupWithAnEmptiedStandbyLosesNothingByRecovering() {
    start(3);
    Token w = cluster.save(W).token();
    cluster.machines().forEach(Machine::kill);
    s2.wipe();
    cluster.coordinator().loseAll();
    boot(andS3(p, s1, s2));
    assertNobodyLeads();
    assertThat(waitingFor(p)).containsExactly(s2.name());

    goOnAsANewCluster(p);

    assertRecoversWith(W);
    assertThat(refusalOf(s2, after(w))).isEmpty();
  }

  @InBothGroups
  void aNodeOutsideTheGroupIsNotWaitedFor() {
    start(4);
    cluster.save(W);
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();

    boot(andS3(p, s1, s2));

    cluster.awaitHealthy();
    assertThat(List.of(andS3(p, s1, s2))).allMatch(each -> cluster.holds(each, W));
  }

  /**
   * The second standby recovers with the replica, and saves a write. The other two hear nothing.
   */
  private Token replaceTheGroupAndLoseTheRecord(Consumer<Machine> halt) {
    start(4);
    return replaceTheRunningGroupAndLoseTheRecord(halt);
  }

  private Token replaceTheRunningGroupAndLoseTheRecord(Consumer<Machine> halt) {
    List.of(andS3(p, s1)).forEach(halt);
    drop(Cluster.around(andS3(p, s1)));
    cluster.runFor(A_WHILE);
    recoverWithout(s2, andS3(p, s1));
    Token w = cluster.save(W).token();
    List.of(s2, r).forEach(Machine::kill);
    cluster.coordinator().loseAll();
    cluster.heal();
    return w;
  }

  private void assertNobodyLeads() {
    cluster.runFor(A_WHILE);
    assertThat(roster().primary()).as("the primary, without evidence").isEmpty();
    assertThat(cluster.machines()).noneMatch(Machine::isServing);
  }

  private List<String> waitingFor(Machine asked) {
    return cluster.await(asked.call(Service::cluster)).waitingFor();
  }
}
