package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LogMessage.Append;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Disk;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;

/** Damage costs a node the copying of what is damaged, and not its log. */
class RepairTest extends Scenario {
  private static final int BODY = 300;

  @Test
  void aPrimaryAndAStandbyWithTheSameDamagedFileBothFetchIt() {
    start(4);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    List<Packet> asked = watch(carrying(AskChunk.class));
    p.flipByte(file.name(), BODY);
    s1.flipByte(file.name(), BODY + 1);
    // Neither may take the other's copy for sound, nor lose its place before it has been repaired.
    var sound = drop(sentBy(s2, s3).and(carrying(Chunk.class)));
    cutFromCoordinator(p, s1, s2, s3);

    cluster.await("both find it", () -> !p.takesPart() && !s1.takesPart());
    cluster.runFor(A_WHILE);
    assertThat(List.of(p, s1)).noneMatch(Machine::takesPart).noneMatch(Machine::isServing);
    sound.lift();
    cluster.await("both are mended", () -> p.takesPart() && s1.takesPart());

    assertThat(asked).allMatch(packet -> ((AskChunk) packet.message()).blob().equals(file));
    assertStaysRepaired(diskIds);
    assertRecoversWith("batch1-0");
  }

  @Test
  void aPrimaryThatFindsDamageIsSucceededAtOnce() {
    start(3);
    Blob file = largeFile();
    drop(carrying(Chunk.class));
    damage(p, file);

    cluster.runFor(ofMillis(500));

    assertThat(cluster.primary()).isIn(s1, s2);
  }

  @Test
  void aDamagedNodeDoesNotTakeOldNewsForALivePrimary() {
    start(5);
    Blob file = largeFile();
    drop(carrying(Chunk.class));
    damage(r, file);
    cutFromCoordinator(r);
    var isolation = drop(Cluster.around(r));
    s2.cutPower();
    s3.cutPower();
    cluster.await("the group shrinks", () -> cluster.standbys().equals(List.of(s1)));
    p.cutPower();
    s1.kill();
    s1.start();
    cluster.runFor(A_WHILE);

    isolation.lift();

    assertThat(cluster.await(r.call(Service::cluster)).waitingFor()).contains(p.name());
  }

  @Test
  void aCopyThatIsDamagedElsewhereIsNotWrittenOverTheFile() {
    start(2);
    Blob file = largeFile();
    byte[] before = bytesOf(p, file);
    p.flipByte(file.name(), BODY);
    s1.flipByte(file.name(), BODY + 1);

    p.service().reportDamage(new CorruptDataException(file.name(), "wrong checksum"));
    awaitSent("the standby sends its copy", sentBy(s1).and(carrying(Chunk.class)));
    cluster.runFor(ofMillis(20));

    assertThat(bytesOf(p, file)[BODY + 1]).as("a byte that was sound").isEqualTo(before[BODY + 1]);
  }

  @Test
  void twoCopiesThatAreDamagedInDifferentPlacesRepairEachOther() {
    start(2);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    p.flipByte(file.name(), BODY);
    s1.flipByte(file.name(), 2 * BODY);
    s1.flipByte(file.name(), 3 * BODY);

    cluster.await("one finds it", () -> !p.takesPart() || !s1.takesPart());
    cluster.runFor(A_WHILE);

    assertRecoversWith("batch1-0");
    assertStaysRepaired(diskIds);
  }

  @Test
  void aStandbyAcknowledgesNothingWhileItLacksAFile() {
    start(3);
    Blob file = largeFile();
    cutFromCoordinator(p);
    var chunks = drop(carrying(Chunk.class));
    drop(logTo(s2));
    damage(s1, file);

    Pending write = log(W);
    cluster.runFor(ofMillis(500));
    assertThat(write.isSaved()).as("a write is saved by a damaged standby").isFalse();

    chunks.lift();
    cluster.await("the mended standby counts again", write::isSaved);
  }

  @Test
  void aDamagedStandbyKeepsTheLastCopyOfAWriteAndIsWaitedFor() {
    start(3);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    saveOnlyOn(s1);
    p.cutPower();
    cluster.heal();
    var chunks = drop(carrying(Chunk.class));
    damage(s1, file);

    assertWaits(s2, p, s1);
    assertThat(cluster.await(s2.call(Service::cluster)).nodes())
        .anyMatch(node -> ("needs a sound copy of " + file.name()).equals(node.trouble()));

    chunks.lift();
    cluster.awaitPrimaryOtherThan(p);
    assertRecoversWith(W);
    assertThat(diskIds()).isEqualTo(diskIds);
  }

  @Test
  void aNodeThatCannotRecoverItsLogDoesNotAnswerAsIfItWereEmpty() {
    start(3);
    Backup old = p.backup();
    saveOnlyOn(s1);
    cluster.save("later");
    p.rollBack(old);
    LogPosition first = s1.store().log().retainedAfter().next();
    flipRecordAtRest(s1, first);
    cluster.heal();
    var chunks = drop(carrying(Chunk.class));
    boot(p, s1);

    assertThat(s1.store().recovery().isDamaged()).isTrue();
    assertWaits(s2, s1);
    chunks.lift();
    assertRecoversWith(W);
  }

  @Test
  void afterAPowerCutEveryMemberRepairsADifferentRecordOfItsLog() {
    start(3);
    List<LogPosition> positions = Stream.of("a", "b", W).map(id -> log(id).position()).toList();
    cluster.runFor(ofMillis(200));
    cluster.save("later");
    cluster.save("last");
    List<Long> diskIds = diskIds();
    flipRecordAtRest(p, positions.get(0));
    flipRecordAtRest(s1, positions.get(1));
    flipRecordAtRest(s2, positions.get(2));

    cluster.machines().forEach(Machine::start);
    assertThat(cluster.machines()).allMatch(each -> each.store().recovery().isDamaged());

    assertRecoversWith(W);
    assertStaysRepaired(diskIds);
  }

  @Test
  void aFileThatIsGoneAtAStartIsFetchedAgain() {
    start(2);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    cluster.machines().forEach(Machine::kill);
    s1.disk().delete(file.name());
    // The invariants would not know why a disk that they take for sound seems empty.
    cluster.leaveFaultModel();

    assertRecoversWith("batch1-0");
    assertStaysRepaired(diskIds);
  }

  @Test
  void aDamagedCheckpointIsWrittenAnew() {
    start(3);
    largeFile();
    List<Long> diskIds = diskIds();
    s1.flipByte(fileOf(s1, "checkpoint-"), 10);

    cluster.await("the scrub finds it", () -> !s1.takesPart());
    cluster.await("it is mended", s1::takesPart);

    s1.restart();
    assertStaysRepaired(diskIds);
    assertRecoversWith("batch1-0");
  }

  @Test
  void aNodeKeepsItsLogWhileNobodyCanDoWithoutIt() {
    start(3);
    long diskId = s1.store().identity().diskId();
    LogPosition onlyCopy = saveOnlyOnAndLosePrimary();
    flipRecordAtRest(s1, onlyCopy);
    boot(s1);

    cluster.runFor(A_WHILE);
    assertThat(s1.store().identity().diskId())
        .as("the disk id, without evidence")
        .isEqualTo(diskId);

    assertRecoversWith(W);
    assertThat(s1.store().identity().diskId()).isEqualTo(diskId);
  }

  @Test
  void aForcedRecoveryGoesOnWithoutALogThatCannotBeRepaired() {
    start(3);
    flipRecordAtRest(s1, saveOnlyOnAndLosePrimary());
    boot(s1);
    cluster.runFor(A_WHILE);

    recoverOnlyWithout(s2, List.of(p));

    assertRecoversWithout(W);
  }

  @Test
  void aDamagedNodeThatIsAskedToForceARecoveryNamesASoundOneAndKeepsItsLog() {
    start(3);
    long diskId = s1.store().identity().diskId();
    flipRecordAtRest(s1, saveOnlyOnAndLosePrimary());
    boot(s1);
    cluster.runFor(A_WHILE);

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> recoverWithout(s1, p))
        .withMessageContaining("send the request to " + s2);

    assertThat(s1.store().identity().diskId()).isEqualTo(diskId);
  }

  @Test
  void aForcedRecoveryOutlastsDamageThatItsNodeFindsAfterTheClaim() {
    start(5);
    Blob file = largeFile();
    cluster.save(W);
    cluster.awaitHealthy();
    cluster.runFor(A_WHILE);
    cluster.machines().forEach(Machine::kill);
    boot(s1, r);
    cluster.runFor(A_WHILE);
    var before = roster().epoch();
    var _ = drop(logTo(r));
    var recovery = s1.call(Service::forceRecovery);
    cluster.await("the claim is recorded", () -> roster().epoch().isAfter(before));
    cluster.runFor(ofSeconds(1));
    assertThat(recovery).isNotDone();

    s1.flipByte(file.name(), BODY);
    s1.service().reportDamage(new CorruptDataException(file.name(), "wrong checksum"));
    cluster.heal();

    assertThat(cluster.await(recovery)).isEqualTo(s1.name());
    assertRecoversWith(W);
  }

  @Test
  void whenEveryCopyOfAFileIsLostTheClusterWaitsAndNoNodeGivesUpItsLog() {
    start(3);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    cluster.machines().forEach(each -> each.flipByte(file.name(), BODY));
    cluster
        .machines()
        .forEach(
            each ->
                each.service()
                    .reportDamage(new CorruptDataException(file.name(), "wrong checksum")));
    cluster.runFor(A_WHILE);

    assertThat(cluster.await(s1.call(Service::cluster)).waitingFor()).hasSize(3);
    assertThat(diskIds()).isEqualTo(diskIds);

    // As when an operator puts the file back from a backup.
    s2.kill();
    s2.flipByte(file.name(), BODY);
    assertRecoversWith("batch1-0");
    assertThat(diskIds()).isEqualTo(diskIds);
  }

  @Test
  void damageToALogThatNeverHeldAWriteDoesNotKeepAClusterFromBeginning() {
    cluster = new Cluster(world, Layout.of(2));
    drop(carrying(Append.class));
    cluster.machines().forEach(Machine::start);
    var config = new LogPosition(2);
    cluster.await(
        "the first epoch is opened",
        () -> cluster.machines().stream().anyMatch(each -> hasSynced(each, config)));
    cluster.runFor(ofSeconds(1));
    Machine opener =
        cluster.machines().stream().filter(each -> hasSynced(each, config)).findAny().orElseThrow();
    cluster.machines().forEach(Machine::restart);
    flipRecordAtRest(opener, config);
    opener.start();
    assertThat(opener.store().recovery().isDamaged()).isTrue();

    recover();
  }

  @Test
  void writesBehindALostFrameKeepALogThatSeemsToHoldNone() {
    start(3);
    cluster.leaveFaultModel();
    for (Machine machine : cluster.machines()) {
      String config =
          new String(machine.store().log().read(new LogPosition(2)).bytes(), ISO_8859_1);
      machine.kill();
      for (String file : machine.disk().list()) {
        int offset = latin1(machine, file).indexOf(config);
        if (file.startsWith("log-") && offset >= 0) {
          machine.flipByte(file, offset + config.length() / 3);
          for (int i = 0; i < 16; i++) {
            machine.flipByte(file, offset + config.length() + i);
          }
        }
      }
    }
    cluster.coordinator().loseAllToAnEarlierInit();
    cluster.machines().forEach(Machine::start);
    List<Long> diskIds = diskIds();
    cluster.runFor(ofSeconds(40));

    assertThat(diskIds()).as("the disk ids").isEqualTo(diskIds);
    assertThat(cluster.machines()).allMatch(each -> each.store().recovery().isDamaged());
  }

  @Test
  void theFirstToFindDamageThatAllShareKeepsItsLog() {
    start(3);
    Blob file = largeFile();
    List<Long> diskIds = diskIds();
    cluster.machines().forEach(each -> each.flipByte(file.name(), BODY));
    s1.service().reportDamage(new CorruptDataException(file.name(), "wrong checksum"));
    cluster.runFor(ofMillis(500));
    assertThat(List.of(p, s2)).as("those that have yet to find it").anyMatch(Machine::takesPart);

    var _ = world.runUntil(() -> !diskIds().equals(diskIds), A_WHILE);
    assertThat(diskIds()).as("the disk ids").isEqualTo(diskIds);
    s1.flipByte(file.name(), BODY);
    assertRecoversWith("batch1-0");
  }

  @Test
  void nodesThatAllStartWithADamagedCheckpointKeepTheirLogs() {
    List<Long> diskIds = startWithEveryCheckpointDamaged();
    assertThat(diskIds()).as("the disk ids").isEqualTo(diskIds);

    // As when an operator puts the files back from a copy of the disks.
    for (Machine machine : cluster.machines()) {
      flipCheckpointAtRest(machine);
    }
    assertRecoversWith("batch1-0");
  }

  @Test
  void anOperatorCanGiveUpLogsThatAllLackTheirCheckpoint() {
    startWithEveryCheckpointDamaged();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(s1.call(Service::forceRecovery)))
        .withMessageContaining("--give-up checkpoint");
    cluster.await(s1.call(service -> service.forceRecovery(Set.of("checkpoint", "catalogue"))));
    assertRecoversWithout("batch1-0");
  }

  @Test
  void oneNodeThatStartsWithADamagedCheckpointCopiesTheOthers() {
    startWithoutTheFirstRecords();
    flipCheckpointAtRest(s1);
    assertRecoversWith("batch1-0");
  }

  @Test
  void nodesThatAllLoseTheirIdentityKeepTheirLogsForAnOperator() {
    startWithoutTheFirstRecords();
    cluster.leaveFaultModel();
    cluster.machines().forEach(RepairTest::damageIdentity);
    String checkpoint = fileOf(s1, "checkpoint-");
    boot(p, s1, s2);
    cluster.runFor(A_WHILE);
    s1.restart();
    cluster.runFor(A_WHILE);
    assertThat(s1.disk().list()).as("the files").contains(checkpoint);

    Set<String> all = Set.of(p.name(), s1.name(), s2.name());
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(s1.call(service -> service.foundCluster(all, Set.of()))))
        .withMessageContainingAll("--give-up identity", "No backup or other node has");
    var answer = s1.call(service -> service.foundCluster(all, Set.of("identity")));
    cluster.runFor(ofSeconds(40));
    cluster.await(answer);
    assertRecoversWith("batch1-0");
  }

  @Test
  void oneNodeThatLosesItsIdentityCopiesTheOthers() {
    startWithoutTheFirstRecords();
    damageIdentity(s1);
    assertRecoversWith("batch1-0");
  }

  @Test
  void aRecordThatHasGoneBackIsNoReasonToGiveUpADamagedLog() {
    startWithoutTheFirstRecords();
    List<Long> diskIds = diskIds();
    cluster.leaveFaultModel();
    cluster.machines().forEach(RepairTest::flipCheckpointAtRest);
    cluster.coordinator().loseAllToAnEarlierInit();
    boot(p, s1, s2);
    var _ = world.runUntil(() -> !diskIds().equals(diskIds), A_WHILE);

    assertThat(diskIds()).as("the disk ids").isEqualTo(diskIds);
  }

  private List<Long> startWithEveryCheckpointDamaged() {
    startWithoutTheFirstRecords();
    List<Long> diskIds = diskIds();
    cluster.leaveFaultModel();
    cluster.machines().forEach(RepairTest::flipCheckpointAtRest);
    boot(p, s1, s2);
    cluster.runFor(A_WHILE);
    return diskIds;
  }

  private void startWithoutTheFirstRecords() {
    start(3);
    writeFor(A_WHILE);
    cluster.runFor(limits().maxPinAge());
  }

  private static void damageIdentity(Machine machine) {
    machine.kill();
    machine.flipByte("identity", 10);
    machine.flipByte("identity", 4106);
  }

  private static void flipCheckpointAtRest(Machine machine) {
    machine.kill();
    machine.flipByte(fileOf(machine, "checkpoint-"), 10);
  }

  @Test
  void aNodeWhoseFileNoPeerStillHasCopiesThePresentState() {
    start(5);
    Blob file = largeFile();
    long diskId = r.store().identity().diskId();
    r.kill();
    r.flipByte(file.name(), r.disk().length(file.name()) - 1);
    while (Stream.of(p, s1, s2).anyMatch(each -> each.disk().list().contains(file.name()))) {
      writeFor(ofSeconds(1));
    }

    assertRecoversWith("batch1-0");
    assertThat(r.store().identity().diskId()).isNotEqualTo(diskId);
  }

  /** Writes until there is a segment with a file of its own, and lets the cluster come to rest. */
  private Blob largeFile() {
    writeFor(ofSeconds(1));
    cluster.runFor(A_WHILE);
    return p.store().images().largeBlobs().getFirst();
  }

  private void damage(Machine machine, Blob file) {
    machine.flipByte(file.name(), BODY);
    machine.service().reportDamage(new CorruptDataException(file.name(), "wrong checksum"));
    cluster.runFor(ofMillis(50));
  }

  private LogPosition saveOnlyOnAndLosePrimary() {
    saveOnlyOn(s1);
    LogPosition position = s1.store().log().last().position();
    p.cutPower();
    cluster.heal();
    return position;
  }

  /** Kills the process, and damages the body of one record of its log. */
  private static void flipRecordAtRest(Machine machine, LogPosition position) {
    byte[] record = machine.store().log().read(position).bytes();
    machine.kill();
    for (String file : machine.disk().list()) {
      int offset = latin1(machine, file).indexOf(new String(record, ISO_8859_1));
      if (file.startsWith("log-") && offset >= 0) {
        machine.flipByte(file, offset + record.length / 3);
      }
    }
  }

  private static byte[] bytesOf(Machine machine, Blob file) {
    return latin1(machine, file.name()).getBytes(ISO_8859_1);
  }

  private static String latin1(Machine machine, String name) {
    try (Disk.File file = machine.disk().open(name).orElseThrow()) {
      byte[] bytes = new byte[(int) file.length()];
      file.read(0, MemorySegment.ofArray(bytes));
      return new String(bytes, ISO_8859_1);
    }
  }

  private static String fileOf(Machine machine, String prefix) {
    return machine.disk().list().stream()
        .filter(name -> name.startsWith(prefix))
        .findFirst()
        .orElseThrow();
  }

  private List<Long> diskIds() {
    return cluster.machines().stream().map(each -> each.store().identity().diskId()).toList();
  }

  /** Two passes of the scrub find nothing, and no node has given up its log. */
  private void assertStaysRepaired(List<Long> diskIds) {
    assertThat(
            world.runUntil(
                () -> !cluster.machines().stream().allMatch(Machine::takesPart), A_WHILE))
        .as("damage is found again")
        .isFalse();
    assertThat(diskIds()).as("the disk ids").isEqualTo(diskIds);
  }
}
