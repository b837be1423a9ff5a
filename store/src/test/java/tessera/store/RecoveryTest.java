package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.store.Rig.delete;
import static tessera.store.Rig.put;
import static tessera.store.Rig.puts;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Checksums;
import tessera.store.file.HeaderFormat;
import tessera.store.file.UnknownFormatException;
import tessera.store.file.ValueLayouts;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.repair.Repairer;
import tessera.store.write.WriteOutcome;

class RecoveryTest {
  private Rig rig;
  private long diskId;

  @BeforeEach
  void open(@TempDir Path directory) {
    rig = new Rig(directory.resolve("node")).lead();
    diskId = rig.store.identity().diskId();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitIsRememberedWithoutAWriteToTheIdentitysOwnBlocks(
      boolean comesCommitted, @TempDir Path directory) throws IOException {
    try (Rig replica = new Rig(directory.resolve("replica"))) {
      replica.follow(rig);
      Path identity = replica.path.resolve("identity");
      byte[] before = Files.readAllBytes(identity);
      rig.save(put("a", 1));
      LogId write = rig.store.log().last();
      replica.store.log().append(rig.store.log().read(write.position()), comesCommitted);
      replica.store.log().commit(write.position());

      int firstChange = Arrays.mismatch(before, Files.readAllBytes(identity));
      if (comesCommitted) {
        assertThat(firstChange).isNegative();
      } else {
        assertThat(firstChange).isGreaterThanOrEqualTo(8192);
      }
      replica.restart();
      assertThat(replica.store.log().committed()).isEqualTo(write);
    }
  }

  @Test
  void thePreviousReleaseStopsAtTheIdentityOfALogThatItCannotRead(@TempDir Path directory)
      throws IOException {
    try (Rig replica = new Rig(directory.resolve("replica"))) {
      replica.follow(rig);
      replica.restart();
      var asThatReleaseReadsIt = new HeaderFormat(0x44495354, 2, 3);

      for (Rig node : List.of(rig, replica)) {
        byte[] identity = Files.readAllBytes(node.path.resolve("identity"));
        for (int slot : new int[] {0, 4096}) {
          byte[] bytes = Arrays.copyOfRange(identity, slot, identity.length);
          assertThatThrownBy(() -> asThatReleaseReadsIt.decode(bytes))
              .isInstanceOf(UnknownFormatException.class);
        }
      }
    }
  }

  @Test
  void onlyRecordsKnownToBeCommittedAreApplied() {
    rig.save(put("a", 1));
    rig.commits = false;
    rig.write(delete("a"), null);
    LogId last = rig.store.log().last();
    rig.restart();

    assertThat(rig.stock()).isEqualTo(Map.of("a", 1L));
    assertThat(rig.store.log().last()).isEqualTo(last);
    assertThat(rig.store.log().durable()).isEqualTo(last.position());
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
  }

  @Test
  void truncatedRecordsStayGone() {
    rig.save(put("a", 1));
    LogId kept = rig.store.log().last();
    rig.commits = false;
    for (int i = 0; i < 10; i++) {
      rig.write(puts(i * 100, 100, 1), null);
    }
    rig.writer.close();
    rig.store.log().truncateAfter(kept.position());
    rig.restart();

    assertThat(rig.store.log().last()).isEqualTo(kept);
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
  }

  @Test
  void aTornTailIsCutAndTheRecordsBehindItNeverReturn() throws IOException {
    rig.save(put("a", 1));
    LogId synced = rig.store.log().last();
    rig.loop.holdUp(Lane.SYNC);
    rig.write(put("b", 1), null);
    byte[] torn = rig.store.log().read(rig.store.log().last().position()).bytes();
    rig.write(put("c", 1), null);
    rig.store.close();
    String log = rig.files("log").getLast();
    flip(log, offsetOf(torn, log) + 20);
    rig.open();
    assertThat(rig.store.log().last()).isEqualTo(synced);

    rig.store.log().append(LogRecord.decode(torn));
    rig.restart();
    assertThat(rig.store.log().last().position()).isEqualTo(synced.position().next());
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
  }

  @Test
  void noBadBitOfTheHeaderHidesADamagedRecord() throws IOException {
    rig.commits = false;
    rig.write(put("a", 1), null);
    byte[] last = rig.store.log().read(rig.store.log().last().position()).bytes();
    String log = rig.files("log").getLast();
    flip(log, offsetOf(last, log) + 20);
    byte[] damaged = Files.readAllBytes(rig.path.resolve(log));

    for (int bit = 0; bit < 20 * Byte.SIZE; bit++) {
      rig.store.close();
      byte[] worse = damaged.clone();
      worse[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(rig.path.resolve(log), worse);
      rig.open();
      assertThat(rig.store.recovery().repairs().wanted())
          .as("bit %d", bit)
          .extracting(Blob::name)
          .containsExactly("record-3");
    }
  }

  @Test
  void everyByteAroundTheRecordsIsMendedWithoutAPeer() throws IOException {
    rig.save(put("a", 1));
    LogId last = rig.store.log().last();
    String log = rig.files("log").getLast();
    Set<Integer> offsets = new TreeSet<>();
    int previousEnd = 0;
    for (var at = LogPosition.START.next(); !at.isAfter(last.position()); at = at.next()) {
      byte[] record = rig.store.log().read(at).bytes();
      int start = offsetOf(record, log);
      IntStream.range(previousEnd, start).forEach(offsets::add);
      previousEnd = start + record.length;
      IntStream.range(previousEnd - 2 * Integer.BYTES, previousEnd).forEach(offsets::add);
    }

    for (int offset : offsets) {
      rig.store.close();
      flip(log, offset);
      rig.open();
      assertThat(rig.store.log().last()).as("the end, after damage at %d", offset).isEqualTo(last);
    }
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
  }

  @Test
  void damageToTheLastSyncedRecordIsNotMistakenForATornTail() throws IOException {
    rig.save(put("a", 1));
    byte[] last = rig.store.log().read(rig.store.log().last().position()).bytes();
    rig.store.close();
    String log = rig.files("log").getLast();
    flip(log, offsetOf(last, log) + 20);
    rig.open();

    assertThat(rig.store.recovery().isDamaged()).isTrue();
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
    assertThat(rig.store.recovery().repairs().wanted())
        .extracting(Blob::name)
        .containsExactly("record-3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "log"})
  void aMissingFileThatNoPeerCouldHaveCostsNothingUntilAReset(String kind) throws IOException {
    load();
    rig.store.close();
    Files.delete(rig.path.resolve(rig.files(kind).getLast()));
    List<String> left = rig.files("");
    rig.open();

    assertThat(rig.store.recovery().repairs().wanted()).containsExactly(Repairer.CHECKPOINT);
    assertThat(rig.files("")).containsAll(left);
    rig.store.recovery().reset();
    assertStartedEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"segment", "checkpoint", "log"})
  void theScrubFindsAFlippedByte(String kind) throws IOException {
    load();
    rig.save(put("a", 1));
    String file = rig.files(kind).getLast();
    byte[] last = rig.store.log().read(rig.store.log().last().position()).bytes();
    flip(file, kind.equals("log") ? offsetOf(last, file) + 5 : 40);
    rig.loop.pass(Duration.ofSeconds(6));

    assertThat(rig.damage).isNotEmpty();
  }

  @Test
  void aBackupsFileThatIsAnotherUsersRepairsOnceItCanBeRead() throws IOException {
    load();
    Blob segment = rig.store.images().largeBlobs().getFirst();
    String rescue = "%s.%08x".formatted(segment.name(), segment.checksum());
    rig.store.close();
    Files.move(rig.path.resolve(segment.name()), rig.path.resolve(rescue));
    rig.quota.unwritable.add(rescue);
    rig.quota.unreadable.add(rescue);
    rig.open();

    rig.store.recovery().repairs().lookInDirectory(GroupId.SOLE);
    rig.loop.settle();
    assertThat(rig.store.recovery().repairs().wanted()).containsExactly(segment);

    rig.quota.unreadable.clear();
    rig.store.recovery().repairs().lookInDirectory(GroupId.SOLE);
    rig.loop.settle();
    assertThat(rig.store.recovery().repairs().wanted()).isEmpty();
    assertThat(rig.path.resolve(rescue)).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 5000})
  void aSegmentThatIsGoneOrCutShortIsRepairedFromACopy(int lengthLeft) throws IOException {
    load();
    Map<String, Long> stock = rig.stock();
    Blob segment = rig.store.images().largeBlobs().getFirst();
    Path file = rig.path.resolve(segment.name());
    byte[] copy = Files.readAllBytes(file);
    rig.store.close();
    Files.delete(file);
    if (lengthLeft >= 0) {
      Files.write(file, Arrays.copyOf(copy, lengthLeft));
    }

    rig.open();
    assertThat(rig.store.recovery().repairs().wanted()).containsExactly(segment);
    rig.store.recovery().repairs().write(segment, copy, () -> {});
    rig.loop.settle();
    rig.store.recovery().reopen();

    assertThat(rig.stock()).isEqualTo(stock);
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
    assertThat(rig.files("scratch")).isEmpty();
  }

  @Test
  void damageToARecordThatTheCheckpointHasPassedCostsNothing() throws IOException {
    byte[] first = rig.store.log().read(new LogPosition(2)).bytes();
    rig.save(put("a", 1));
    rig.save(put("b", 1));
    rig.rest();
    assertThat(rig.store.log().retainedAfter()).isGreaterThan(new LogPosition(2));
    String log = rig.files("log").getLast();
    flip(log, offsetOf(first, log) + 20);

    rig.restart();
    rig.loop.pass(Duration.ofSeconds(6));

    assertThat(rig.damage).isEmpty();
    assertThat(rig.stock()).containsOnlyKeys("a", "b");
  }

  @Test
  void aSoundRecordOfAnotherReleaseStopsTheNodeAndDeletesNothing() throws IOException {
    rig.save(put("a", 1));
    byte[] record = rig.store.log().read(rig.store.log().last().position()).bytes().clone();
    rig.store.close();
    String log = rig.files("log").getLast();
    int offset = offsetOf(record, log);
    int checked = record.length - 2 * Integer.BYTES;
    record[0] = Formats.LOG + 1;
    ValueLayouts.wrap(record).putInt(checked, Checksums.of(record, checked));
    try (RandomAccessFile file = new RandomAccessFile(rig.path.resolve(log).toFile(), "rw")) {
      file.seek(offset);
      file.write(record);
    }
    List<String> files = rig.files("");

    assertThatThrownBy(rig::open)
        .hasMessage(
            "a log record has format version %d, and this release reads version %d",
            Formats.LOG + 1, Formats.LOG);

    assertThat(rig.files("")).isEqualTo(files);
  }

  @Test
  void aResetKeepsOnlyTheBlobsThatAreSound() throws IOException {
    load();
    List<Blob> blobs = rig.store.images().largeBlobs();
    assertThat(blobs).hasSizeGreaterThan(1);
    flip(blobs.getFirst().name(), 100);
    rig.writer.close();
    rig.store.recovery().reset();
    rig.loop.pass(Duration.ofSeconds(10));

    assertStartedEmpty();
    assertThat(blobs)
        .filteredOn(rig.store.blobs()::holds)
        .isEqualTo(blobs.subList(1, blobs.size()));
    assertThat(rig.files("checkpoint")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 4106})
  void aPromiseSurvivesDamageToEitherSlot(int offset) throws IOException {
    rig.store.identity().promise(new Epoch(9));
    rig.store.close();
    flip("identity", offset);
    rig.open();

    assertThat(rig.store.identity().promised()).isEqualTo(new Epoch(9));
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossOfTheNewestLogFileChangesTheDiskIdAndCostsNoOtherRecord(boolean onlyEmptied)
      throws IOException {
    rig.save(put("a", 1));
    LogId kept = rig.store.log().last();
    rig.restart();
    rig.lead().save(put("b", 1));
    rig.store.close();
    Path newest = rig.path.resolve(rig.files("log").getLast());
    Files.delete(newest);
    if (onlyEmptied) {
      Files.createFile(newest);
    }

    rig.open();
    long renewed = rig.store.identity().diskId();
    assertThat(renewed).isNotEqualTo(diskId);
    assertThat(rig.store.log().last()).isEqualTo(kept);

    rig.restart();
    rig.lead().save(put("c", 1));
    rig.restart();
    assertThat(rig.store.identity().diskId()).isEqualTo(renewed);
    assertThat(rig.lead().stock()).containsOnlyKeys("a", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossOfAMiddleLogFileCostsTheLaterOnesOnlyIfTheyAreGivenUp(boolean onlyEmptied)
      throws IOException {
    rig.save(put("a", 1));
    LogId kept = rig.store.log().last();
    rig.restart();
    rig.lead().save(put("b", 1));
    Path middle = rig.path.resolve(rig.files("log").getLast());
    rig.restart();
    rig.lead().save(put("c", 1));
    rig.store.close();
    byte[] copy = Files.readAllBytes(middle);
    Files.delete(middle);
    if (onlyEmptied) {
      Files.createFile(middle);
    }

    rig.open();
    assertThat(rig.store.recovery().repairs().wanted())
        .extracting(Blob::name)
        .containsExactly("log");
    assertThat(rig.store.recovery().validEnd().last()).isEqualTo(kept);

    rig.store.identity().promise(new Epoch(10_000));
    assertThat(rig.store.recovery().salvage(Set.of("log"), /* isNewCluster= */ false)).isTrue();
    assertThat(rig.stock()).containsOnlyKeys("a");

    rig.store.close();
    Files.write(middle, copy);
    rig.open();
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
    assertThat(rig.lead().stock()).containsOnlyKeys("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossOfTheIdentityCostsNoListing(boolean hasCheckpoint) throws IOException {
    if (hasCheckpoint) {
      load();
    }
    rig.save(put("a", 1));
    Map<String, Long> stock = rig.stock();
    rig.store.close();
    flip("identity", 10);
    flip("identity", 4106);
    rig.open();
    rig.restart();

    assertThat(rig.store.recovery().repairs().wanted())
        .extracting(Blob::name)
        .containsExactly("identity");
    assertThat(rig.store.identity().diskId()).as("that of a witness").isNotEqualTo(diskId);
    rig.store.identity().promise(new Epoch(10_000));
    assertThat(rig.store.recovery().salvage(Set.of("identity"), /* isNewCluster= */ false))
        .isTrue();
    assertThat(rig.stock()).isEqualTo(stock);

    rig.restart();
    assertThat(rig.store.recovery().isDamaged()).as("whether the salvage is undone").isTrue();
  }

  @ParameterizedTest
  @CsvSource({"8, 1", "6, 1", "3, 1", "8, 8"})
  void aDamagedFrameIsRepairedFromItsRecord(int before, int bytes) throws IOException {
    rig.save(put("a", 1));
    rig.save(put("b", 1));
    byte[] record = rig.store.log().read(rig.store.log().last().position()).bytes();
    rig.save(put("c", 1));
    LogId last = rig.store.log().last();
    rig.store.close();
    String log = rig.files("log").getLast();
    for (int i = 0; i < bytes; i++) {
      flip(log, offsetOf(record, log) - before + i);
    }

    rig.open();

    assertThat(rig.store.log().last()).isEqualTo(last);
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
    assertThat(rig.lead().stock()).containsOnlyKeys("a", "b", "c");
  }

  @Test
  void aLastRecordThatIsLostWithItsFrameChangesTheDiskIdAndCostsNoEarlierRecord()
      throws IOException {
    rig.save(put("a", 1));
    LogId kept = rig.store.log().last();
    rig.save(put("b", 1));
    loseWithItsFrame(kept.position().next());

    assertThat(rig.store.log().last()).isEqualTo(kept);
    assertThat(rig.store.identity().diskId()).isNotEqualTo(diskId);
    assertThat(rig.lead().stock()).containsOnlyKeys("a");
  }

  @Test
  void anEarlierOneIsAskedForAndCostsNoEarlierRecordIfItIsGivenUp() throws IOException {
    rig.save(put("a", 1));
    LogId kept = rig.store.log().last();
    rig.save(put("b", 1));
    rig.save(put("c", 1));
    loseWithItsFrame(kept.position().next());

    assertThat(rig.store.recovery().repairs().wanted())
        .extracting(Blob::name)
        .containsExactly("records-4-4-1");
    assertThat(rig.store.recovery().validEnd().last()).isEqualTo(kept);
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);

    rig.store.identity().promise(new Epoch(10_000));
    assertThat(rig.store.recovery().salvage(Set.of("records-4-4-1"), /* isNewCluster= */ false))
        .isTrue();
    assertThat(rig.store.identity().diskId()).isNotEqualTo(diskId);
    assertThat(rig.stock()).containsOnlyKeys("a");

    rig.restart();
    assertThat(rig.store.recovery().isDamaged()).as("whether the salvage is undone").isTrue();
    assertThat(rig.store.identity().diskId()).isEqualTo(diskId);
  }

  private void loseWithItsFrame(LogPosition position) throws IOException {
    byte[] record = rig.store.log().read(position).bytes();
    rig.store.close();
    String log = rig.files("log").getLast();
    int offset = offsetOf(record, log);
    flip(log, offset - 1);
    flip(log, offset + 1);
    rig.open();
  }

  @Test
  void aKeyWhoseRunWasGivenUpIsNotCalledUnused() throws IOException {
    giveUpARunOfKeys();

    assertThat(keysKeptMillis()).isNotNull();
  }

  @Test
  void norIsItBeforeTheFormatsRiseOrAfterThat(@TempDir Path directory) throws IOException {
    leadOnTheFourthLog(directory);
    giveUpARunOfKeys();
    assertThat(keysKeptMillis()).as("before the rise").isNotNull();

    raiseFormatsAndRestart();
    assertThat(keysKeptMillis()).as("after the rise").isNotNull();
  }

  @Test
  void anUpgradeWithoutASalvageVouchesForAllKeys(@TempDir Path directory) {
    leadOnTheFourthLog(directory);
    load();
    rig.restart();
    rig.lead();
    assertThat(keysKeptMillis()).isNull();

    raiseFormatsAndRestart();
    assertThat(keysKeptMillis()).isNull();
  }

  private void leadOnTheFourthLog(Path directory) {
    rig.close();
    rig = new Rig(directory.resolve("upgraded"));
    rig.formats = Formats.LEAST_WRITTEN;
    rig.lead();
  }

  private void raiseFormatsAndRestart() {
    rig.writer.reconfigure(
        new ConfigChange.RaiseFormats(Formats.Range.THIS_RELEASE.newest()), _ -> {});
    load();
    rig.restart();
    rig.lead();
    assertThat(rig.store.config().orElseThrow().formats().hasLog(Formats.LOG)).isTrue();
  }

  private void giveUpARunOfKeys() throws IOException {
    for (int batch = 0; batch < 2000 && rig.files("keys-").isEmpty(); batch++) {
      rig.write(puts(0, 40, batch), "key " + batch);
      rig.logMerges();
    }
    rig.rest();
    String run = rig.files("keys-").getLast();
    rig.store.close();
    Files.delete(rig.path.resolve(run));
    rig.open();
    rig.store.identity().promise(new Epoch(10_000));
    assertThat(rig.store.recovery().salvage(Set.of(run), /* isNewCluster= */ false)).isTrue();
    rig.store.recovery().dropFallback();
    rig.restart();
    rig.lead();
  }

  private Long keysKeptMillis() {
    List<WriteOutcome> outcomes = new ArrayList<>();
    rig.writer.settle("key 0", outcomes::add);
    rig.rest();
    return ((WriteOutcome.Refused) outcomes.getFirst()).keysKeptMillis();
  }

  private void load() {
    for (int i = 0; i < 24; i++) {
      rig.save(puts(i * 100, 100, 1));
    }
    rig.rest();
  }

  private void assertStartedEmpty() {
    assertThat(rig.store.identity().diskId()).isNotEqualTo(diskId);
    assertThat(rig.store.log().last()).isEqualTo(LogId.START);
    assertThat(rig.store.identity().clusterId()).isEqualTo(Rig.CLUSTER);
    assertThat(rig.store.identity().promised()).isEqualTo(new Epoch(1));
  }

  private int offsetOf(byte[] record, String file) throws IOException {
    byte[] all = Files.readAllBytes(rig.path.resolve(file));
    int at = 0;
    while (!Arrays.equals(all, at, at + record.length, record, 0, record.length)) {
      at++;
    }
    return at;
  }

  @Test
  void aDamagedSegmentTakesItsMemoryOnceAndKeepsNoOtherFromLoading() throws IOException {
    load();
    rig.rest();
    List<StorageReport.Segment> segments = rig.store.storage().segments();
    StorageReport.Segment smallest =
        segments.reversed().stream()
            .filter(segment -> !rig.files(segment.name()).isEmpty())
            .findFirst()
            .orElseThrow();
    rig.restart();
    rig.loop.settle();
    long soundBytes = rig.store.storage().indexMemoryBytes();
    long damaged = firstSearchedByteOf(smallest.name());
    rig.store.close();
    flip(smallest.name(), damaged);
    rig.open();
    rig.loop.pass(Duration.ofSeconds(5));

    assertThat(rig.damage).isNotEmpty();
    assertThat(rig.store.storage().indexMemoryBytes()).isEqualTo(soundBytes);
    assertThat(rig.store.storage().segments())
        .allMatch(segment -> segment.loaded() != segment.name().equals(smallest.name()));

    flip(smallest.name(), damaged);
    rig.loop.pass(Duration.ofSeconds(6));
    assertThat(rig.store.storage().segments()).allMatch(StorageReport.Segment::loaded);
    assertThat(rig.store.storage().indexMemoryBytes()).isEqualTo(soundBytes);
  }

  /** Loading reads it, and opening does not. */
  private long firstSearchedByteOf(String name) {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      return newest.index().segments().stream()
          .map(live -> live.segment().bytes())
          .filter(bytes -> bytes.name().equals(name))
          .findFirst()
          .orElseThrow()
          .storedBytes();
    }
  }

  private void flip(String name, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(rig.path.resolve(name).toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(~value);
    }
  }
}
