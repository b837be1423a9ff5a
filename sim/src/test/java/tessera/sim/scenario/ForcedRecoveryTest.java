package tessera.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tessera.cluster.api.Caller;
import tessera.cluster.api.Service;
import tessera.cluster.env.TakeoverMessage.Fenced;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tessera.store.write.WriteOutcome.Saved;

/** A forced recovery issues no seq that an earlier history issued, even one that no node knows. */
class ForcedRecoveryTest extends GroupOfThreeScenario {
  private CompletableFuture<String> failing;

  @InBothGroups
  void aSecondRecoveryFromTheOldGroupReusesNoSeqOfTheFirst() {
    start(5);
    Token kept = cluster.save(W).token();
    cluster.awaitHealthy();
    Backup old = s2.backup();

    List<Token> lost = recoverAndWrite(List.of(r, s2), "lost");
    s2.rollBack(old);
    List<Token> later = recoverAndWrite(List.of(s1, s2), "later");

    assertThat(later.getFirst().seq())
        .as("the first seq of the second recovery")
        .isGreaterThan(lost.getLast().seq());
    assertLost(List.of(s1, s2), lost);
    assertRecoversWithout("lost0");
    assertLost(cluster.machines(), lost);
    assertThat(cluster.machines())
        .allSatisfy(each -> assertThat(refusalOf(each, after(kept))).isEmpty());
  }

  @InBothGroups
  void recoveriesThatAlternateBetweenTwoPairsEachStartAboveAllBefore() {
    start(5);
    List<List<Machine>> pairs = List.of(List.of(r, s2), List.of(s1, s2));
    Backup old = s2.backup();
    List<Token> issued = new ArrayList<>();
    List<Token> ofTheOtherPair = List.of();
    for (int turn = 0; turn < 5; turn++) {
      List<Machine> pair = pairs.get(turn % 2);
      s2.rollBack(old);
      List<Token> written = recoverAndWrite(pair, "turn" + turn + "-");
      assertLost(pair, ofTheOtherPair);
      issued.addAll(written);
      ofTheOtherPair = written;
    }

    assertThat(issued.stream().map(Token::seq).toList()).isSorted().doesNotHaveDuplicates();
    assertThat(issued.getLast().seq()).as("a seq that JSON holds exactly").isLessThan(1L << 53);
  }

  @InBothGroups
  void theBestLogWinsThoughItsNodeIsSlowToAnswerTheFence() {
    leaveBestLogOnS1();
    cluster.network().slow(sentBy(s1).and(carrying(Fenced.class)), ofSeconds(6));

    cluster.await(s2.call(Service::forceRecovery));

    assertRecoversWith(W);
  }

  @InBothGroups
  void theBestLogWinsThoughItsNodeStandsStillWhenTheRequestComes() {
    leaveBestLogOnS1();
    s1.pause();
    world.after(ofSeconds(5), s1::resume);

    cluster.await(s2.call(Service::forceRecovery));

    assertRecoversWith(W);
  }

  @InBothGroups
  void aNodeThatHasNotYetJoinedRecoversAsSoonAsTheCoordinatorsAnswer() {
    leaveBestLogOnS1();
    var outage = cluster.coordinator().impose(Fate.LOST, call -> call.node().equals(s2.name()));
    s2.restart();

    assertS2RecoversRightAfter(outage);
  }

  @InBothGroups
  void soDoesOneThatWasOutOfTouch() {
    leaveBestLogOnS1();

    assertS2RecoversRightAfter(
        cluster.coordinator().impose(Fate.LOST, call -> call.node().equals(s2.name())));
  }

  private void assertS2RecoversRightAfter(SimulatedCoordinator.Rule outage) {
    cluster.runFor(ofSeconds(6));
    Roster before = roster();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(s2.call(Service::forceRecovery)))
        .withMessageContaining("the coordinators did not answer");
    assertThat(roster()).isEqualTo(before);

    outage.lift();
    cluster.await(s2.call(Service::forceRecovery));

    assertRecoversWith(W);
  }

  @InBothGroups
  void aNodeThatRunsButCannotBeReachedIsNamedAndNothingIsGivenUp() {
    leaveBestLogOnS1();
    drop(around(s1));
    Roster before = roster();

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(s2.call(Service::forceRecovery)))
        .withMessageContaining(s1 + " must answer");

    assertThat(roster()).isEqualTo(before);
  }

  @InBothGroups
  void aNodeThatStandsStillIsNamedThoughItsRegistrationEndsMeanwhile() {
    leaveBestLogOnS1();
    s1.pause();

    assertRefusedForS1();

    s1.resume();
    cluster.await(s2.call(Service::forceRecovery));
    assertRecoversWith(W);
  }

  @InBothGroups
  void aNodeThatHasLongStoodStillIsLeftOutOnlyIfTheOperatorNamesIt() {
    leaveBestLogOnS1();
    s1.pause();
    cluster.runFor(ofSeconds(40));

    assertRefusedForS1();
    assertRefusedForS1();

    cluster.await(s2.call(service -> service.forceRecovery(Set.of(s1.name()))));
    assertRecoversWithout(W);
  }

  @InBothGroups
  void soIsAMachineThatIsSilent() {
    leaveBestLogOnS1();
    s1.cutPower();

    assertRefusedForS1();

    recoverOnlyWithout(s2, List.of(s1));
    assertRecoversWithout(W);
  }

  @InBothGroups
  void aPausedPrimaryIsNotPassedThoughItTakesNoMoreConnections() {
    start(4);
    saveOnlyOn(andS3(s1));
    p.pause();
    List.of(andS3(s1)).forEach(Machine::kill);
    cluster.heal();
    cluster.runFor(ofMinutes(3));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> recoverWithout(s2))
        .withMessageContaining(p + " must answer");

    assertRecoversWith(W);
  }

  @InBothGroups
  void nothingIsGivenUpForAnOperatorWhoHasLeftDuringTheRollCall() {
    leaveBestLogOnS1();
    s1.kill();
    Roster before = roster();
    long leavesAt = world.nanos() + ofSeconds(1).toNanos();
    Caller operator =
        (waiting, gone) -> {
          if (world.nanos() < leavesAt) {
            waiting.run();
          } else {
            gone.accept(Code.UNAVAILABLE.because("the client has left"));
          }
        };

    var _ = s2.call(service -> service.forceRecovery(Set.of(), operator));
    cluster.runFor(A_WHILE.multipliedBy(3));

    assertThat(roster()).isEqualTo(before);
  }

  @InBothGroups
  void aPairThatWasGivenUpAcknowledgesNothingWhenItWakes() {
    start(5);
    List.of(andS3(p, s1)).forEach(Machine::pause);
    cluster.runFor(A_WHILE);
    recoverWithout(r, andS3(p, s1));
    cluster.save(W);
    cutFromCoordinator(andS3(p, s1));

    List.of(andS3(p, s1)).forEach(Machine::resume);

    for (int i = 0; i < 2; i++) {
      assertThat(cluster.await(cluster.put(p, "late" + i))).isNotInstanceOf(Saved.class);
      cluster.runFor(A_WHILE);
    }
    assertRecoversWith(W);
  }

  @InBothGroups
  void aPrimaryAndAStandbyThatAreCutOffTogetherAreNotPassedBy() {
    start(5);
    drop(around(andS3(p, s1)));
    cutFromCoordinator(andS3(p, s1));
    cluster.runFor(ofSeconds(20));
    cluster.save(W);
    cluster.runFor(ofSeconds(20));

    for (int i = 0; i < 2; i++) {
      assertThatExceptionOfType(Refusal.class)
          .isThrownBy(() -> cluster.await(s2.call(Service::forceRecovery)))
          .withMessageContainingAll("must answer", p.name(), s1.name());
    }

    assertRecoversWith(W);
  }

  @InBothGroups
  void ifTheirMachinesAreOffTheOperatorSaysSo() {
    start(5);
    cluster.save(W);
    cluster.awaitHealthy();
    List.of(andS3(p, s1)).forEach(Machine::cutPower);
    cluster.runFor(ofSeconds(40));

    recoverOnlyWithout(s2, List.of(andS3(p, s1)));

    assertRecoversWith(W);
  }

  @InBothGroups
  void aGroupThatWakesWhileTheCoordinatorsAreDownGoesOn() {
    start(3);
    cutFromCoordinator(p, s1, s2);
    cluster.machines().forEach(Machine::pause);
    cluster.runFor(A_WHILE);

    cluster.machines().forEach(Machine::resume);
    cluster.runFor(A_WHILE);

    cluster.save(W);
  }

  private void assertRefusedForS1() {
    Roster before = roster();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(s2.call(Service::forceRecovery)))
        .withMessageContaining(s1 + " must answer");
    assertThat(roster()).isEqualTo(before);
  }

  @InBothGroups
  void theClaimIsGivenUpIfTheBestLogFallsSilentAfterThePoll() {
    leaveBestLogOnS1();
    var silence = drop(sentBy(s1).and(carrying(Fenced.class)));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(s2.call(Service::forceRecovery)))
        .withMessageContaining("given up");

    silence.lift();
    cluster.await(s2.call(Service::forceRecovery));
    assertRecoversWith(W);
  }

  @InBothGroups
  void aRecoveryThatFindsNoStandbyCostsTheReturningGroupNothing() {
    Machine candidate = failToRecover();

    boot(andS3(p, s1, s2));

    assertRecoversWith(W);
    assertThat(cluster.holds(candidate, W)).isTrue();
  }

  @InBothGroups
  void norDoesOneWhoseCandidateRestarts() {
    failToRecover().restart();

    assertRecoversWith(W);
  }

  @InBothGroups
  void aRecoveryThatFindsNoStandbySaysSoAndCanBeRepeated() {
    Machine candidate = failToRecover();
    assertThatExceptionOfType(Refusal.class).isThrownBy(() -> cluster.await(failing));

    boot(s1);
    cluster.await(candidate.call(Service::forceRecovery));

    assertRecoversWith(W);
  }

  @InBothGroups
  void aFailedRecoveryOutranksNoLogOnceTheRecordIsLost() {
    Machine candidate = failToRecover();
    candidate.kill();
    cluster.coordinator().loseAll();
    cluster.machines().forEach(Machine::start);
    p.wipe();
    p.start();
    cluster.runFor(A_WHILE);

    goOnAsANewCluster(candidate);

    assertRecoversWith(W);
  }

  /**
   * Only the primary and one standby have {@link #W}. The candidate opens its epoch, and its second
   * node dies.
   */
  private Machine failToRecover() {
    start(4);
    Machine candidate = r;
    saveOnlyOn(andS3(s1));
    List.of(andS3(p, s1)).forEach(Machine::kill);
    cluster.heal();
    cluster.runFor(A_WHILE);
    Epoch before = roster().epoch();
    failing = candidate.call(Service::forceRecovery);
    cluster.await(
        "the epoch is opened", () -> candidate.store().log().last().epoch().isAfter(before));
    s2.kill();
    cluster.runFor(ofSeconds(1));
    return candidate;
  }

  /** The primary is gone, and both standbys have restarted. A replica could be the new standby. */
  private void leaveBestLogOnS1() {
    start(4);
    saveOnlyOn(andS3(s1));
    cluster.machines().forEach(Machine::kill);
    cluster.heal();
    boot(s1, s2, r);
    cluster.runFor(A_WHILE);
  }

  private List<Token> recoverAndWrite(List<Machine> survivors, String prefix) {
    leaveOnly(survivors);
    cluster.await(survivors.getFirst().call(Service::forceRecovery));
    cluster.await("the survivors serve", () -> survivors.stream().allMatch(Machine::isServing));
    List<Token> written =
        IntStream.range(0, 7).mapToObj(n -> cluster.save(prefix + n).token()).toList();
    cluster.runFor(ofSeconds(1));
    return written;
  }

  private void leaveOnly(List<Machine> survivors) {
    cluster.running().forEach(Machine::kill);
    survivors.forEach(Machine::start);
    cluster.runFor(A_WHILE);
  }

  private void assertLost(List<Machine> machines, List<Token> lost) {
    for (Machine machine : machines) {
      for (Token token : lost) {
        assertThat(refusalOf(machine, at(token))).as("at %s", token).contains(Code.WRITE_LOST);
        assertThat(refusalOf(machine, after(token))).as("%s", token).contains(Code.WRITE_LOST);
      }
    }
  }
}
