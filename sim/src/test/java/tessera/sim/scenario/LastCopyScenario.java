package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.Member;
import tessera.index.Refusal.Code;
import tessera.index.listing.Partitioner;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.Tear;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Extent;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.part.StoredPart;
import tessera.store.read.Snapshot;

/** Whatever is damaged or old, no node deletes what may be the last copy of a write. */
abstract class LastCopyScenario extends Scenario {
  /** The group whose disks fail, and which the cast is of. */
  SimulatedGroup struck() {
    return cluster.primaryGroup();
  }

  /** The group that stores {@link #W}. */
  SimulatedGroup holders() {
    int partitions = cluster.layout().partitions();
    return partitions == 1
        ? cluster.primaryGroup()
        : cluster.partition(Partitioner.partitionOf(W, partitions));
  }

  @Override
  void cast() {
    List<Machine> standbys = struck().standbys();
    p = struck().leader();
    s1 = standbys.getFirst();
    s2 = standbys.getLast();
    s3 = standbys.size() < 3 ? null : standbys.get(1);
    r =
        struck().machines().stream()
            .filter(each -> !struck().roster().lists(each.name()))
            .findFirst()
            .orElse(null);
  }

  @Test
  void twoNodesWithDamageInDifferentFilesRepairEachOther() {
    startWithoutTheFirstRecords(2);
    cluster.save(W);
    copyFromAStandbyWithUnfoundDamage();

    assertAllRecoverWithTheWrite();
  }

  @Test
  void soTheyDoIfTheSoundPieceHasTheNameOfTheCopy() {
    startWithoutTheFirstRecords(2);
    cluster.save(W);
    // An image is of the oldest snapshot, and gives each of its small parts a file of its own.
    cluster.runFor(limits().maxPinAge().plus(A_WHILE));
    p.wipe();
    p.start();
    cluster.awaitHealthy();
    copyFromAStandbyWithUnfoundDamage();

    assertAllRecoverWithTheWrite();
  }

  @Test
  void soTheyDoIfThePowerFailsDuringTheCopy() {
    startWithoutTheFirstRecords(2);
    cluster.save(W);
    copyFromAStandbyWithUnfoundDamage();
    cutPower();

    assertAllRecoverWithTheWrite();
  }

  @Test
  void aDamagedLogThatGoesFurtherThanAnOldDiskIsWaitedFor() {
    start(3);
    Backup old = s1.backup();
    saveWithout(s2);
    LogPosition damaged = p.store().log().last().position().next();
    saveBatch();
    saveBatch();
    Runnable flip = flipperOf(p, damaged, length -> length / 2);
    cutPower();
    s1.rollBack(old);
    flip.run();

    assertGroupWaitsWith(p, s1, s2);
    assertThat(p.store().recovery().isDamaged()).as("the log is at hand for an operator").isTrue();
    p.kill();
    flip.run();
    assertAllRecoverWithTheWrite();
  }

  @Test
  void soIsOneThatCannotTellWhetherItsLastWriteWasCommitted() {
    startWithoutTheFirstRecords(3);
    Backup old = s1.backup();
    drop(carrying(Deliver.class));
    saveWithout(s2);
    cutPower();
    s1.rollBack(old);
    flipCheckpoint(p);

    assertGroupWaitsWith(p, s1, s2);
    flipCheckpoint(p);
    assertAllRecoverWithTheWrite();
  }

  @Test
  void soIsOneThatWasSetAsideBeforeTheOtherDiskWentBack() {
    startWithoutTheFirstRecords(3);
    Backup old = s1.backup();
    saveWithout(s2);
    cutPower();
    flipCheckpoint(p);
    reserveRecordFor(p);
    drop(logTo(p, s2).or(carrying(Chunk.class)));
    boot(p, s1, s2);
    cluster.await("the log is set aside", () -> !p.store().recovery().isDamaged());
    s1.rollBack(old);
    cluster.heal();
    // Or it would see the need, and go back to its log.
    drop(sentTo(p).and(carrying(NodeReport.class)));

    assertGroupWaitsWith(s1);
    flipCheckpoint(p);
    assertAllRecoverWithTheWrite();
  }

  @Test
  void aDamagedLogThatAnotherCoversHoldsUpNoTakeover() {
    startWithoutTheFirstRecords(3);
    cluster.save(W);
    cluster.awaitHealthy();
    cluster.machines().forEach(Machine::kill);
    flipCheckpoint(p);
    List<String> old = checkpointsOf(p);

    assertAllRecoverWithTheWrite();
    cluster.await("the old log is deleted", () -> !p.disk().list().containsAll(old));
  }

  @Test
  void aCopyThatARestartWouldDropIsNotAcknowledgedAsDurable() {
    start(3);
    saveLongListings(1);
    saveLongListings(2);
    cluster.save(W);
    s1.kill();
    s1.flipByte("identity", 10);
    s1.flipByte("identity", 4106);
    List<Packet> acks =
        watch(sentBy(s1).and(carrying(Ack.class)).and(_ -> s1.store().recovery().hasFallback()));
    drop(
        sentTo(s1)
            .and(
                packet ->
                    packet.message() instanceof Append append
                        && append.after().isAfter(LogPosition.START)));
    s1.start();
    cluster.await("the copy has begun", () -> s1.store().log().last().position().value() > 0);
    s1.loop().execute(s1.store().log()::syncNow);
    cluster.runFor(ofSeconds(1));

    assertAllRecoverWithTheWrite();
    assertThat(acks)
        .as("what is called durable")
        .isNotEmpty()
        .allMatch(packet -> ((Ack) packet.message()).durable().equals(LogPosition.START));
  }

  @Test
  void anOldPrimaryAndAnOldStandbyWaitForTheThirdHolder() {
    start(4);
    Backup first = p.backup();
    Backup second = s1.backup();
    saveWithout(s3);
    cutPower();
    p.rollBack(first);
    s1.rollBack(second);

    assertGroupWaitsWith(p, s1, s3);
    assertAllRecoverWithTheWrite();
  }

  @Test
  void aPlainPowerCutLeavesNoGapInTheSeqs() {
    start(3);
    Token saved = saveWithout(s2);
    cutPower();
    boot(p, s1, s2);
    cluster.awaitHealthy();

    assertThat(saveNext().seq()).isEqualTo(saved.seq() + 1);
  }

  @Test
  void aLostDiskAndAPowerCutLoseNothing() {
    start(3);
    Token saved = saveWithout(s2);
    cutPower();
    p.wipe();

    assertAllRecoverWithTheWrite();
    assertThat(cluster.machines()).allMatch(each -> refusalOf(each, after(saved)).isEmpty());
  }

  @Test
  void aReplicaKeepsALostWriteThatReachedItsDiskJustAsItsPowerFailed() {
    start(5);
    assertAReplicaKeepsItsLastWriteAfter(
        replica -> {
          replica.loop().execute(replica.store().log()::syncNow);
          cluster.await(
              "it is on the disk",
              () -> hasSynced(replica, replica.store().log().last().position()));
          replica.cutPower(Tear.NOTHING_KEPT);
        });
  }

  /** The group does not change or note a commit, so its takeover sees no sign of old disks. */
  void assertAReplicaKeepsItsLastWriteAfter(Consumer<Machine> death) {
    impose(Fate.REFUSED, Kind.NOTE_COMMIT, cluster.primary());
    // The first sync of a log file syncs the identity too, and would take the marker along.
    r.loop().execute(r.store().log()::syncNow);
    Runnable rollBack = rollBackOfAllBut(r);
    cluster.save(W);
    LogId write = p.store().log().last();
    drop(logTo(r).and(_ -> r.store().log().committed().equals(write)));
    cluster.await("the replica has applied it", () -> r.store().log().committed().equals(write));
    death.accept(r);
    rollBack.run();

    assertReturnsAndKeeps(r, write);
  }

  void assertADroppedStandbyKeepsAWriteThatItOnlyAcknowledged() {
    start(3);
    impose(Fate.REFUSED, Kind.NOTE_COMMIT, cluster.primary());
    Runnable rollBack = rollBackOfAllBut(s2);
    LogPosition before = p.store().log().last().position();
    drop(
        sentTo(s2)
            .and(
                packet ->
                    packet.message() instanceof Append sent && sent.committed().isAfter(before)));
    Token lost = cluster.save(W).token();
    s2.cutPower();
    LogId write = new LogId(lost.epoch(), before.next());
    cluster.await("it is dropped", () -> !roster().lists(s2.name()));
    rollBack.run();

    s2.start();
    cluster.runFor(A_WHILE);
    assertHasRejoinedBesideACopyOf(s2, write);
    assertThat(saveNext().seq()).as("the next seq").isGreaterThan(lost.seq());
  }

  /** It ends with the node started on that copy. */
  void assertHasRejoinedBesideACopyOf(Machine holder, LogId write) {
    List<String> copies = holder.disk().subdirectories();
    assertThat(copies).as("the last copy is kept").hasSize(1);
    assertThat(holder.isServing()).as("it has rejoined").isTrue();
    assertThat(holder.store().log().contains(write)).isFalse();
    String trouble = "keeps writes that the cluster may have lost, in " + copies.getFirst();
    assertThat(cluster.await(holder.call(Service::cluster)).nodes())
        .anyMatch(node -> trouble.equals(node.trouble()));

    holder.rollBack(holder.disk().subdirectory(copies.getFirst()));
    holder.start();
    assertThat(holder.store().log().contains(write)).as("the last copy is kept").isTrue();
  }

  private Runnable rollBackOfAllBut(Machine holder) {
    List<Machine> others =
        cluster.machines().stream().filter(each -> !each.equals(holder)).toList();
    List<Backup> old = others.stream().map(Machine::backup).toList();
    return () -> {
      cluster.heal();
      cluster.leaveFaultModel();
      others.forEach(each -> each.rollBack(old.get(others.indexOf(each))));
      others.forEach(Machine::start);
      cluster.awaitHealthy();
    };
  }

  private void assertReturnsAndKeeps(Machine holder, LogId write) {
    holder.start();
    cluster.runFor(A_WHILE);
    assertKeepsAndServesNothing(holder, write);
  }

  void assertKeepsAndServesNothing(Machine holder, LogId write) {
    assertThat(holder.store().log().contains(write)).as("the last copy is kept").isTrue();
    assertThat(holder.isServing()).isFalse();
    assertThat(cluster.await(holder.call(Service::cluster)).nodes())
        .anyMatch(node -> "keeps writes that the cluster may have lost".equals(node.trouble()));
  }

  /** Every node goes back to the same moment, so no disk shows that it is old. */
  Token loseAWriteOnEveryDisk() {
    start(3);
    List<Machine> all = cluster.machines();
    List<Backup> old = all.stream().map(Machine::backup).toList();
    Token lost = cluster.save(W).token();
    cluster.runFor(ofSeconds(2));
    all.forEach(Machine::cutPower);
    cluster.checkOnlySeqs();
    all.forEach(each -> each.rollBack(old.get(all.indexOf(each))));
    all.forEach(Machine::start);
    return lost;
  }

  Token loseBothCopies() {
    start(3);
    Backup old = s1.backup();
    drop(carrying(Deliver.class));
    Token lost = saveWithout(s2);
    cutPower();
    cluster.checkOnlySeqs();
    p.wipe();
    s1.rollBack(old);
    return lost;
  }

  void assertSeqIsNotIssuedAgain(Token lost) {
    boot(p, s1, s2);
    cluster.awaitHealthy();

    assertThat(saveNext().seq()).as("the next seq").isGreaterThan(lost.seq());
    cluster.awaitHealthy();
    for (Machine each : cluster.machines()) {
      assertThat(refusalOf(each, after(lost))).contains(Code.WRITE_LOST);
      assertThat(refusalOf(each, at(lost))).contains(Code.WRITE_LOST);
    }
  }

  private void copyFromAStandbyWithUnfoundDamage() {
    p.kill();
    cluster.runFor(A_WHILE);
    // A copy is of the oldest snapshot, which must have the damaged part.
    cluster.runFor(limits().maxPinAge());
    flipCheckpoint(p);
    s1.loop().stall(Lane.MAINTENANCE);
    try (Snapshot newest = s1.store().snapshots().newest()) {
      Extent small =
          newest.manifest().orElseThrow().parts().stream()
              .filter(part -> !part.hasOwnFile())
              .map(StoredPart::extent)
              .toList()
              .getLast();
      s1.flipByte(small.file().name(), (int) (small.offset() + small.lengthBytes() / 2));
    }
    p.start();
    cluster.await("the copy begins", () -> !p.store().recovery().isDamaged());
    assertThat(s1.takesPart()).as("the standby seems sound").isTrue();
    cluster.runFor(ofSeconds(1));
  }

  void startWithoutTheFirstRecords(int nodes) {
    start(nodes);
    Set<String> logFiles = new HashSet<>();
    while (p.disk().list().containsAll(logFiles)) {
      p.disk().list().stream()
          .filter(name -> name.startsWith("log-") && p.disk().length(name) > 4096)
          .forEach(logFiles::add);
      writeFor(ofSeconds(2));
    }
    cluster.runFor(limits().maxPinAge());
  }

  Token saveWithout(Machine standby) {
    drop(logTo(standby));
    return cluster.save(W).token();
  }

  Token saveNext() {
    cluster.runFor(ofSeconds(1));
    return cluster.save("next").token();
  }

  void cutPower() {
    struck().machines().forEach(Machine::cutPower);
    cluster.heal();
  }

  /** Doing it again mends the file. */
  static void flipCheckpoint(Machine machine) {
    machine.kill();
    checkpointsOf(machine).forEach(name -> machine.flipByte(name, 10));
  }

  static List<String> checkpointsOf(Machine machine) {
    return machine.disk().list().stream().filter(name -> name.startsWith("checkpoint-")).toList();
  }

  /** {@code offsetIn} takes the record's length. */
  static Runnable flipperOf(Machine machine, LogPosition position, IntUnaryOperator offsetIn) {
    var record = new String(machine.store().log().read(position).bytes(), ISO_8859_1);
    for (String file : machine.disk().list()) {
      int offset = new String(machine.disk().bytes(file), ISO_8859_1).indexOf(record);
      if (offset >= 0) {
        return () -> machine.flipByte(file, offset + offsetIn.applyAsInt(record.length()));
      }
    }
    throw new AssertionError("no file has record " + position);
  }

  private void assertGroupWaitsWith(Machine... started) {
    List<Member> group = struck().roster().members();
    boot(started);
    cluster.runFor(A_WHILE.multipliedBy(2));
    assertThat(struck().roster().members()).as("the group, without evidence").isEqualTo(group);
  }

  private void assertAllRecoverWithTheWrite() {
    recover();
    assertThat(holders().machines()).as("holders of w").allMatch(each -> cluster.holds(each, W));
  }
}
