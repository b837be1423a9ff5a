package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.LogMessage;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.env.Disk;
import tessera.store.id.Lineage.Role;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.write.WriteOutcome;

/** A forced recovery on either side, of clusters with one partition, which can lose anything. */
class FollowerRecoveryTest extends FollowerScenario {
  FollowerRecoveryTest() {
    partitions = 1;
  }

  @Test
  void whatTheSourceGivesUpLeavesTheFollowerToo() {
    startBoth();
    Token kept = saveBatch();
    assertLevel();
    var old = backUp(cluster);
    Token lost = saveBatch();
    assertLevel();

    forceBackTo(cluster, old);
    for (int batch = 0; batch < 5; batch++) {
      timeToSave(cluster.primary(), "later" + batch);
    }
    assertLevel();

    assertThat(refusalOf(follower.primary(), after(kept))).isEmpty();
    assertThat(refusalOf(follower.primary(), after(lost))).contains(Code.WRITE_LOST);
    assertThat(refusalOf(follower.primary(), at(lost)))
        .as("the snapshot that was given up")
        .contains(Code.WRITE_LOST);
  }

  @Test
  void aForcedRecoveryOfTheFollowerMovesNoSeq() {
    startBoth();
    var old = backUp(follower);
    Token token = saveBatch();
    assertLevel();

    forceBackTo(follower, old);
    assertLevel();

    assertThat(seqOf(follower.primary())).as("the follower's seq").isEqualTo(token.seq());
  }

  @Test
  void aForcedRecoveryThatLosesTheReleaseTakesNoWrites() {
    startBoth();
    Map<Machine, Backup> old = backUp(cluster);
    promote();
    saveBatch();

    forceBackTo(follower, old);

    assertThat(lineageOf(follower).follows()).as("the old owner follows").isTrue();
    saveBatch();
    assertLevel();
  }

  @Test
  void aForcedRecoveryThatLosesTheTakeIssuesNoTokenAgain() {
    startBoth();
    Token kept = saveBatch();
    var late = fenceAndHoldReady();
    cluster.runFor(ofMillis(300));
    Map<Machine, Backup> old = backUp(follower);
    late.lift();
    awaitRole(follower, Role.OPEN);
    swap();
    Token lost = saveBatch();
    assertLevel();

    forceBackTo(cluster, old);
    awaitRole(cluster, Role.OPEN);

    assertThat(saveBatch().seq()).as("the next seq").isGreaterThan(lost.seq());
    assertLevel();
    assertHonouredEverywhere(List.of(kept));
    assertThat(refusalOf(follower.primary(), after(lost))).contains(Code.WRITE_LOST);
  }

  @Test
  void aLaterPromotionOfAFollowerThatWasForcedMovesNoSeq() {
    startBoth();
    forceBackTo(follower, backUp(follower));
    Token before = saveBatch();
    assertLevel();
    cluster.runFor(ofSeconds(2));

    promote();

    assertThat(saveBatch().seq()).isEqualTo(before.seq() + 1);
  }

  @Test
  void aForcedRecoveryThatLosesTheDeposingTakesNoWrites() {
    startBoth();
    Map<Machine, Backup> old = backUp(cluster);
    var cut = drop(link);
    force();
    cut.lift();
    awaitDeposed();
    drop(link);

    forceBackTo(follower, old);

    assertThat(lineageOf(follower).role()).as("the old region's role").isEqualTo(Role.DEPOSED);
  }

  @Test
  void aForcedRecoveryThatLosesAForcedTakeLeadsToAnotherHistory() {
    startBoth();
    Token kept = saveBatch();
    assertLevel();
    Map<Machine, Backup> old = backUp(follower);
    drop(link);
    force();
    Token lost = saveBatch();

    forceBackTo(cluster, old);
    ask(cluster, PromotionTerms.ACCEPT_DATA_LOSS);

    assertThat(saveBatch().clusterId()).isNotIn(kept.clusterId(), lost.clusterId());
    assertThat(refusalOf(cluster.primary(), after(kept))).isEmpty();
    assertThat(refusalOf(cluster.primary(), after(lost))).contains(Code.WRITE_LOST);
  }

  @Test
  void aFollowerThatHasLostAPieceEverywhereDoesNotBecomeASecondOwner() {
    startBoth();
    Set<String> lost = loseAFileOf(follower);

    assertNoSalvage(follower, lost);

    assertThat(follower.machines()).noneMatch(Machine::isServing);
    saveBatch();
  }

  /** Nothing of its log is then left to say that it follows. */
  @Test
  void norDoesOneThatHasLostItsCheckpoints() {
    startBoth();
    var _ = largeFileOf(follower);
    loseCheckpointsOf(follower);

    assertNoSalvage(follower, Set.of("checkpoint", "catalogue"));

    assertThat(follower.machines()).noneMatch(Machine::isServing);
  }

  @Test
  void norDoesOneWhoseCoordinatorsHaveForgottenItsSource() {
    startBoth();
    String file = largeFileOf(follower);
    loseCoordinatorsOf(follower);
    follower.machines().forEach(Machine::kill);
    // As 0.6.0 has left them, the identities do not say that the history is shared.
    for (int otherOwnerOffset : List.of(2048, 5632)) {
      follower.machines().forEach(each -> each.flipByte("identity", otherOwnerOffset));
    }
    Set<String> lost = lose(follower, file);

    assertNoSalvage(follower, lost);

    assertThat(follower.machines()).noneMatch(Machine::isServing);
    saveBatch();
  }

  /** What is left of its log is from before the fence, and so is an owner's. */
  @Test
  void norDoesAnOldSourceThatHasLostItsCoordinatorsAndAnEarlyRecord() {
    startBoth();
    cluster.save("early");
    LogRecord early = p.store().log().read(p.store().log().last().position());
    saveBatch();
    promote();
    loseCoordinatorsOf(follower);
    follower.machines().forEach(Machine::kill);
    follower.machines().forEach(each -> damage(each, early));
    follower.machines().forEach(Machine::start);
    follower.runFor(A_WHILE);

    assertNoSalvage(follower, Set.of("log", "record-" + early.id().position().value()));
    saveBatch();
  }

  @Test
  void norDoesAFollowerThatHasLostItsCoordinatorsAndItsWholeCatalogue() {
    startBoth();
    var _ = largeFileOf(follower);
    loseCoordinatorsOf(follower);
    loseCheckpointsOf(follower);

    assertNoSalvage(follower, Set.of("checkpoint", "catalogue"));
    assertThat(follower.machines()).noneMatch(Machine::isServing);
  }

  /** The nodes that are asked have never heard of the promotion, but the heir tells them. */
  @Test
  void anOldSourceWhoseDisksAreAllOldYieldsToItsHeir() {
    startBoth();
    Map<Machine, Backup> old = backUp(cluster);
    promote();
    saveBatch();
    follower.leaveFaultModel();
    old.forEach(Machine::rollBack);
    follower.coordinator().loseAll();

    follower.machines().forEach(Machine::start);
    for (int i = 0; i < 40; i++) {
      assertThat(follower.await(follower.put(p, W)))
          .as("a write of the old source")
          .isInstanceOf(WriteOutcome.Refused.class);
    }

    assertThat(follower.isDeposed()).as("the old source is deposed").isTrue();
    saveBatch();
  }

  private static void loseCoordinatorsOf(Cluster side) {
    side.leaveFaultModel();
    side.machines().forEach(Machine::kill);
    side.coordinator().loseAll();
    side.machines().forEach(Machine::start);
    side.runFor(ofSeconds(40));
  }

  private static void loseCheckpointsOf(Cluster side) {
    side.leaveFaultModel();
    side.machines().forEach(Machine::kill);
    for (Machine each : side.machines()) {
      each.disk().list().stream()
          .filter(name -> name.startsWith("checkpoint-"))
          .toList()
          .forEach(each.disk()::delete);
    }
    side.machines().forEach(Machine::start);
    side.runFor(A_WHILE);
  }

  private static void damage(Machine node, LogRecord record) {
    String wanted = new String(record.bytes(), ISO_8859_1);
    for (String name : node.disk().list()) {
      try (Disk.File file = node.disk().open(name).orElseThrow()) {
        byte[] bytes = new byte[Math.toIntExact(file.length())];
        file.read(0, MemorySegment.ofArray(bytes));
        int at = new String(bytes, ISO_8859_1).indexOf(wanted);
        if (at >= 0) {
          node.flipByte(name, at + wanted.length() / 2);
        }
      }
    }
  }

  @Test
  void aPromotedOneGivesUpAPieceOnlyAsANewCluster() {
    startBoth();
    promote();
    Token earlier = saveBatch();
    Set<String> lost = loseAFileOf(cluster);
    assertNoSalvage(cluster, lost);

    follower.machines().forEach(Machine::kill);
    Set<String> all = cluster.machines().stream().map(Machine::name).collect(toSet());
    cluster.await(cluster.machines().getFirst().call(node -> node.foundCluster(all, lost)));

    cluster.awaitHealthy();
    assertThat(saveBatch().clusterId()).isNotEqualTo(earlier.clusterId());
    assertThat(refusalOf(cluster.primary(), after(earlier))).contains(Code.WRITE_LOST);
  }

  @ParameterizedTest(name = "partitions: {0}, forced back: {1}")
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void aNewClusterDescendsFromItsLogsHistoryWhicheverNodeIsAsked(int count, boolean isForcedBack) {
    partitions = count;
    startBoth();
    promote();
    if (isForcedBack) {
      saveBatch();
      assertLevel();
      cluster.machines().forEach(Machine::kill);
      force();
    }
    Token earlier = saveBatch();
    cluster.runFor(ofSeconds(1));
    follower.machines().forEach(Machine::kill);
    cluster.leaveFaultModel();
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();
    cluster.groups().forEach(group -> group.machines().getLast().wipe());
    Machine empty = cluster.primaryGroup().machines().getLast();
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);
    assertThat(empty.service().clusterId()).as("the id that an empty node gives").isZero();

    Set<String> all = cluster.machines().stream().map(Machine::name).collect(toSet());
    cluster.await(empty.call(node -> node.foundCluster(all, Set.of())));
    cluster.awaitHealthy();

    assertThat(refusalOf(cluster.primary(), after(earlier))).as("an earlier token").isEmpty();
    assertThat(saveBatch().clusterId()).isEqualTo(empty.store().identity().clusterId());
  }

  private Set<String> loseAFileOf(Cluster side) {
    return lose(side, largeFileOf(side));
  }

  private String largeFileOf(Cluster side) {
    while (side.primary().store().images().largeBlobs().isEmpty()) {
      writeFor(ofSeconds(1));
    }
    cluster.runFor(A_WHILE);
    assertLevel();
    return side.primary().store().images().largeBlobs().getFirst().name();
  }

  private static Set<String> lose(Cluster side, String lost) {
    side.leaveFaultModel();
    side.machines().forEach(Machine::kill);
    side.machines().forEach(each -> each.disk().delete(lost));
    side.machines().forEach(Machine::start);
    side.runFor(A_WHILE);
    return Set.of(lost);
  }

  private static void assertNoSalvage(Cluster side, Set<String> lost) {
    var answer = side.machines().getFirst().call(node -> node.forceRecovery(lost));
    side.runFor(ofSeconds(40));
    assertThatThrownBy(() -> side.await(answer), "the salvage went ahead")
        .hasMessageContainingAll("make a new follower", "--new-cluster");
  }

  @Test
  void aFollowerTakesOverInDoubtWhileItsFirstImageIsUncommitted() {
    start(Layout.of(2));
    cluster.save(W);
    follower = cluster.newFollower(cluster.layout());
    var uncopied = drop(across(FollowMessage.Copy.class));
    follower.machines().forEach(Machine::start);
    cluster.runFor(ofSeconds(2));
    var uncommitted =
        drop(Cluster.carrying(LogMessage.Ack.class).and(Cluster.sentTo(follower.primary())));
    uncopied.lift();
    cluster.await(
        "the image is logged",
        () ->
            follower.machines().stream()
                .allMatch(
                    node ->
                        hasLoggedAfter(node, LogPosition.START, Edit.Copy.class)
                            && hasSynced(node, node.store().log().last().position())));
    follower.machines().forEach(Machine::kill);
    follower.standbys().getFirst().wipe();
    uncommitted.lift();

    follower.machines().forEach(Machine::start);

    assertLevel();
  }

  @Test
  void aNewFollowerStartsOverIfItsOnlyOpeningIsDamaged() {
    start(Layout.of(2));
    follower = cluster.newFollower(cluster.layout());
    var unsent = drop(logTo(follower.machines().toArray(Machine[]::new)));
    follower.machines().forEach(Machine::start);
    cluster.runFor(ofSeconds(1));
    Machine first =
        follower.machines().stream()
            .filter(node -> hasLogged(node, new LogPosition(2)))
            .findAny()
            .orElseThrow();
    byte[] config = first.store().log().read(first.store().log().last().position()).bytes();
    first.kill();
    String log =
        first.disk().list().stream()
            .filter(name -> name.startsWith("log-"))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    first.flipByte(log, config.length / 2);
    unsent.lift();
    first.start();

    assertLevel();
  }

  @Test
  void theEmptyStateOfAFollowerWithMoreEpochsThanItsSourceStaysReached() {
    start(Layout.of(3));
    follower = cluster.newFollower(cluster.layout());
    var uncopied = drop(across(FollowMessage.Copy.class));
    var unlisted =
        follower
            .coordinator()
            .impose(
                Fate.REFUSED, call -> call.proposed() != null && call.proposed().group() != null);
    follower.machines().forEach(Machine::start);
    cluster.runFor(ofSeconds(1));
    follower.machines().forEach(Machine::wipe);
    unlisted.lift();
    follower.machines().forEach(Machine::start);
    cluster.runFor(ofSeconds(4));
    Token vouched = follower.primary().store().snapshots().newestToken().orElseThrow();
    assertThat(vouched.epoch()).isGreaterThan(roster().epoch());

    uncopied.lift();
    assertLevel();

    assertThat(follower.primary().store().snapshots().reached(vouched))
        .as("a vouch from before the copy, which later ones wait behind")
        .isTrue();
  }
}
