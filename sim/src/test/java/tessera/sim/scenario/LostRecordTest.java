package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tessera.cluster.Service;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.Token;
import tessera.store.log.LogId;

/** The coordinators have lost their data, and {@code init --cluster-id} has been run. */
class LostRecordTest extends Scenario {
  private static final String RECOVER = "tessera recover";

  @Test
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
    assertThat(waitingFor(s1)).containsExactly(p.name());

    cluster.await(s2.call(Service::forceRecovery));
    assertRecoversWith(W);
    assertThat(refusalOf(p, after(w))).isEmpty();
  }

  @Test
  void aSurvivorTakesNoPartInAHistoryThatAnEarlierInitLetEmptyNodesBegin() {
    start(3);
    cluster.save(W);
    cluster.awaitHealthy();
    LogId kept = s2.store().last();
    s2.kill();
    List.of(p, s1).forEach(Machine::wipe);
    cluster.withASecondHistory(
        () -> {
          cluster.coordinator().loseAllToAnEarlierInit();
          boot(p, s1);
          for (int i = 0; i < 10; i++) {
            cluster.save("other" + i);
          }

          boot(s2);
          cluster.runFor(ofSeconds(30));
          assertThat(p.store().epochAt(p.store().committed().position()))
              .isNotEqualTo(kept.epoch());
          assertThat(s2.store().last()).isEqualTo(kept);
          assertThat(s2.isServing()).isFalse();

          s2.kill();
          List.of(p, s1).forEach(Machine::wipe);
          cluster.coordinator().loseAll();
        });
    boot(p, s1, s2);
    assertNobodyLeads();
    cluster.await(s2.call(Service::forceRecovery));
    assertRecoversWith(W);
  }

  @Test
  void nodesWithDataTakeAnEarlierInitForThisReleases() {
    start(3);
    cluster.save(W);
    cluster.awaitHealthy();
    cluster.machines().forEach(Machine::kill);
    s2.wipe();
    cluster.coordinator().loseAllToAnEarlierInit();

    boot(s2);
    cluster.runFor(A_WHILE);
    boot(p, s1);
    assertNobodyLeads();

    cluster.await(p.call(Service::forceRecovery));
    assertRecoversWith(W);
  }

  @Test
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
    cluster.await(newest.call(Service::forceRecovery));
    assertRecoversWith(W);
  }

  @Test
  void anOldPrimaryThatRestartsAndEmptyNodesReuseNoEpochOfItsSuccessor() {
    loseTheSuccessors(/* restarted= */ true);
  }

  @Test
  void anOldPrimaryThatRunsOnAndEmptyNodesReuseNoEpochOfItsSuccessor() {
    loseTheSuccessors(/* restarted= */ false);
  }

  private void loseTheSuccessors(boolean restarted) {
    start(3);
    drop(around(p));
    cutFromCoordinator(p);
    cluster.awaitPrimaryOtherThan(p);
    Token lost = cluster.save(W).token();
    List.of(s1, s2).forEach(Machine::wipe);
    cluster.coordinator().loseAll();
    if (restarted) {
      p.restart();
    }
    cluster.runFor(ofSeconds(1));
    cluster.heal();

    boot(s1, s2);
    assertNobodyLeads();
    assertThat(waitingFor(p)).containsExactlyInAnyOrder(s1.name(), s2.name());

    cluster.await(p.call(Service::forceRecovery));
    assertRecoversWith("first");
    assertThat(cluster.save("next").token().seq()).isGreaterThan(lost.seq());
    assertThat(refusalOf(p, after(lost))).contains(Code.WRITE_LOST);
  }

  @Test
  void aRecoveryPassesAnEarlierOneThatNoNodeRemembers() {
    start(5);
    List<Machine> replicas = cluster.replicas();
    List.of(p, s1, s2).forEach(Machine::kill);
    cluster.runFor(A_WHILE);
    cluster.await(r.call(Service::forceRecovery));
    Token lost = cluster.save(W).token();
    replicas.forEach(Machine::wipe);
    cluster.coordinator().loseAll();
    boot(s1, s2);
    assertNobodyLeads();

    recoverOnlyWithout(s1, replicas);

    assertThat(cluster.save("next").token().seq()).isGreaterThan(lost.seq());
  }

  @Test
  void aWorkingPrimaryWritesTheRecordAgainAndStays() {
    start(4);
    var before = roster();
    cluster.coordinator().loseAll();

    cluster.await("the record is back", () -> roster().equals(before));

    cluster.save(W);
    cluster.runFor(A_WHILE);
    assertThat(roster()).isEqualTo(before);
  }

  @Test
  void nodesThatAllHaveTheirDataLoseNothingThoughTheirGroupIsNew() {
    start(3);
    Token w = cluster.save(W).token();
    takeOver(s1);
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();

    boot(p, s1, s2);

    recoverThrough(p);

    assertRecoversWith(W);
    assertThat(refusalOf(s2, after(w))).isEmpty();
  }

  @Test
  void aGroupThatARecoveryHasReplacedWaitsForTheNodeThatItWentOnFrom() {
    meetTheReplacedGroup(/* askOld= */ false);
  }

  @Test
  void theReplacedPrimaryMayBeAskedToRecover() {
    meetTheReplacedGroup(/* askOld= */ true);
  }

  private void meetTheReplacedGroup(boolean askOld) {
    Machine newcomer = replaceTheGroupAndLoseTheRecord();

    boot(p, s1, s2);
    assertNobodyLeads();
    assertThat(waitingFor(s1)).containsExactly(r.name());

    boot(r, newcomer);
    recoverThrough(askOld ? p : r);
    assertRecoversWith(W);
  }

  @Test
  void aGroupThatCannotKnowOfALaterHistoryLeavesTheChoiceToTheOperator() {
    meetAnUnknownHistory(/* askOld= */ false);
  }

  @Test
  void itsPrimaryNamesTheNodeToAsk() {
    meetAnUnknownHistory(/* askOld= */ true);
  }

  private void meetAnUnknownHistory(boolean askOld) {
    cluster = new Cluster(world, Layout.of(5));
    cluster.machines().subList(0, 3).forEach(Machine::start);
    cluster.awaitHealthy();
    cast();
    cluster.save("first");
    cluster.runFor(ofSeconds(3));
    List.of(p, s1, s2).forEach(Machine::kill);
    List<Machine> newcomers = cluster.machines().subList(3, 5);
    newcomers.forEach(Machine::start);
    cluster.runFor(A_WHILE.multipliedBy(2));
    cluster.await(newcomers.getFirst().call(service -> service.forceRecovery(Set.of("catalogue"))));
    Token w = cluster.save(W).token();
    newcomers.forEach(Machine::kill);
    cluster.coordinator().loseAll();

    boot(p, s1, s2);
    assertNobodyLeads();
    assertThat(waitingFor(s1)).containsExactly(RECOVER);

    newcomers.forEach(Machine::start);
    if (askOld) {
      Refusal refusal = catchThrowableOfType(Refusal.class, () -> recoverThrough(p));
      String named = refusal.detail().replaceFirst(".*send the request to (\\w+).*", "$1");
      cluster.await(cluster.machine(named).call(Service::forceRecovery));
    } else {
      recoverThrough(newcomers.getFirst());
    }
    assertRecoversWith(W);
    assertThat(refusalOf(p, after(w))).isEmpty();
  }

  @Test
  void soDoesOneThatHasOnlyStoodStill() {
    wakeTheReplacedGroup(/* askOld= */ false);
  }

  @Test
  void thePrimaryThatStoodStillMayBeAskedToRecover() {
    wakeTheReplacedGroup(/* askOld= */ true);
  }

  private void wakeTheReplacedGroup(boolean askOld) {
    start(5);
    List<Machine> group = List.of(p, s1, s2);
    List<Machine> others = cluster.replicas();
    group.forEach(Machine::pause);
    cluster.runFor(A_WHILE);
    cluster.await(r.call(service -> service.forceRecovery(Set.of(p.name(), s1.name(), s2.name()))));
    cluster.save(W);
    others.forEach(Machine::kill);
    cluster.coordinator().loseAll();

    group.forEach(Machine::resume);

    assertNobodyLeads();
    assertThat(waitingFor(p)).contains(r.name());
    others.forEach(Machine::start);
    recoverThrough(askOld ? p : r);
    assertRecoversWith(W);
  }

  @Test
  void itStillWaitsIfThatNodeIsBackWithoutItsData() {
    Machine newcomer = replaceTheGroupAndLoseTheRecord();
    r.wipe();

    boot(p, s1, s2, r);
    assertNobodyLeads();

    boot(newcomer);
    cluster.runFor(A_WHILE);
    cluster.await(newcomer.call(Service::forceRecovery));
    assertRecoversWith(W);
  }

  @Test
  void aGroupWithAnEmptiedStandbyLosesNothingByRecovering() {
    start(3);
    Token w = cluster.save(W).token();
    cluster.machines().forEach(Machine::kill);
    s2.wipe();
    cluster.coordinator().loseAll();
    boot(p, s1, s2);
    assertNobodyLeads();
    assertThat(waitingFor(p)).containsExactly(s2.name());

    cluster.await(p.call(Service::forceRecovery));

    assertRecoversWith(W);
    assertThat(refusalOf(s2, after(w))).isEmpty();
  }

  @Test
  void aNodeThatWasRemovedIsNotWaitedFor() {
    start(4);
    cluster.save(W);
    r.kill();
    cluster.runFor(A_WHILE.multipliedBy(2));
    cluster.await(p.call(service -> service.remove(r.name())));
    cluster.runFor(A_WHILE);
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();

    boot(p, s1, s2);

    recoverThrough(p);
    cluster.awaitHealthy();
    assertThat(List.of(p, s1, s2)).allMatch(each -> cluster.holds(each, W));
  }

  /** The replica joins after the group is listed, and recovers with a node that is new. */
  private Machine replaceTheGroupAndLoseTheRecord() {
    cluster = new Cluster(world, Layout.of(5));
    cluster.machines().subList(0, 3).forEach(Machine::start);
    cluster.awaitHealthy();
    cast();
    boot(r);
    cluster.save("first");
    cluster.runFor(ofSeconds(3));
    List.of(p, s1, s2).forEach(Machine::kill);
    Machine newcomer = cluster.machines().getLast();
    boot(newcomer);
    cluster.runFor(A_WHILE);
    cluster.await(r.call(Service::forceRecovery));
    cluster.save(W);
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();
    return newcomer;
  }

  private void recoverThrough(Machine asked) {
    assertNobodyLeads();
    assertThat(waitingFor(asked)).containsExactly(RECOVER);
    cluster.await(asked.call(Service::forceRecovery));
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
