package tessera.sim.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.TakeoverMessage.Fenced;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;

/** A forced recovery ends the old primary's lease, which nothing short of two faults does. */
class LeaseTest extends GroupOfThreeScenario {
  private static final Duration SEVERAL_TERMS = ofSeconds(100);

  @InBothGroups
  void theGroupRenewsItWithoutTheCoordinators() {
    start(4);
    cutFromCoordinator(p, s1, s2);
    r.cutPower();
    cluster.runFor(SEVERAL_TERMS);

    cluster.save(W);

    assertThat(List.of(p, s1, s2)).allMatch(Machine::isServing);
  }

  @InBothGroups
  void theCoordinatorsRenewItWithoutAStandby() {
    start(3);
    imposeOnListing(Fate.REFUSED, p);
    s2.cutPower();
    cluster.runFor(SEVERAL_TERMS);

    cluster.save(W);

    assertThat(cluster.standbys()).contains(s2);
  }

  @InBothGroups
  void withNeitherItRunsOutUntilOneIsBack() {
    start(3);
    var outage = cutFromCoordinator(andS3(p, s1));
    s2.cutPower();
    cluster.runFor(ofSeconds(20));
    cluster.save("within");

    cluster.runFor(ofSeconds(11).plus(limits().maxLag()));
    assertThat(refusalOf(cluster.await(cluster.put(p, "beyond")))).isEqualTo(Code.UNAVAILABLE);
    assertThat(cluster.machines()).noneMatch(Machine::isServing);

    outage.lift();
    cluster.runFor(ofMillis(500));
    cluster.save(W);
    assertThat(cluster.primary()).isEqualTo(p);
  }

  @InBothGroups
  void aStepOfTheClockCostsARoundTripThoughTheCoordinatorsAreDown() {
    start(3);
    cutFromCoordinator(p, s1, s2);
    for (Duration step : List.of(ofSeconds(4), ofHours(3))) {
      cluster.runFor(A_WHILE);
      long steppedNanos = world.nanos();

      p.loop().jumpWallClock(step);
      cluster.save(W + step.toSeconds());

      assertThat(Duration.ofNanos(world.nanos() - steppedNanos)).isLessThan(ofMillis(500));
    }
  }

  @Test
  void itMayRunOutAtAnyMomentWhileAWriteIsTakenIn() {
    start(3);
    for (int reading = 1; reading <= 8; reading++) {
      p.loop().jumpWallClockAtReading(reading, ofMinutes(1));

      cluster.await(cluster.put(p, W + reading));
      cluster.runFor(ofMillis(500));

      assertThat(cluster.primary()).isEqualTo(p);
    }
    cluster.save(W);
  }

  @InBothGroups
  void aPairBehindACutThatRefusesConnectionsHasStoppedWhenItIsPassed() {
    start(5);
    cutOff(andS3(p, s1));
    cluster.runFor(ofSeconds(2));

    recoverWithout(s2, andS3(p, s1));

    assertOnlyTheNewGroupWorks();
  }

  @InBothGroups
  void soHasOneThatHasLongLookedStopped() {
    start(5);
    cutOff(andS3(p, s1));
    cluster.runFor(SEVERAL_TERMS);

    recoverWithout(s2);

    assertOnlyTheNewGroupWorks();
  }

  @InBothGroups
  void aWriteWhoseAcknowledgementOutlastsTheLeaseIsNotCommitted() {
    start(5);
    cutOff(andS3(p, s1));
    var late = hold(sentTo(p).and(carrying(Ack.class)));
    Pending write = log("late");
    cluster.runFor(ofSeconds(2));
    recoverWithout(s2, andS3(p, s1));

    late.lift();
    cluster.runFor(ofSeconds(1));

    assertThat(write.isSaved()).isFalse();
    assertOnlyTheNewGroupWorks();
  }

  @InBothGroups
  void aCoordinatorWithoutAQuorumRenewsNothing() {
    start(5);
    cluster.coordinator().impose(Fate.NO_QUORUM, call -> call.node().equals(p.name()));
    cutOff(andS3(p, s1));
    cluster.runFor(ofSeconds(2));

    recoverWithout(s2, andS3(p, s1));

    assertOnlyTheNewGroupWorks();
  }

  @Test
  void aStandbyWhoseListingIsInDoubtMustRenewItToo() {
    startTheFirst(2, 4);
    Machine newcomer = cluster.machine("n3");
    imposeOnListing(Fate.UNANSWERED, p);
    newcomer.start();
    cluster.await(newcomer + " is listed", () -> roster().lists(newcomer.name()));
    cutOff(p, s1);
    boot(cluster.machine("n4"));
    cluster.runFor(ofSeconds(5));

    recoverWithout(newcomer, p, s1);

    assertOnlyTheNewGroupWorks();
  }

  @InBothGroups
  void answersThatWaitWhileThePrimarySleepsRenewNothing() {
    start(5);
    var standbys = hold(carrying(Confirmed.class));
    var coordinator = impose(Fate.ANSWER_HELD, Kind.READ, p);
    var noTakeover = reserveRecordFor(p);
    cluster.await("both have answered", () -> standbys.caught() > 1 && coordinator.caught() > 0);
    long asleepNanos = world.nanos();
    List.of(andS3(p, s1)).forEach(Machine::pause);
    standbys.lift();
    coordinator.lift();
    cluster.runFor(A_WHILE);
    cutOff(andS3(p, s1));
    noTakeover.lift();
    recoverWithout(s2, andS3(p, s1));

    p.loop().resumeAfterSleep(Duration.ofNanos(world.nanos() - asleepNanos));
    s1.resume();

    assertOnlyTheNewGroupWorks();
  }

  @InBothGroups
  void replicasCannotPassAWholeGroupWhateverTheOperatorGivesUp() {
    start(5);
    cutOff(andS3(p, s1, s2));

    assertTheGroupIsNotPassedBy(r);
  }

  @InBothGroups
  void norCanACopyOfAStandbyAtAnotherAddress() {
    startTheFirst(4, 5);
    Machine copy = cluster.machine("n5");
    copy.becomeCopyOf(s2);
    cutOff(andS3(p, s1, s2));
    boot(copy);

    assertTheGroupIsNotPassedBy(r);
  }

  @InBothGroups
  void norCanOneAtTheSameAddressOnOtherHardware() {
    start(5);
    cutOff(andS3(p, s1));
    s2.moveToOtherHardware();
    cluster.runFor(A_WHILE);

    goOnAsANewCluster(s2, List.of(andS3(p, s1)));
  }

  @InBothGroups
  void norCanSuchACopyOfThePrimary() {
    start(5);
    cutOff(andS3(s1, s2));
    p.moveToOtherHardware();
    cluster.runFor(A_WHILE);

    goOnAsANewCluster(p, List.of(andS3(s1, s2)));
  }

  private void goOnAsANewCluster(Machine copy, List<Machine> cutOff) {
    assertOnlyANewClusterCanGoOn(copy);
    Set<String> names =
        cluster.machines().stream()
            .filter(each -> !cutOff.contains(each))
            .map(Machine::name)
            .collect(Collectors.toSet());
    cluster.await(copy.call(service -> service.foundCluster(names, Set.of())));
    assertThat(cluster.save(W).token().clusterId()).isNotEqualTo(s1.store().identity().clusterId());
  }

  @InBothGroups
  void aRecoveryFailsIfItsOnlyMemberIsEmptiedBeforeItIsFenced() {
    start(5);
    cutOff(andS3(p, s1));
    cluster.runFor(SEVERAL_TERMS);
    var unheard = drop(Cluster.sentBy(s2).and(carrying(Fenced.class)));
    var recovery = r.call(Service::forceRecovery);
    cluster.await("the claim lands", () -> roster().forcer().isPresent());

    s2.wipe();
    unheard.lift();
    s2.start();
    cluster.runFor(ofMinutes(1));

    assertThat(recovery).isCompletedExceptionally();
    assertThat(cluster.primary()).isEqualTo(p);
  }

  @InBothGroups
  void nobodyWaitsForTheLeaseOfAPrimaryThatAnswers() {
    start(4);
    List.of(p, s1, s2).forEach(Machine::kill);
    boot(p);
    cluster.runFor(A_WHILE.multipliedBy(2));
    long askedNanos = world.nanos();

    recoverWithout(r);

    assertThat(Duration.ofNanos(world.nanos() - askedNanos)).isLessThan(A_WHILE);
    assertRecoversWith("first");
  }

  private void cutOff(Machine... side) {
    cluster.network().reject(around(side));
    cutFromCoordinator(side);
  }

  private void assertTheGroupIsNotPassedBy(Machine asked) {
    cluster.runFor(SEVERAL_TERMS);
    assertOnlyANewClusterCanGoOn(asked);
    cluster.save(W);
    assertThat(cluster.primary()).isEqualTo(p);
  }

  private void assertOnlyTheNewGroupWorks() {
    var late = cluster.put(p, "passed");
    cluster.save(W);
    assertThat(refusalOf(cluster.await(late))).isEqualTo(Code.UNAVAILABLE);
    cluster.runFor(A_WHILE);
    assertThat(p.isServing()).isFalse();
    assertRecoversWith(W);
  }
}
