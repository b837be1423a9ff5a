package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Limits;
import tessera.store.id.Token;

/** What cannot be fenced goes on as another cluster, and neither erases the other. */
class NewClusterTest extends GroupOfThreeScenario {
  private Token kept;
  private Token lost;

  @InBothGroups
  void anUnseenGroupKeepsItsWritesAndItsSeqs() {
    cutOffTheGroup(4);
    found(r, s2);
    Token own = saveUpTo(lost);
    cluster.heal();
    cluster.runFor(A_WHILE);
    List.of(andS3(p, s1)).forEach(Machine::restart);
    cluster.runFor(A_WHILE);

    assertThat(own.clusterId()).isNotEqualTo(lost.clusterId());
    assertThat(List.of(andS3(p, s1)))
        .as("the old cluster")
        .allMatch(
            each ->
                each.store().identity().clusterId() == lost.clusterId() && cluster.holds(each, W));
    assertThat(List.of(s2, r)).noneMatch(each -> cluster.holds(each, W));
  }

  @InBothGroups
  void theTwoClustersUseOneSeqUnderTwoIds() {
    cutOffTheGroup(4);
    cluster.checkOnlySeqs();
    found(r, s2);
    Token own = saveUpTo(lost);
    assertThat(own.seq()).isEqualTo(p.store().snapshots().newestSeq());
    assertThat(refusalOf(p, exactly(own))).contains(Code.INVALID_REQUEST);
  }

  @InBothGroups
  void aPlainRecoveryKeepsTheIdAndBareSeqsButReusesNone() {
    cutOffTheGroup(4);
    List.of(andS3(p, s1)).forEach(Machine::kill);
    cluster.checkOnlySeqs();
    cluster.runFor(ofSeconds(2));
    recoverWithout(s2, andS3(p, s1));
    Token own = saveUpTo(lost);
    assertThat(own.clusterId()).isEqualTo(lost.clusterId());
    assertThat(refusalOf(r, at(own))).isEmpty();
    assertThat(refusalOf(r, at(lost))).contains(Code.WRITE_LOST);
    assertVerdicts(r);
  }

  @InBothGroups
  void anAncestorsTokensWorkUpToTheSeqThatWasInherited() {
    cutOffTheGroup(4);
    found(r, s2);
    assertThat(refusalOf(r, exactly(kept))).as("an inherited snapshot").isEmpty();
    assertVerdicts(r);
    saveUpTo(lost);
    assertVerdicts(r);
    var ofAnotherDescendant = new Token(kept.clusterId() + 1, kept.epoch(), kept.seq());
    assertThat(refusalOf(r, after(ofAnotherDescendant))).contains(Code.WRITE_LOST);
    // The old cluster may come to the very epoch and seq that the new one has.
    Token own = cluster.save("own").token();
    assertThat(
            refusalOf(
                cluster.primary(), after(new Token(kept.clusterId(), own.epoch(), own.seq()))))
        .as("a seq past those inherited")
        .contains(Code.WRITE_LOST);

    // By now only checkpoints and images name the ancestor.
    while (!r.store().log().epochAt(r.store().log().retainedAfter()).isAfter(roster().forcedIn())) {
      writeFor(ofSeconds(2));
    }
    p.wipe();
    cluster.heal();
    p.start();
    r.restart();
    cluster.awaitHealthy();
    assertThat(p.store().snapshots().ancestors())
        .as("the ancestors of a copy")
        .containsExactly(new AncestorCluster(kept.clusterId(), kept.seq()));
    assertVerdicts(p);
    assertVerdicts(r);
  }

  @InBothGroups
  void aBareSeqIsRefusedOnceItCouldBeAnAncestors() {
    cutOffTheGroup(4);
    assertThat(refusalOf(p, at(lost))).isEmpty();
    found(r, s2);
    Token own = saveUpTo(lost);

    assertThat(refusalOf(r, at(lost))).as("a bare seq").contains(Code.INVALID_REQUEST);
    assertThat(refusalOf(r, exactly(own))).isEmpty();
  }

  @InBothGroups
  void anInheritedKeyAppliesNothingAndALostOneAppliesAgain() {
    cutOffTheGroup(4);
    found(r, s2);

    Token repeated = cluster.save("kept").token();
    assertThat(repeated)
        .isEqualTo(new Token(r.store().identity().clusterId(), kept.epoch(), kept.seq()));
    assertThat(refusalOf(r, after(repeated))).isEmpty();
    cluster.save(W);
    assertThat(cluster.holds(cluster.primary(), W)).isTrue();
  }

  @Test
  void aGroupThatNoLogNamesKeepsItsWritesAfterTheRecordIsLost() {
    cluster = new Cluster(world, Layout.of(6));
    List<Machine> far = cluster.machines().subList(3, 5);
    cluster.machines().subList(0, 3).forEach(Machine::start);
    cluster.awaitHealthy();
    cast();
    kept = cluster.save("kept").token();
    cluster.awaitHealthy();
    s2.kill();
    far.forEach(Machine::start);
    for (Machine leaving : List.of(p, s1)) {
      cluster.runFor(A_WHILE);
      leaving.kill();
    }
    cluster.awaitHealthy();
    drop(around(far.toArray(Machine[]::new)));
    cutFromCoordinator(far.toArray(Machine[]::new));
    lost = cluster.save(W).token();
    cluster.coordinator().loseAll();
    Machine empty = cluster.machines().getLast();
    boot(s2, empty);

    found(empty, s2);
    saveUpTo(lost);
    cluster.heal();
    cluster.runFor(A_WHILE);

    assertThat(far).allMatch(each -> cluster.isLeftBehind(each) && cluster.holds(each, W));
    assertThat(far).as("a cluster that has been replaced").noneMatch(Machine::isServing);
    assertThat(refusalOf(cluster.await(cluster.put(far.getFirst(), "late"))))
        .isEqualTo(Code.UNAVAILABLE);
    assertVerdicts(empty);
  }

  @InBothGroups
  void aNodeThatIsNotNamedStaysOut() {
    cutOffTheGroup(5);
    Machine other = cluster.replicas().getLast();
    found(r, s2);
    cluster.runFor(A_WHILE);

    assertThat(cluster.isLeftBehind(other)).as("an unnamed node stays out").isTrue();
    assertRefused(ask(Set.of(), other, r), "its coordinators hold cluster");
  }

  @InBothGroups
  void aNamedNodeThatHasSinceTakenTheOldClustersWritesStaysWithThem() {
    // With long pins it takes them as records, and so keeps its disk id.
    cutOffTheGroup(Layout.of(5).with(Limits.DEFAULT));
    Machine late = cluster.replicas().getLast();
    cutFromCoordinator(late);
    cluster.await(ask(Set.of(), r, s2, late));
    cluster.network().liftAll();
    cluster.await(late + " catches up", () -> cluster.holds(late, W));
    cluster.heal();
    late.restart();
    cluster.runFor(A_WHILE);

    assertThat(cluster.isLeftBehind(late)).as("the writes that it took are kept").isTrue();
    assertThat(cluster.holds(late, W)).isTrue();
  }

  @InBothGroups
  void theNewClusterWaitsForTheBestLogThoughItsNodeDiesBeforeItHears() {
    Machine other = leaveTheBestLogOnS2();
    var _ = foundAndKill(s2, r, other);
    cluster.runFor(A_WHILE);
    assertThat(List.of(r, other)).as("without the best log").noneMatch(Machine::isServing);

    s2.start();
    cluster.awaitHealthy();

    assertThat(cluster.running()).allMatch(each -> cluster.holds(each, W));
    assertThat(refusalOf(r, after(lost))).isEmpty();
  }

  @InBothGroups
  void ifItNeverReturnsTheCommandIsRepeatedAndTheFirstClustersTokensStillWork() {
    Machine other = leaveTheBestLogOnS2();
    assertRefused(foundAndKill(s2, r, other), "goes on once " + s2.name());

    found(r, other);

    assertThat(r.store().snapshots().ancestors())
        .hasSize(2)
        .startsWith(new AncestorCluster(kept.clusterId(), kept.seq()));
    assertVerdicts(r);
  }

  @InBothGroups
  void theFirstClustersTokensWorkThoughTheRecordIsLostBeforeAnyLogNamesIt() {
    Machine other = leaveTheBestLogOnS2();
    assertRefused(foundAndKill(s2, r, other), "goes on once " + s2.name());
    r.kill();
    other.wipe();
    cluster.coordinator().loseAll();
    boot(r, other);

    found(other, r);

    assertVerdicts(r);
  }

  @InBothGroups
  void aFoundingWhoseNodesAllLosePowerGoesOnWhenTheyStart() {
    cutOffTheGroup(4);
    var unanswered = impose(Fate.UNANSWERED, Kind.COMPARE_AND_SET, r);
    var _ = ask(Set.of(), r, s2);
    cluster.await("the new record", () -> cluster.isLeftBehind(r));
    List.of(r, s2).forEach(Machine::cutPower);
    unanswered.lift();
    boot(r, s2);
    cluster.awaitHealthy();

    assertVerdicts(r);
  }

  @InBothGroups
  void itIsRefusedUnlessItIsNeededAndKeepsTheBestLog() {
    Machine other = leaveTheBestLogOnS2();
    assertRefused(ask(Set.of(), r), "--nodes ");
    assertRefused(ask(Set.of(), r, s2, p), "name two or more that answer");
    assertRefused(ask(Set.of(), r, other), "--give-up " + s2.name());
    assertThat(cluster.isLeftBehind(r)).isFalse();

    cluster.await(ask(Set.of(s2.name()), r, other));
    cluster.awaitHealthy();

    assertVerdicts(r);
    assertThat(cluster.holds(s2, W)).isTrue();
    assertRefused(ask(Set.of(), r, other), "not waiting");
  }

  @InBothGroups
  void emptyNodesFoundOneOnlyIfTheCatalogueIsGivenUp() {
    cutOffTheGroup(4);
    List.of(r, s2).forEach(Machine::wipe);
    boot(r, s2);
    assertRefused(ask(Set.of(), r, s2), "--give-up catalogue");

    cluster.await(ask(Set.of("catalogue"), r, s2));
    cluster.awaitHealthy();

    assertThat(refusalOf(r, after(kept))).contains(Code.WRITE_LOST);
  }

  @InBothGroups
  void aDamagedLastLogIsSalvagedOnceItsLostPieceIsNamed() {
    start(3);
    cluster.leaveFaultModel();
    while (s1.store().images().largeBlobs().isEmpty()) {
      writeFor(ofSeconds(1));
    }
    cluster.runFor(A_WHILE);
    Token last = cluster.save(W).token();
    cluster.awaitHealthy();
    String piece = s1.store().images().largeBlobs().getFirst().name();
    cluster.machines().forEach(Machine::kill);
    s1.disk().delete(piece);
    s2.wipe();
    cluster.coordinator().loseAll();
    boot(s1, s2);
    assertRefused(ask(Set.of(), s1, s2), "--give-up " + piece);

    var answer = ask(Set.of(piece), s1, s2);
    cluster.runFor(ofSeconds(40));
    cluster.await(answer);
    cluster.awaitHealthy();

    assertThat(cluster.holds(s2, W)).isTrue();
    assertThat(refusalOf(s2, after(last))).contains(Code.WRITE_LOST);
  }

  private void cutOffTheGroup(int nodes) {
    cutOffTheGroup(Layout.of(nodes));
  }

  /** The primary and a standby save {@link #W} behind a cut, and go on running. */
  private void cutOffTheGroup(Layout layout) {
    start(layout);
    kept = cluster.save("kept").token();
    cluster.awaitHealthy();
    drop(around(andS3(p, s1)));
    cutFromCoordinator(andS3(p, s1));
    lost = cluster.save(W).token();
    // A restarted node knows a record to be committed only from the next.
    cluster.save("next");
  }

  /** Of the three nodes that are left, only that one has {@link #W}. Gives the third. */
  private Machine leaveTheBestLogOnS2() {
    start(5);
    Machine other = cluster.replicas().getLast();
    kept = cluster.save("kept").token();
    cluster.awaitHealthy();
    List.of(r, other).forEach(Machine::kill);
    lost = cluster.save(W).token();
    cluster.awaitHealthy();
    List.of(andS3(p, s1)).forEach(Machine::kill);
    drop(logTo(r, other).and(packet -> packet.envelope().clusterId() == kept.clusterId()));
    boot(r, other);
    return other;
  }

  private CompletableFuture<String> foundAndKill(Machine victim, Machine asked, Machine third) {
    var answer = ask(Set.of(), asked, third, victim);
    cluster.await("the new record", () -> cluster.isLeftBehind(victim));
    victim.kill();
    return answer;
  }

  private void found(Machine... nodes) {
    cluster.await(ask(Set.of(), nodes));
    cluster.awaitHealthy();
  }

  /** Sends the request to the first of the nodes that it names. */
  private CompletableFuture<String> ask(Set<String> giveUp, Machine... nodes) {
    cluster.runFor(ofSeconds(2));
    Set<String> names = Stream.of(nodes).map(Machine::name).collect(toSet());
    return nodes[0].call(service -> service.foundCluster(names, giveUp));
  }

  private void assertRefused(CompletableFuture<String> answer, String advice) {
    assertThatExceptionOfType(Refusal.class)
        .as("the refusal with " + advice)
        .isThrownBy(() -> cluster.await(answer))
        .withMessageContaining(advice);
  }

  /** Writes until the new cluster has a state of its own under the token's seq. */
  private Token saveUpTo(Token old) {
    Token own = cluster.save("new").token();
    while (own.seq() < old.seq()) {
      own = cluster.save("new" + own.seq()).token();
    }
    cluster.awaitHealthy();
    return own;
  }

  private void assertVerdicts(Machine node) {
    assertThat(refusalOf(node, after(kept))).as("an inherited token").isEmpty();
    assertThat(refusalOf(node, after(lost))).as("a lost token").contains(Code.WRITE_LOST);
    assertThat(refusalOf(node, exactly(lost))).as("a lost snapshot").contains(Code.WRITE_LOST);
  }

  /** As a cursor asks, or a token in {@code at}. */
  private static ReadConsistency exactly(Token snapshot) {
    return new ReadConsistency(
        List.of(snapshot), OptionalLong.of(snapshot.seq()), false, ofMillis(100));
  }
}
