package tessera.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cli.backup.FakeS3.Answer;
import tessera.cli.backup.FakeS3.Request;

/** Backups in an object store whose requests are late, repeated, slow or left unanswered. */
@Timeout(300)
class S3BackupTest {
  private static final int ALL = Integer.MAX_VALUE;

  @AutoClose private final FakeS3 store = new FakeS3();
  private final S3Storage storage = store.storage();
  private final BackupRepository repository = new BackupRepository(storage);
  private final FakeNode node = new FakeNode();
  private final List<Request> late = new CopyOnWriteArrayList<>();

  S3BackupTest() throws IOException {}

  @Test
  void noRepeatOfOneHoldersRequestsFreesTheNextOnesLock() throws IOException {
    store.network =
        request -> {
          late.add(request);
          return store.apply(request);
        };
    S3Lock.acquire(storage).close();
    store.network = store::apply;

    try (S3Lock next = S3Lock.acquire(storage)) {
      assertThat(late)
          .filteredOn(request -> !request.is("HEAD", ""))
          .extracting(request -> store.apply(request).status())
          .containsOnly(412);
      next.confirm();
    }
  }

  @Test
  void aHolderWhoseLockWasTakenDeletesNothing() throws IOException {
    BackupDescription next;
    try (BackupStorage.Writer stale = storage.lock()) {
      store.objects.remove("tessera.lock");
      next = node.take(repository, 1, 10, 5, "kettle", 1);

      assertThatIOException()
          .isThrownBy(() -> stale.delete(List.of("backup-5.json")))
          .withMessageContaining("in use by another backup");
    }
    assertHoldsSoundly(repository, next);
  }

  @Test
  void aLateDeleteRemovesNoFileOfARestoredClustersBackup() throws IOException {
    node.take(repository, 1, 10, 5, "kettle", 1);
    delayOnce(request -> request.is("DELETE", "segment-"));
    assertThatIOException().isThrownBy(() -> node.take(repository, 2, 20, 6, "lamp", 1));
    BackupDescription passedBy = repository.find(null);
    node.clusterId = 8;
    node.ancestors = List.of(new BackupDescription.Inherited(7, 5));

    BackupDescription restored = node.take(repository, 1, 11, 6, "kettle", 1);
    deliverLate();

    assertHoldsSoundly(repository, passedBy, restored);
  }

  @Test
  void aLateDeleteRemovesNoDescriptionThatIsTakenAgain() throws IOException {
    node.take(repository, 1, 12, 5, "kettle", 1);
    delayOnce(request -> request.is("DELETE", "backup-"));
    assertThatIOException().isThrownBy(() -> node.take(repository, 1, 11, 5, "kettle", 1));

    BackupDescription again = node.take(repository, 1, 12, 5, "kettle", 1);
    deliverLate();

    assertHoldsSoundly(repository, again);
  }

  @Test
  void aLateDescriptionReplacesNoOther() throws IOException {
    delayOnce(request -> request.is("PUT", "backup-"));
    assertThatIOException().isThrownBy(() -> node.take(repository, 1, 10, 5, "kettle", 1));

    BackupDescription next = node.take(repository, 1, 11, 5, "kettle", 1);
    deliverLate();

    assertHoldsSoundly(repository, next);
  }

  @Test
  void aKilledRunsLateDescriptionIsNoBackup() throws IOException {
    BackupDescription first = node.take(repository, 1, 10, 5, "kettle", 3);
    delayOnce(request -> request.is("PUT", "backup-"));
    assertThatIOException().isThrownBy(() -> node.take(repository, 2, 20, 6, "lamp", 3));
    BackupDescription second = node.take(repository, 3, 30, 7, "sofa", 3);
    deliverLate();

    assertHoldsSoundly(repository, first, second);
    assertHoldsSoundly(repository, first, second, node.take(repository, 4, 40, 8, "rug", 3));
    assertThat(store.objects).doesNotContainKey("backup-6.json");
  }

  @Test
  void aKilledRunsBackupIsKeptThoughTheNextCannotReadItAtFirst() throws IOException {
    BackupDescription first = node.take(repository, 1, 10, 5, "kettle", ALL);
    store.network =
        request ->
            store.objects.containsKey("backup-6.json") && request.is("PUT", LastRun.NAME)
                ? Answer.error(403, "AccessDenied")
                : store.apply(request);
    assertThatIOException().isThrownBy(() -> node.take(repository, 2, 20, 6, "lamp", ALL));
    BackupDescription ofKilled = repository.backups().getLast();
    assertThat(ofKilled.snapshot()).isEqualTo(6);
    var isDown = new AtomicBoolean(true);
    store.network =
        request -> {
          isDown.compareAndSet(request.is("PUT", LastRun.NAME), false);
          return isDown.get() && request.is("GET", "backup-6.json")
              ? Answer.error(500, "InternalError")
              : store.apply(request);
        };

    assertHoldsSoundly(repository, first, ofKilled, node.take(repository, 3, 30, 7, "sofa", ALL));
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup-5.json", "files/"})
  void whatTheStoreFailsToSendIsNotCalledDamaged(String name) throws IOException {
    node.take(repository, 1, 10, 5, "kettle", ALL);
    store.network =
        request ->
            request.is("GET", name) ? Answer.error(500, "InternalError") : store.apply(request);

    assertThat(BackupCheck.of(repository, List.of()).objections())
        .singleElement()
        .asString()
        .contains("try again")
        .doesNotContain("damaged");
  }

  @Test
  void whatAnInterruptedRunLeftGoesBeforeMoreIsCopied() throws IOException {
    for (int epoch : List.of(1, 2)) {
      once(request -> request.is("PUT", "image-"), _ -> Answer.error(403, "QuotaExceeded"));
      assertThatIOException().isThrownBy(() -> node.take(repository, epoch, 10, 5, "kettle", 1));
    }

    assertThat(repository.names()).filteredOn(name -> name.contains("segment-")).hasSize(1);
  }

  @Test
  void aLateDeleteOfWhatAnInterruptedRunLeftRemovesNoLaterFile() throws IOException {
    once(request -> request.is("PUT", "image-"), _ -> Answer.error(403, "AccessDenied"));
    assertThatIOException().isThrownBy(() -> node.take(repository, 1, 10, 5, "kettle", 1));
    delayOnce(request -> request.is("DELETE", "segment-"));
    assertThatIOException().isThrownBy(() -> node.take(repository, 2, 20, 5, "lamp", 1));

    BackupDescription again = node.take(repository, 1, 11, 5, "kettle", 1);
    deliverLate();

    assertHoldsSoundly(repository, again);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 500})
  void anObjectThatTheStoreCannotServeIsCopiedAgain(int status) throws IOException {
    BackupDescription first = node.take(repository, 1, 10, 5, "kettle", ALL);
    String name = first.files().getFirst().nameInRepository();
    var isRotten = new AtomicBoolean(true);
    store.network =
        request -> {
          isRotten.compareAndSet(request.is("PUT", name), false);
          return isRotten.get() && request.is("GET", name)
              ? Answer.of(status, "")
              : store.apply(request);
        };

    assertThat(BackupCheck.of(repository, List.of()).unsound()).hasSize(1);
    assertHoldsSoundly(repository, first, node.take(repository, 1, 11, 6, "kettle", ALL));
  }

  @Test
  void anEarlierReleasesBackupThatIsTakenAgainKeepsItsFormat(@TempDir Path directory)
      throws IOException {
    BackupDescription old = node.take(new BackupRepository(directory), 1, 10, 5, "kettle", ALL);
    upload(directory);

    BackupDescription again = node.take(repository, 1, 10, 5, "kettle", ALL);

    assertThat(again).usingRecursiveComparison().ignoringFields("taken").isEqualTo(old);
    assertHoldsSoundly(repository, again);
  }

  @Test
  void theBackupOfAReleaseThatCouldReadNoOtherIsStillTheNewest(@TempDir Path directory)
      throws IOException {
    node.take(repository, 1, 10, 5, "kettle", ALL);
    node.clusterId = 8;
    node.ancestors = List.of(new BackupDescription.Inherited(7, 5));
    node.take(repository, 2, 20, 6, "lamp", ALL);
    node.take(new BackupRepository(directory), 3, 30, 7, "sofa", ALL);
    upload(directory);

    assertThat(repository.find(null).snapshot()).isEqualTo(7);
    node.take(repository, 4, 40, 8, "rug", 2);
    assertThat(repository.backups()).map(BackupDescription::snapshot).containsExactly(7L, 8L);
  }

  @Test
  void theFilesOfAnInterruptedRunAndOfTheNewestBackupAreNotCopiedAgain() throws IOException {
    delayOnce(request -> request.is("PUT", "image-"));
    assertThatIOException().isThrownBy(() -> node.take(repository, 1, 10, 5, "kettle", 1));
    delayOnce(request -> request.is("PUT", "segment-"));

    BackupDescription first = node.take(repository, 1, 11, 6, "kettle", ALL);
    node.take(repository, 1, 12, 7, "kettle", ALL);
    BackupDescription repeated = node.take(repository, 1, 12, 7, "kettle", ALL);

    assertHoldsSoundly(repository, first, repeated);
  }

  @Test
  void aDamagedObjectIsMendedForEveryBackupThatHasIt() throws IOException {
    BackupDescription first = node.take(repository, 1, 10, 5, "kettle", ALL);
    store.objects.get(first.files().getFirst().nameInRepository()).body()[0] ^= 1;

    assertHoldsSoundly(repository, first, node.take(repository, 1, 11, 6, "kettle", ALL));
  }

  @ParameterizedTest
  @CsvSource({"HEAD, backup-", "GET, backup-", "HEAD, segment-", "GET, segment-"})
  void aBackupThatIsPrunedWhileItIsCheckedIsNotCalledDamaged(String method, String name)
      throws IOException {
    node.take(repository, 1, 10, 5, "kettle", 1);
    Map<String, Answer> before = Map.copyOf(store.objects);
    BackupDescription next = node.take(repository, 2, 20, 6, "lamp", 1);
    Map<String, Answer> after = Map.copyOf(store.objects);
    store.objects.clear();
    store.objects.putAll(before);
    once(
        request -> request.is(method, name),
        request -> {
          store.objects.clear();
          store.objects.putAll(after);
          return store.apply(request);
        });

    BackupCheck.Report report = BackupCheck.of(repository, List.of());

    assertThat(report.verdicts()).extracting(each -> each.entry().backup()).containsExactly(next);
    assertThat(report.unsound()).isEmpty();
    assertThat(report.damaged()).isEmpty();
  }

  @Test
  void aCopyInADirectoryIsSoundAndIsPrunedLikeTheOriginal(@TempDir Path directory)
      throws IOException {
    BackupDescription first = node.take(repository, 1, 10, 5, "kettle", 1);
    for (var object : store.objects.entrySet()) {
      Path path = directory.resolve(object.getKey());
      Files.createDirectories(path.getParent());
      Files.write(path, object.getValue().body());
    }

    for (BackupRepository each : List.of(repository, new BackupRepository(directory))) {
      assertHoldsSoundly(each, first);
      assertHoldsSoundly(each, node.take(each, 2, 20, 6, "lamp", 1));
      assertThat(each.names()).noneMatch(name -> name.contains("segment-1-"));
    }
    assertThat(directory.resolve(first.files().getFirst().nameInRepository())).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"tessera.lock, If-None-Match", "tessera.lock, If-Match", "backup-, Content-MD5"})
  void aPutWhoseAnswerIsLostCounts(String name, String header) throws IOException {
    AtomicBoolean hasHappened =
        once(
            request -> request.is("PUT", name) && request.headers().containsKey(header),
            request -> {
              store.apply(request);
              return Answer.error(500, "InternalError");
            });

    assertHoldsSoundly(repository, node.take(repository, 1, 10, 5, "kettle", 1));
    assertThat(hasHappened).isTrue();
  }

  @Test
  void aPutThatMetAnotherRequestIsRepeated() throws IOException {
    once(request -> request.is("PUT", ""), _ -> Answer.error(409, "ConditionalRequestConflict"));

    assertHoldsSoundly(repository, node.take(repository, 1, 10, 5, "kettle", 1));
  }

  @Test
  void everyPutHasTheChecksumThatObjectLockRequires() throws IOException {
    once(
        request -> request.is("PUT", "") && !request.headers().containsKey("Content-MD5"),
        _ -> Answer.error(400, "InvalidRequest"));

    assertHoldsSoundly(repository, node.take(repository, 1, 10, 5, "kettle", 1));
  }

  @Test
  void slowPutsConfirmTheLock() throws IOException {
    var renewals = new AtomicInteger();
    store.network =
        request -> {
          Answer answer = store.apply(request);
          if (answer.status() != 200) {
            return answer;
          }
          return renewals.incrementAndGet() > 4
              ? Answer.error(403, "TooManyRenewals")
              : new CompletableFuture<Answer>()
                  .completeOnTimeout(answer, 8, TimeUnit.SECONDS)
                  .join();
        };
    try (S3Lock lock = S3Lock.acquire(storage)) {
      assertThatNoException().isThrownBy(lock::confirm);
      store.network = store::apply;
    }
  }

  /** 0.4.0 writes to a bucket what this release writes to a directory. */
  private void upload(Path directory) throws IOException {
    for (String name : new DirectoryStorage(directory).list()) {
      var _ = storage.replace(name, null, Files.readAllBytes(directory.resolve(name)), Map.of());
    }
  }

  /** Its sender fails, as if killed, and the request is still on its way. */
  private void delayOnce(Predicate<Request> which) {
    once(
        which,
        request -> {
          late.add(request);
          return Answer.error(403, "AccessDenied");
        });
  }

  private void deliverLate() {
    assertThat(late).hasSize(1);
    store.apply(late.getFirst());
  }

  private AtomicBoolean once(Predicate<Request> which, Function<Request, Answer> instead) {
    var hasHappened = new AtomicBoolean();
    store.network =
        request ->
            which.test(request) && !hasHappened.getAndSet(true)
                ? instead.apply(request)
                : store.apply(request);
    return hasHappened;
  }

  private static void assertHoldsSoundly(BackupRepository where, BackupDescription... backups)
      throws IOException {
    assertThat(where.backups()).containsExactly(backups);
    for (BackupDescription backup : backups) {
      for (BackupDescription.File file : backup.files()) {
        assertThat(where.isSound(file)).as(file.name()).isTrue();
      }
    }
  }
}
