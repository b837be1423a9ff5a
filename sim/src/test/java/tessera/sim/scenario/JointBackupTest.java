package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.BackupService.Started;
import tessera.cluster.api.Service;
import tessera.cluster.env.BackupMessage.HoldBackup;
import tessera.cluster.env.RoundMessage.Voted;
import tessera.cluster.recovery.BackupRestore;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.Store;
import tessera.store.config.Tuning;
import tessera.store.env.Disk;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;

/** A backup of several partitions is of one round. */
class JointBackupTest extends PartitionScenario {
  @Test
  void aPartitionThatIsAskedLateGivesTheRoundThatTheKeysAreOf() {
    start();
    Token before = save(put(A, 1));
    var asks = hold(carrying(HoldBackup.class).and(sentTo(firstPartition())));
    var backup = p.call(service -> service.backups().start());
    cluster.await("the partition is asked", () -> asks.caught() > 0);
    save(put(A2, 1), put(B, 1));
    asks.lift();

    assertThat(cluster.await(backup).contents().snapshot()).isEqualTo(before);
    assertThat(backup.join().contents().listings()).as("the backup's listings").isEqualTo(2);
  }

  @Test
  void aPartitionThatLacksAnAcknowledgedWriteIsWaitedFor() {
    start();
    var rounds = drop(roundsTo(builder));
    save(put(A, 1));
    var backup = builder.call(service -> service.backups().start());
    cluster.runFor(ofSeconds(2));
    rounds.lift();

    assertThat(cluster.await(backup).contents().listings()).isEqualTo(2);
  }

  @Test
  void aPartitionIsRepairedByAFileUnderTheNameThatItHasInTheBackup() {
    start();
    cluster.leaveFaultModel();
    for (int batch = 0; builder.store().images().largeBlobs().isEmpty(); batch++) {
      saveLongListings(batch);
    }
    cluster.runFor(ofSeconds(20));
    Blob lost = builder.store().images().largeBlobs().getFirst();
    byte[] bytes = builder.disk().bytes(lost.name());
    List<Machine> nodes = cluster.partition(0).machines();
    nodes.forEach(Machine::kill);
    nodes.forEach(each -> each.disk().delete(lost.name()));
    nodes.forEach(Machine::start);
    cluster.runFor(ofSeconds(10));
    assertThat(builder.store().recovery().repairs().wanted()).contains(lost);

    try (Disk.File file =
        builder.disk().create("p0-%s.%08x".formatted(lost.name(), lost.checksum()))) {
      file.write(0, MemorySegment.ofArray(bytes));
    }
    cluster.runFor(ofSeconds(40));

    assertThat(nodes).allMatch(each -> each.store().recovery().repairs().wanted().isEmpty());
    save(put(A, 7));
    assertThat(stock(A)).contains(7L);
  }

  @Test
  void aDeadNodeIsPassedOverAndADeadPartitionIsNamed() {
    start();
    cluster.runFor(ofSeconds(3));
    cluster.partition(0).standbys().forEach(Machine::cutPower);
    p.service().backups().end(begin().id());

    builder.cutPower();
    // More than the others hold at a time, so each must have been let go.
    for (int i = 0; i < 7; i++) {
      assertThatThrownBy(this::begin).hasMessageContaining("no node of partition 0");
    }
  }

  @Test
  void aNodeThatKeepsALostHistoryIsPassedOver() {
    start();
    Machine diverged = cluster.partition(0).standbys().getFirst();
    List<Machine> others = cluster.machines().stream().filter(not(diverged::equals)).toList();
    cluster.runFor(ofSeconds(1));
    var oldDisks = others.stream().map(Machine::backup).toList();
    for (int stock = 0; stock < 20; stock++) {
      save(put(A2, stock));
    }
    diverged.kill();
    cluster.await("it is dropped", () -> !cluster.partition(0).roster().lists(diverged.name()));
    cluster.leaveFaultModel();
    restartOn(others, oldDisks);
    cluster.awaitHealthy();
    Token saved = save(put(B, 1));
    diverged.start();
    cluster.runFor(A_WHILE);
    assertThat(cluster.holds(diverged, A2)).isTrue();

    var backup = cluster.await(diverged.call(service -> service.backups().start())).contents();

    assertThat(backup.snapshot()).isEqualTo(saved);
    assertThat(backup.listings()).as("the backup's listings").isEqualTo(2);
  }

  @Test
  void aNodeThatIsShortOfDiskIsPassedOver() {
    start();
    List<Machine> standbys = cluster.partition(0).standbys();
    standbys.forEach(standby -> standby.disk().fill(12 << 10));
    cluster.runFor(ofSeconds(1));
    assertThat(standbys).allMatch(standby -> standby.store().disk().isShort());

    Started backup = begin();

    assertThat(backup.contents().image().blobs())
        .allSatisfy(file -> assertThat(read(backup, file)).hasSize(8));
  }

  @Test
  void allImagesAreHeldWhileAnyIsReadThroughAnyNode() {
    start();
    Started backup = begin();
    List<Blob> files = backup.contents().image().blobs();
    for (int i = 0; i < 3; i++) {
      cluster.runFor(ofSeconds(30));
      assertThat(read(backup, files.getLast())).hasSize(8);
    }
    assertThat(read(backup, files.getFirst())).hasSize(8);

    cluster.runFor(ofSeconds(75));
    assertThatThrownBy(() -> read(backup, files.getFirst())).hasMessageContaining("left unread");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void oneThatIsTakenInTheMidstOfARoundIsRestoredWithoutIt(int partitions, @TempDir Path directory)
      throws Exception {
    start();
    save(put(A, 1), put(B, 1));
    drop(carrying(Voted.class));
    var _ = write(put(A2, 1), "{'put':{'id':'versioned'},'version':1}");
    cluster.runFor(A_MOMENT);
    Started backup = begin();
    assertThat(backup.contents().image().blobs())
        .anyMatch(file -> file.name().contains("prepared"));

    long listings = 0;
    for (int partition = 0; partition < partitions; partition++) {
      Path data = Files.createDirectory(directory.resolve("partition-" + partition));
      restore(backup, new GroupId(partition, partitions), data);
      listings += listingsIn(data);
    }
    assertThat(listings).isEqualTo(3);
  }

  @Test
  void misplacedListingsAreRestoredAsTheyAreOrNotAtAll(@TempDir Path directory) throws Exception {
    start();
    misplaceB();
    save(put(B, 2));
    Started backup = begin();

    Path same = Files.createDirectory(directory.resolve("of-2"));
    restore(backup, new GroupId(0, 2), same);
    assertThat(listingsIn(same)).isEqualTo(builder.store().stats().listings());
    for (int partitions : List.of(1, 3, 4)) {
      Path data = Files.createDirectory(directory.resolve("of-" + partitions));
      assertThatThrownBy(() -> restore(backup, new GroupId(0, partitions), data))
          .rootCause()
          .hasMessageContaining("partition 0 holds listings of others");
    }
  }

  @Test
  void misplacedListingsAreReportedUntilTheyAreMended(@TempDir Path data) throws Exception {
    start();
    misplaceB();
    save(put(B, 2));
    // A real misplacement is committed before the formats rise, so a restart must find this one so.
    cluster.runFor(A_WHILE);
    cluster.partition(0).machines().forEach(Machine::restart);
    cluster.runFor(A_WHILE);
    assertThat(misplacements()).hasSize(3).allMatch(each -> each.startsWith("holds 1 listing"));

    save("{'delete_where':{'id':['%s']},'forget':true}".formatted(B), put(B, 3));
    cluster.runFor(A_WHILE);
    assertThat(misplacements()).isEmpty();
    assertThat(stock(B)).contains(3L);
    restore(begin(), GroupId.SOLE, data);
    assertThat(listingsIn(data)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTornBatchIsStillLostAfterARestore(int partitions, @TempDir Path data) throws Exception {
    start();
    Token whole = save(put(A, 1), put(B, 1));
    Token torn = saveAndLoseIn(groupOf(A), "last-writes-of-partition-0");

    restore(begin(), new GroupId(0, partitions), data);

    assertThat(epochIn(data, torn)).as("the epoch of a torn batch").isEqualTo(Epoch.NONE);
    assertThat(epochIn(data, whole)).isEqualTo(whole.epoch());
  }

  @Test
  void aWriteThatOnlyThePartitionsHadKeepsItsToken(@TempDir Path data) throws Exception {
    start();
    Token kept = saveAndLoseIn(cluster.primaryGroup(), "last-keys");

    restore(begin(), GroupId.SOLE, data);

    assertThat(epochIn(data, kept)).isEqualTo(kept.epoch());
  }

  private Token saveAndLoseIn(SimulatedGroup group, String givenUp) {
    List<Backup> images = imagesOf(group);
    Token saved = save(put(A, 5), put(B, 5));
    goBackTo(group, images);
    found(p, givenUp);
    recover();
    return saved;
  }

  private static Epoch epochIn(Path data, Token token) throws IOException {
    return readStore(
        data,
        store -> {
          store.log().commit(store.log().last().position());
          try (Snapshot newest = store.snapshots().newest()) {
            return newest.manifest().orElseThrow().history().epochOf(token.seq()).orElseThrow();
          }
        });
  }

  private List<String> misplacements() {
    return cluster.await(p.call(Service::cluster)).nodes().stream()
        .map(node -> String.valueOf(node.trouble()))
        .filter(trouble -> trouble.contains("other partitions"))
        .toList();
  }

  private void restore(Started backup, GroupId group, Path data) throws Exception {
    var plan = new BackupRestore.Plan(backup.contents().image(), OptionalLong.empty(), 7, group, 1);
    for (Blob file : plan.backup().blobs()) {
      String name = plan.files().get(file.name());
      if (name != null) {
        Files.write(data.resolve(name), read(backup, file, Math.toIntExact(file.lengthBytes())));
      }
    }
    assertThat(BackupRestore.install(data, plan, "first").group()).isEqualTo(group);
  }

  private static long listingsIn(Path data) throws IOException {
    return readStore(data, store -> store.stats().listings());
  }

  static <T> T readStore(Path data, Function<Store, T> reading) throws IOException {
    var result = new CompletableFuture<T>();
    try (FileDisk disk = FileDisk.open(data);
        var loop = new ThreadLoop("restored", 0, result::completeExceptionally)) {
      loop.execute(
          () -> {
            T found;
            try (Store store =
                Store.open(
                    disk, loop, new Random(1), Tuning.DEFAULT, result::completeExceptionally)) {
              found = reading.apply(store);
            }
            result.complete(found);
          });
      return result.join();
    }
  }

  private Started begin() {
    return cluster.await(p.call(service -> service.backups().start()));
  }

  private byte[] read(Started backup, Blob file) {
    return read(backup, file, 8);
  }

  private byte[] read(Started backup, Blob file, int bytes) {
    return cluster.await(
        builder.call(service -> service.backups().read(backup.id(), file.name(), 0, bytes, false)));
  }

  private Machine[] firstPartition() {
    return cluster.partition(0).machines().toArray(Machine[]::new);
  }
}
