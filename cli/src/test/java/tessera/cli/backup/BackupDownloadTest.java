package tessera.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Reply;
import tools.jackson.databind.node.ObjectNode;

/** Taking a backup destroys nothing that it was not told to, and what it leaves can be restored. */
class BackupDownloadTest {
  private static final int ALL = Integer.MAX_VALUE;

  @TempDir Path directory;
  private final FakeNode source = new FakeNode();

  @Test
  void aBackupOfTheSameSnapshotReplacesNoneThatDiffers() throws IOException {
    BackupDescription first = take(1, 10, 5, "kettle", ALL);
    take(1, 12, 5, "kettle", ALL);
    BackupDescription last = take(1, 12, 5, "kettle", ALL);

    assertThat(repository().backups()).containsExactly(first, last);
    assertThat(new DescriptionFile(0, 5, 1).read(new DirectoryStorage(directory))).contains(first);
    assertThat(repository().find(5L)).isEqualTo(last);
    assertAllSound();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBestEffortBackupNeitherReplacesAnotherNorIsReplaced(boolean comesFirst) throws IOException {
    source.isBestEffort = comesFirst;
    BackupDescription first = take(1, 10, 5, "kettle", 1);

    source.isBestEffort = !comesFirst;
    assertThatIOException()
        .isThrownBy(() -> take(2, 20, 9, "lamp", 1))
        .withMessageContaining("a directory to itself");

    assertThat(repository().backups()).containsExactly(first);
    assertThat(repository().find(null).bestEffort()).isEqualTo(comesFirst);
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "6, 4", "7, 5"})
  void aBackupStatesTheFormatThatItsFilesNeed(int logFormat, int format) throws IOException {
    source.logFormat = logFormat;

    assertThat(take(1, 10, 5, "kettle", ALL).format()).isEqualTo(format);
  }

  @Test
  void aNewerFormatIsNotCalledDamage() throws IOException {
    take(1, 10, 5, "kettle", ALL);
    Path description = directory.resolve("backup-5.json");
    Files.writeString(description, Files.readString(description).replaceFirst(": 1,", ": 6,"));

    assertThatIOException()
        .isThrownBy(() -> repository().find(null))
        .withMessageContaining("of backup format 6, which takes a newer release");
  }

  @Test
  void aClusterThatIsBehindTheDirectoryIsRefused() throws IOException {
    BackupDescription ofARestore =
        take(1_800_000_000_000L, 11, 1_800_000_000_000_000L, "kettle", 1);

    assertThatIOException()
        .isThrownBy(() -> take(2, 20, 9, "lamp", 1))
        .withMessageContaining("has not been through");
    assertThat(repository().backups()).containsExactly(ofARestore);
  }

  @Test
  void aRestoredClustersBackupIsTheNewestAndRemovesOnlyWhatItInherited() throws IOException {
    take(1, 10, 5, "kettle", ALL);
    BackupDescription passedBy = take(2, 90, 50, "lamp", ALL);
    becomeRestoreOf(5, 8);

    take(3, 12, 6, "sofa", 1);
    BackupDescription last = take(4, 13, 7, "desk", 1);

    assertThat(repository().backups()).containsExactly(passedBy, last);
    assertThat(repository().find(null)).isEqualTo(last);
    assertThat(repository().find(null, 7L)).isEqualTo(passedBy);
    assertAllSound();
    Files.writeString(directory.resolve("backup-g1-7.json"), "{");
    assertThatIOException()
        .isThrownBy(() -> repository().find(null))
        .withMessageContaining("damaged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupOfWritesThatARecoveryGaveUpIsKept(boolean underANewId) throws IOException {
    take(1, 10, 5, "kettle", ALL);
    BackupDescription lastCopy = take(2, 20, 6, "lamp", ALL);
    source.givenUp = "[{\"first_seq\":6,\"last_seq\":2999}]";
    take(3, 11, 3000, "sofa", ALL);
    if (underANewId) {
      becomeRestoreOf(3000, 8);
    }

    BackupDescription last = take(4, 13, 3002, "desk", 1);

    assertThat(repository().backups()).containsExactly(lastCopy, last);
    assertAllSound();
  }

  @Test
  void soIsOneWhoseSeqWasIssuedAgain() throws IOException {
    take(1, 10, 5, "kettle", ALL);
    BackupDescription lastCopy = take(2, 20, 6, "lamp", ALL);
    source.epochs = "[{\"epoch\":1,\"first_seq\":1},{\"epoch\":3,\"first_seq\":6}]";

    BackupDescription last = take(3, 13, 7, "desk", 1);

    assertThat(repository().backups()).containsExactly(lastCopy, last);
    assertAllSound();
  }

  @Test
  void aSeqThatTwoClustersHaveNamesNoBackupByItself() throws IOException {
    BackupDescription old = take(1, 10, 9, "kettle", ALL);
    becomeRestoreOf(5, 8);
    BackupDescription restored = take(2, 10, 9, "lamp", ALL);

    assertThatIOException()
        .isThrownBy(() -> repository().find(9L))
        .withMessageContaining("--of-cluster");
    assertThat(repository().find(9L, 7L)).isEqualTo(old);
    assertThat(repository().find(9L, 8L)).isEqualTo(restored);
  }

  @Test
  void aDirectoryPassesToALaterRestoreButNeverBackNorToAStranger() throws IOException {
    take(1, 10, 5, "kettle", ALL);
    becomeRestoreOf(5, 8);
    take(9, 20, 15, "lamp", 1);
    becomeRestoreOf(5, 9);
    BackupDescription last = take(2, 12, 6, "sofa", 1);

    becomeRestoreOf(5, 8);
    assertThatIOException()
        .isThrownBy(() -> take(9, 21, 16, "lamp", 1))
        .withMessageContaining("has passed to cluster 9");
    source.clusterId = 7;
    source.ancestors = List.of();
    assertThatIOException()
        .isThrownBy(() -> take(1, 99, 70, "kettle", 1))
        .withMessageContaining("has passed to cluster 9");
    source.clusterId = 10;
    assertThatIOException()
        .isThrownBy(() -> take(5, 99, 70, "desk", 1))
        .withMessageContaining("another cluster");
    assertThat(repository().backups()).hasSize(2).endsWith(last);
  }

  private void becomeRestoreOf(long seq, long newId) {
    source.clusterId = newId;
    source.ancestors = List.of(new BackupDescription.Inherited(7, seq));
  }

  /** A promoted follower has its source's id and seqs, and an epoch and a log of its own. */
  @ParameterizedTest
  @CsvSource({"3, 10", "1, 900"})
  void aPromotedFollowersBackupsComeAfterItsSources(long epoch, long position) throws IOException {
    take(epoch, position, 3, "kettle", 2);
    take(1, 20, 4, "lamp", 2);
    BackupDescription kept = take(1, 21, 5, "rug", 2);
    BackupDescription last = take(1, 22, 6, "vase", 2);

    assertThat(repository().backups()).containsExactly(kept, last);
    assertThat(repository().find(null)).isEqualTo(last);
    assertThatIOException()
        .isThrownBy(() -> take(epoch, position + 1, 4, "lamp", 2))
        .withMessageContaining("is only at 4");
  }

  @Test
  void ofOneSnapshotInTwoLogsTheLastTakenIsTheNewest() throws IOException {
    take(3, 10, 5, "kettle", ALL);
    BackupDescription last = take(1, 4, 5, "kettle", ALL);

    assertThat(repository().find(null)).isEqualTo(last);
  }

  @Test
  void theNewBackupIsKeptThoughItsNodeHadFewerRecords() throws IOException {
    take(1, 12, 5, "kettle", 1);
    BackupDescription last = take(1, 11, 5, "kettle", 1);

    assertThat(repository().backups()).containsExactly(last);
    assertAllSound();
  }

  @Test
  void aKeptBackupThatCannotBeMendedFailsTheRunOnceItHasTakenItsOwn() throws IOException {
    BackupDescription first = take(1, 10, 5, "kettle", ALL);
    Files.writeString(directory.resolve(first.files().getFirst().nameInRepository()), "rot");

    assertThatIOException()
        .isThrownBy(() -> take(2, 20, 6, "lamp", 2))
        .withMessageContaining("backup-5.json: missing or damaged");
    assertThat(repository().find(null).snapshot()).isEqualTo(6);

    take(2, 21, 7, "lamp", 2);
    assertAllSound();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDescriptionThatEarlierReleasesOverlookIsGuarded(boolean isOfARestore) throws IOException {
    Path guard = directory.resolve(EarlierReleaseGuard.NAME);
    take(1, 10, 5, "kettle", ALL);
    assertThat(guard).doesNotExist();
    if (isOfARestore) {
      becomeRestoreOf(5, 8);
    }

    BackupDescription overlooked = take(1, 11, 5, "kettle", 1);

    assertThat(guard).exists();
    assertThat(repository().contents().damaged()).isEmpty();
    assertThat(repository().find(null)).isEqualTo(overlooked);
    take(1, 12, 6, "kettle", 1);
    assertThat(Files.exists(guard)).isEqualTo(isOfARestore);
  }

  @Test
  void whatInterruptedRunsLeftIsRemovedEvenByARunThatFails() throws IOException {
    take(1, 10, 5, "kettle", 1);
    List<String> left = List.of("segment-2-1.00000001", "segment-2-2.00000001.part");
    for (String name : left) {
      Files.writeString(directory.resolve(name), "since merged");
    }
    source.hasRot = true;

    assertThatIOException()
        .isThrownBy(() -> take(3, 30, 7, "sofa", 1))
        .withMessageContaining("arrived damaged");

    assertThat(directory.toFile().list())
        .doesNotContainAnyElementsOf(left)
        .contains("backup-5.json");
    assertAllSound();
  }

  @Test
  void otherFilesAreLeftAlone() throws IOException {
    List<String> others =
        List.of("secrets-1.20270106", "catalogue-de.20270106.part", "backup-20270106.json");
    for (String name : others) {
      Files.writeString(directory.resolve(name), "{}");
    }
    assertThatIOException()
        .isThrownBy(() -> take(1, 10, 5, "kettle", 1))
        .withMessageContaining(others.getLast());
    Files.move(directory.resolve(others.getLast()), directory.resolve("aside"));
    BackupDescription last = take(2, 20, 6, "lamp", 1);

    assertThat(directory.toFile().list())
        .contains(
            others.get(0),
            others.get(1),
            "backup-6.json",
            last.files().getFirst().nameInRepository())
        .noneMatch(name -> name.startsWith("segment-1-") || name.equals("backup-5.json"));
  }

  @Test
  void noFlippedBitOfADescriptionChangesWhatIsRestored() throws IOException {
    BackupDescription taken = take(1, 10, 5, "kettle", ALL);
    Path path = directory.resolve("backup-5.json");
    byte[] sound = Files.readAllBytes(path);
    for (int bit = 0; bit < sound.length * 8; bit++) {
      byte[] flipped = sound.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(path, flipped);

      assertThat(repository().backups()).as("with bit %d flipped", bit).isSubsetOf(taken);
    }
  }

  @Test
  void aDescriptionWithoutAChecksumMustAgreeWithItsImage() throws IOException {
    ObjectNode json = BackupRepository.JSON.valueToTree(take(1, 10, 5, "kettle", ALL));
    Files.writeString(directory.resolve("backup-5.json"), json.toString());
    assertThat(repository().contents().damaged()).isEmpty();

    Files.writeString(directory.resolve("backup-5.json"), json.put("position", 11).toString());
    assertThat(repository().contents().damaged()).containsExactly("backup-5.json");
  }

  @Test
  void aDamagedDescriptionStopsNoOtherBackupAndKeepsItsFiles() throws IOException {
    BackupDescription first = take(1, 10, 5, "kettle", ALL);
    BackupDescription second = take(2, 20, 6, "lamp", ALL);
    Files.writeString(directory.resolve("backup-6.json"), "{");

    assertThatIOException()
        .isThrownBy(() -> repository().find(null))
        .withMessageContaining("damaged");
    assertThat(repository().find(5L)).isEqualTo(first);
    assertThatIOException()
        .isThrownBy(() -> take(3, 30, 7, "sofa", 1))
        .withMessageContainingAll("snapshot 7 is sound", "backup-6.json: damaged");
    assertThat(repository().find(null).snapshot()).isEqualTo(7);
    assertThat(repository().isSound(second.files().getFirst())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileOfAnotherHistoryIsNotTakenForItsNamesake(boolean digests) throws IOException {
    source.givesDigests = digests;
    BackupDescription first = take(1, 10, 5, "first", ALL);

    assertThatIOException()
        .isThrownBy(() -> take(1, 11, 6, "other", ALL))
        .withMessageContaining("another history");
    assertThat(repository().backups()).containsExactly(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileThatHasRottedOnTheNodeIsNotCalledOfAnotherHistory(boolean digests) throws IOException {
    source.givesDigests = digests;
    BackupDescription first = take(1, 10, 5, "kettle", ALL);
    source.hasRot = true;

    assertThatIOException()
        .isThrownBy(() -> take(1, 11, 6, "kettle", ALL))
        .withMessageContaining("damaged on the node");
    assertThat(repository().backups()).containsExactly(first);
  }

  @Test
  void whatANodeSendsOnlyToBeComparedKeepsToTheRate() throws IOException {
    source.givesDigests = false;
    String listing = "x".repeat(30_000);
    take(1, 10, 5, listing, ALL);
    source.bytesPerSecond = 20_000;
    long startNanos = System.nanoTime();
    take(1, 10, 5, listing, ALL);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(400));
  }

  @Test
  void aPartialFileOfAnotherHistoryIsFetchedAgain() throws IOException {
    String name = take(1, 10, 5, "first", ALL).files().getFirst().nameInRepository();
    Files.delete(directory.resolve("backup-5.json"));
    Files.move(directory.resolve(name), directory.resolve(name + BackupDownload.PARTIAL));
    take(1, 11, 6, "other", ALL);

    assertThat(directory.resolve(name)).hasBinaryContent(FakeNode.endingInItsChecksum("other"));
  }

  /** Its sync may have failed, after which only writing it again brings it to the disk. */
  @Test
  void aPartialFileThatWasLeftWholeIsWrittenAgain() throws IOException {
    String name = take(1, 10, 5, "kettle", ALL).files().getFirst().nameInRepository();
    Files.delete(directory.resolve("backup-5.json"));
    Path left =
        Files.move(directory.resolve(name), directory.resolve(name + BackupDownload.PARTIAL));
    FileTime longAgo = FileTime.fromMillis(0);
    Files.setLastModifiedTime(left, longAgo);

    take(1, 10, 5, "kettle", ALL);

    assertThat(Files.getLastModifiedTime(directory.resolve(name))).isGreaterThan(longAgo);
    assertAllSound();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", BackupDownload.PARTIAL})
  void aFileThatCannotBeReadIsFetchedAgain(String suffix) throws IOException {
    BackupDescription.File file = take(1, 10, 5, "kettle".repeat(2_000), ALL).files().getFirst();
    Files.delete(directory.resolve(file.nameInRepository()));
    makeUnreadable(file.nameInRepository() + suffix);
    assertThat(repository().isSound(file)).isFalse();

    take(1, 11, 6, "kettle".repeat(2_000), ALL);

    assertAllSound();
  }

  @Test
  void aDescriptionThatCannotBeReadCountsAsDamaged() throws IOException {
    makeUnreadable("backup-5.json");
    assertThatIOException()
        .isThrownBy(() -> take(1, 11, 6, "kettle", ALL))
        .withMessageContaining("backup-5.json: damaged");

    assertThat(repository().contents().damaged()).containsExactly("backup-5.json");
    assertThat(repository().find(null).snapshot()).isEqualTo(6);
  }

  /** As with a bad sector, it can be opened and a read fails. */
  private void makeUnreadable(String name) throws IOException {
    Files.createSymbolicLink(directory.resolve(name), directory);
  }

  @Test
  @Timeout(60)
  void aHoldIsRenewedWhileNothingIsRead() throws Exception {
    var requests = new LinkedBlockingQueue<String>();
    BackupDownload.Node node =
        (path, _) -> {
          requests.add(path);
          return new Reply(200, new byte[1]);
        };
    try (var _ =
        new RemoteBackup(
            node,
            BackupRepository.JSON.createObjectNode().put("id", "1"),
            Duration.ofMillis(1),
            Long.MAX_VALUE)) {
      assertThat(List.of(requests.take(), requests.take())).containsOnly("/v1/backup/read");
    }
  }

  @Test
  @Timeout(60)
  void aHoldIsRenewedOnlySoOftenWithoutProgress() throws Exception {
    BackupDescription.File file = take(1, 10, 5, "kettle", ALL).files().getFirst();
    var renewals = new Semaphore(0);
    BackupDownload.Node node =
        (_, _) -> {
          renewals.release();
          return new Reply(200, new byte[1]);
        };
    ObjectNode started = BackupRepository.JSON.createObjectNode().put("id", "1");
    try (var remote = new RemoteBackup(node, started, Duration.ofMillis(1), Long.MAX_VALUE)) {
      renewals.acquire(RemoteBackup.MOST_IDLE_RENEWALS);
      assertThat(renewals.tryAcquire(200, TimeUnit.MILLISECONDS)).isFalse();

      assertThat(repository().isSound(file, remote::noteProgress)).isTrue();
      renewals.acquire(RemoteBackup.MOST_IDLE_RENEWALS);
    }
  }

  @Test
  @Timeout(60)
  void aRenewalThatFailsIsNotTheLast() throws Exception {
    var renewals = new Semaphore(0);
    BackupDownload.Node node =
        (path, _) -> {
          if (path.endsWith("/read")) {
            renewals.release();
            throw new IOException("no answer");
          }
          return new Reply(200, new byte[0]);
        };
    ObjectNode started = BackupRepository.JSON.createObjectNode().put("id", "1");
    try (var _ = new RemoteBackup(node, started, Duration.ofMillis(1), Long.MAX_VALUE)) {
      assertThat(renewals.tryAcquire(2, 50, TimeUnit.SECONDS)).isTrue();
    }
  }

  private void assertAllSound() throws IOException {
    for (BackupDescription backup : repository().backups()) {
      for (BackupDescription.File file : backup.files()) {
        assertThat(repository().isSound(file)).as(file.name()).isTrue();
      }
    }
  }

  private BackupRepository repository() {
    return new BackupRepository(directory);
  }

  private BackupDescription take(long epoch, long position, long seq, String listing, int keep)
      throws IOException {
    return source.take(repository(), epoch, position, seq, listing, keep);
  }
}
