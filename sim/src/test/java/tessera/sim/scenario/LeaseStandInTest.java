package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.sentBy;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.cluster.api.Service;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome.Saved;

/**
 * Without the coordinators a standby's later run renews the lease, unless a recovery may end it.
 */
class LeaseStandInTest extends GroupOfThreeScenario {
  private static final Duration OVER_A_TERM = ofSeconds(40);

  private SimulatedNetwork.Rule groupCut;

  @InBothGroups
  void aStandbyRestartsAgainAndAgain() {
    startWithoutCoordinators();
    for (int i = 0; i < 3; i++) {
      s2.kill();
      cluster.runFor(ofSeconds(20));
      s2.start();
      cluster.runFor(ofSeconds(20));
    }

    assertTheGroupWorks();
  }

  @InBothGroups
  void oneThatCopiesTheIndexAfterALongPauseRevivesTheLease() {
    startWithoutCoordinators();
    var listed = s2.self().orElseThrow();
    var lost = drop(around(s2));
    s2.pause();
    writeFor(ofSeconds(20));
    cluster.runFor(OVER_A_TERM);
    assertTheLeaseIsOver();

    lost.lift();
    s2.resume();
    cluster.await("it has copied the index", () -> !s2.is(listed));
    cluster.runFor(OVER_A_TERM);

    assertTheGroupWorks();
  }

  @InBothGroups
  void aRecoveryEndsSoonAfterTheTermThoughOthersAreSilent() {
    startTheFirst(standbys + 2, 5);
    Epoch before = roster().epoch();
    Stream.of(andS3(p, s1)).forEach(Machine::pause);
    cluster.runFor(ofSeconds(2));
    var recovery =
        s2.call(
            node ->
                node.forceRecovery(
                    Stream.of(andS3(p, s1)).map(Machine::name).collect(Collectors.toSet())));
    cluster.await("it is claimed", () -> roster().epoch().leapsFrom(before));

    cluster.runFor(ofSeconds(35));

    assertThat(recovery).isCompleted();
  }

  @InBothGroups
  void aCopyOfAFencedStandbyRenewsNothingOnOtherHardware() {
    startTheFirst(standbys + 2, 5);
    Machine copy = spareMachine();
    copy.becomeTwinOf(s2);
    cluster.network().swapAddresses(sentBy(andS3(p, s1)), s2.name(), copy.name());
    cutOff(andS3(p, s1, copy));
    copy.start();
    cluster.runFor(ofSeconds(2));

    recoverWithout(s2, andS3(p, s1));

    assertTheLeaseIsOver();
  }

  @InBothGroups
  void aFencedStandbyThatReturnsOnAnOldDiskRevivesNoLease() {
    start(6);
    var old = s2.backup();
    var cut = cutOff(andS3(p, s1));
    cluster.runFor(ofSeconds(2));
    recoverWithout(s2, andS3(p, s1));

    cut.lift();
    returnToTheOldPrimary(old);
    cluster.runFor(A_WHILE);

    assertTheLeaseIsOver();
    cluster.save(W);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aRecoveryFailsIfItsMemberRenewsTheLeaseFromAnOldDisk() {
    start(6);
    var old = s2.backup();
    var cut = cutOff(andS3(p, s1));
    cluster.runFor(ofSeconds(2));
    var recovery = r.call(Service::forceRecovery);
    cluster.await("the claim lands", () -> roster().forcer().isPresent());
    cluster.runFor(ofSeconds(4));

    cut.lift();
    returnToTheOldPrimary(old);
    cluster.runFor(OVER_A_TERM.multipliedBy(2));

    assertThat(recovery).isCompletedExceptionally();
  }

  @InBothGroups
  void aMovedStandbyPassesNoPrimaryWhoseLeaseItsOldMachineRenews() {
    Machine moved = cutOffTheGroupAndMoveAStandby();

    var recovery = recoverOn(moved, s2);
    cluster.runFor(OVER_A_TERM.multipliedBy(2));

    assertThatThrownBy(() -> cluster.await(recovery))
        .hasMessageContainingAll("may renew the lease", "--new-cluster");
    assertTheGroupWorks();
    assertThat(cluster.primary()).isEqualTo(p);
  }

  @InBothGroups
  void twoMovedStandbysDoThoughBothOldMachinesRunAgain() {
    Machine moved = cutOffTheGroupAndMoveAStandby();
    move(s1, spareMachine());

    cluster.await(recoverOn(moved, s1, s2));

    assertTheLeaseIsOver();
    assertThat(cluster.await(cluster.put(moved, W))).isInstanceOf(Saved.class);
  }

  private Machine spareMachine() {
    return cluster.machines().stream().filter(each -> !each.isUp()).findFirst().orElseThrow();
  }

  private void startWithoutCoordinators() {
    start(4);
    cutFromCoordinator(cluster.machines().toArray(Machine[]::new));
  }

  private SimulatedNetwork.Rule cutOff(Machine... side) {
    cutFromCoordinator(side);
    return cluster.network().reject(around(side));
  }

  private void returnToTheOldPrimary(Backup old) {
    s2.rollBack(old);
    cutOff(andS3(p, s1, s2));
    s2.start();
  }

  private Machine cutOffTheGroupAndMoveAStandby() {
    startTheFirst(standbys + 2, 6);
    groupCut = cutOff(andS3(p, s1, s2));
    Machine moved = spareMachine();
    move(s2, moved);
    return moved;
  }

  /** Outside the cut its address leads to the new machine. Inside, the old one starts it again. */
  private void move(Machine standby, Machine to) {
    Machine[] group = andS3(p, s1, s2);
    standby.kill();
    to.becomeTwinOf(standby);
    // A packet meets only the oldest rule.
    groupCut.lift();
    cluster.network().swapAddresses(sentBy(group).negate(), standby.name(), to.name());
    groupCut = cluster.network().reject(around(group));
    boot(standby, to);
    cluster.runFor(ofSeconds(3));
  }

  private CompletableFuture<String> recoverOn(Machine asked, Machine... moved) {
    Set<String> givenUp =
        Stream.concat(
                Stream.of(andS3(p, s1)).map(Machine::name),
                Stream.of(moved).map(each -> "old-machine-of-" + each.name()))
            .collect(Collectors.toSet());
    return asked.call(service -> service.forceRecovery(givenUp));
  }

  private void assertTheGroupWorks() {
    assertThat(cluster.await(cluster.put(p, W)))
        .as("a write to the group")
        .isInstanceOf(Saved.class);
    assertThat(List.of(p, s1, s2)).allMatch(Machine::isServing);
  }

  private void assertTheLeaseIsOver() {
    assertThat(cluster.await(p.call(Service::cluster)).nodes())
        .as("nodes, of which one has lost its lease")
        .anyMatch(node -> node.trouble() != null && node.trouble().contains("renew its lease"));
    assertThat(refusalOf(cluster.await(cluster.put(p, "late")))).isEqualTo(Code.UNAVAILABLE);
  }
}
