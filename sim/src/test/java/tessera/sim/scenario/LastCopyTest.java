package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.TakeoverMessage.Fence;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Formats;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogId;
import tessera.store.id.Token;

/** With one partition, and also what follows once a write has been lost. */
class LastCopyTest extends LastCopyScenario {
  @Test
  void theSeqOfAWriteThatAnEmptyAndAnOldDiskHaveLostIsNotIssuedAgain() {
    assertSeqIsNotIssuedAgain(loseBothCopies());
  }

  @Test
  void norIfEveryDiskIsOld() {
    assertSeqIsNotIssuedAgain(loseAWriteOnEveryDisk());
  }

  @Test
  void norIfThePrimaryIsOldAndTheStandbyEmpty() {
    start(3);
    Backup old = p.backup();
    Token lost = saveWithout(s2);
    cutPower();
    cluster.checkOnlySeqs();
    p.rollBack(old);
    s1.wipe();

    assertSeqIsNotIssuedAgain(lost);
  }

  @Test
  void norIsItIfTheFirstTakeoverFails() {
    Token lost = loseBothCopies();
    List.of(p, s1, s2).forEach(each -> imposeOnListing(Fate.REFUSED, each));
    boot(p, s1, s2);
    cluster.runFor(A_WHILE);
    assertThat(s1.store().log().last().epoch()).isGreaterThan(lost.epoch());
    cutPower();

    assertSeqIsNotIssuedAgain(lost);
    assertThat(roster().epoch().value()).as("an epoch after one leap").isLessThan(20_000_000_000L);
  }

  @Test
  void norIfThePrimaryIsSeenToBeOld() {
    start(3);

    assertSeqIsNotIssuedAgain(loseAWriteWithAPlainlyOldPrimary());
  }

  @Test
  void norIfThatPrimaryHasAnotherAddress() {
    startTheFirst(3, 4);
    Token lost = loseAWriteWithAPlainlyOldPrimary();
    Machine moved = cluster.machine("n4");
    moved.becomeCopyOf(p);
    boot(moved, s1, s2);
    cluster.awaitHealthy();

    assertThat(saveNext().seq()).as("the next seq").isGreaterThan(lost.seq());
  }

  private Token loseAWriteWithAPlainlyOldPrimary() {
    Backup older = p.backup();
    saveBatch();
    saveBatch();
    cluster.awaitHealthy();
    Backup old = s1.backup();
    Token lost = saveWithout(s2);
    cutPower();
    cluster.checkOnlySeqs();
    p.rollBack(older);
    s1.rollBack(old);
    return lost;
  }

  @Test
  void theEmptyNodeDoesNotDeposeALeaderInDoubtThatHasYetToHearIt() {
    startWithoutTheFirstRecords(2);
    cluster.save(W);
    cutPower();
    p.wipe();
    imposeOnListing(Fate.REFUSED, s1);
    drop(carrying(Follow.class));
    List<Packet> fences = watch(sentBy(p).and(carrying(Fence.class)));
    boot(p, s1);
    cluster.await(
        "the epoch is opened",
        () ->
            roster().wasClaimedInDoubt()
                && s1.store().log().last().epoch().equals(roster().epoch()));
    cluster.runFor(A_WHILE);

    assertThat(fences).as("the empty node's fences").isEmpty();
    assertRecoversWith(W);
  }

  @Test
  void aNodeThatReturnsWithALostWriteKeepsItThoughItNeverSawItCommitted() {
    start(5);
    LogId write = leaveTheWriteOnlyOnTheReplica(() -> {});
    r.start();
    assertThat(r.store().log().committed()).isLessThan(write);
    cluster.runFor(A_WHILE);

    assertHasRejoinedBesideACopyOf(r, write);
  }

  @Test
  void withNoRoomForACopyItKeepsItsLogAndServesNothing() {
    start(5);
    LogId write = leaveTheWriteOnlyOnTheReplica(() -> {});
    r.disk().fill(0);
    r.start();
    cluster.runFor(A_WHILE);

    assertThat(r.store().log().contains(write)).as("the last copy is kept").isTrue();
    assertThat(r.isServing()).isFalse();
    assertThat(cluster.await(r.call(Service::cluster)).nodes())
        .anyMatch(
            node -> node.name().equals(r.name()) && "is short of disk".equals(node.trouble()));

    r.disk().makeRoom();
    cluster.runFor(ofSeconds(20));
    assertHasRejoinedBesideACopyOf(r, write);
  }

  @Test
  void untilTheCopyIsWholeItKeepsItsLogThroughAPowerCut() {
    start(5);
    LogId write = leaveTheWriteOnlyOnTheReplica(() -> {});
    r.start();
    r.loop().stall(Lane.COPY);
    cluster.runFor(A_WHILE);
    assertKeepsAndServesNothing(r, write);

    r.cutPower();
    r.start();
    cluster.runFor(A_WHILE);
    assertHasRejoinedBesideACopyOf(r, write);
  }

  @Test
  void aPrimaryThatStartsEmptyAndThenOnItsOwnDiskRejoins() {
    startWithoutTheFirstRecords(3);
    var unsent = drop(logTo(s1, s2));
    Pending open = log("open");
    cluster.await("it is synced", () -> hasSynced(p, open.position()));
    LogId write = p.store().log().last();
    cutPower();
    unsent.lift();
    Backup own = p.backup();
    p.wipe();
    recover();

    p.rollBack(own);
    p.start();
    cluster.runFor(A_WHILE);

    assertHasRejoinedBesideACopyOf(p, write);
  }

  @Test
  void soItDoesOnceTheOthersHaveReclaimedThatPartOfTheLog() {
    start(5);
    LogId write = leaveTheWriteOnlyOnTheReplica(() -> {});
    writeFor(A_WHILE);
    assertThat(cluster.primary().store().log().retainedAfter()).isGreaterThan(write.position());
    r.start();
    cluster.runFor(A_WHILE);

    assertHasRejoinedBesideACopyOf(r, write);
  }

  @Test
  void aDroppedStandbyKeepsALostWriteWhoseCommitItNeverHeardOf() {
    assertADroppedStandbyKeepsAWriteThatItOnlyAcknowledged();
  }

  @Test
  void aReplicaThatWasKilledAfterALostWriteKeepsItThoughNoTakeoverWasInDoubt() {
    start(5);
    assertAReplicaKeepsItsLastWriteAfter(Machine::kill);
  }

  @Test
  void soDoesOneOnOlderFormats() {
    startOn(Formats.LEAST_WRITTEN, 5);
    assertAReplicaKeepsItsLastWriteAfter(Machine::kill);
  }

  @Test
  void soDoesOneThatLostItsPowerASecondAfterIt() {
    startOn(Formats.LEAST_WRITTEN, 5);
    assertAReplicaKeepsItsLastWriteAfter(
        replica -> {
          replica.loop().execute(replica.store().log()::syncNow);
          cluster.runFor(ofSeconds(1));
          replica.cutPower();
        });
  }

  @Test
  void itServesNothingBeforeAParentHasJudgedItsLog() {
    start(5);
    impose(Fate.REFUSED, Kind.NOTE_COMMIT, p);
    List<Machine> group = List.of(p, s1, s2, s3);
    cluster.save("early");
    List<Backup> old = group.stream().map(Machine::backup).toList();
    cluster.save(W);
    cluster.save("later");
    cluster.awaitHealthy();
    cluster.machines().forEach(Machine::kill);
    cluster.leaveFaultModel();
    group.forEach(each -> each.rollBack(old.get(group.indexOf(each))));
    boot(p, s1, s2, s3);
    cluster.awaitHealthy();
    drop(sentBy(r).and(carrying(Follow.class)));
    r.start();
    cluster.runFor(A_WHILE);

    assertThat(cluster.holds(r, W)).isTrue();
    assertThat(r.isServing()).as("a diverged node serves").isFalse();
  }

  @Test
  void soDoesOneWhoseLogIsDamaged() {
    startWithoutTheFirstRecords(5);
    leaveTheWriteOnlyOnTheReplica(() -> cluster.save("later"));
    flipCheckpoint(r);
    List<String> old = checkpointsOf(r);
    r.start();
    cluster.runFor(A_WHILE);

    assertThat(r.disk().list()).as("the last copy is kept").containsAll(old);
    r.kill();
    old.forEach(name -> r.flipByte(name, 10));
    r.start();
    assertThat(cluster.holds(r, W)).isTrue();
  }

  @Test
  void aLogThatARecoveryHasPassedStaysUntilTheNewHistoryIsCopied() {
    startWithoutTheFirstRecords(5);
    saveOnlyOn(s1, s2);
    cluster.save("later");
    long diskId = p.store().identity().diskId();
    List.of(p, s1, s2).forEach(Machine::cutPower);
    cluster.heal();
    cluster.runFor(A_WHILE);
    recoverWithout(s3, p, s1, s2);
    String old = "checkpoint-" + Long.toHexString(diskId);
    drop(sentTo(p).and(carrying(Chunk.class)));
    p.start();
    cluster.await("it starts over", () -> p.store().log().last().equals(LogId.START));
    cluster.runFor(A_WHILE);

    assertThat(p.disk().list())
        .as("the files of the old log")
        .anyMatch(name -> name.startsWith(old));
    assertRecoversWithout(W);
  }

  @Test
  void aDamagedLogOutlastsARecoveryThatEndsBeforeItsCopy() {
    startWithoutTheFirstRecords(4);
    cluster.save(W);
    cluster.awaitHealthy();
    cutPower();
    flipCheckpoint(s1);
    drop(sentTo(s1).and(carrying(Chunk.class)));
    boot(s1, s2, s3);
    cluster.runFor(A_WHILE);
    recoverWithout(s2, p);
    cluster.runFor(A_WHILE);

    assertThat(s1.store().recovery().hasFallback()).isTrue();
    assertRecoversWith(W);
  }

  private LogId leaveTheWriteOnlyOnTheReplica(Runnable afterIt) {
    List<Machine> standbys = List.of(s1, s2, s3);
    List<Backup> old = standbys.stream().map(Machine::backup).toList();
    cluster.save(W);
    LogId write = p.store().log().last();
    afterIt.run();
    cluster.await("the replica has it", () -> r.store().log().contains(p.store().log().last()));
    Runnable flipFrame = flipperOf(r, write.position(), _ -> -1);
    cluster.machines().forEach(Machine::kill);
    flipFrame.run();
    cluster.checkOnlySeqs();
    p.wipe();
    standbys.forEach(each -> each.rollBack(old.get(standbys.indexOf(each))));
    boot(p, s1, s2, s3);
    cluster.awaitHealthy();
    return write;
  }
}
