package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.BackupService.Started;
import tessera.cluster.recovery.BackupRestore;
import tessera.index.Refusal;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Reader;
import tessera.store.Store;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.id.GroupId;
import tessera.store.id.LogPosition;
import tessera.store.id.SourceOffset;
import tessera.store.id.SourceOffsets;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A cluster that waits gives a backup with every write that its running nodes have. */
class BestEffortBackupTest extends PartitionScenario {
  @TempDir Path directory;

  /** The stocks in a restored cluster, and whether it honours a token. */
  private record Restored(Map<String, Long> stocks, boolean hasToken) {}

  private interface Question {
    void ask(StoreWriter writer, Consumer<WriteOutcome> done);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itHasAWriteWhoseCommitNoRunningNodeHasHeardOf(int partitions) throws Exception {
    start(3);
    save(put(A, 5), put(A2, 1));
    drop(logTo(s2));
    var saved =
        (Saved) cluster.await(write(sell(A), put(B, 2), "{'delete':{'id':'%s'}}".formatted(A2)));
    cluster.machines().forEach(Machine::cutPower);
    cluster.heal();
    boot(s1, s2);
    cluster.runFor(A_WHILE);
    assertThat(s1.store().snapshots().newestSeq()).isLessThan(saved.token().seq());
    assertThatThrownBy(() -> cluster.await(s2.call(service -> service.backups().start())))
        .isInstanceOf(Refusal.class);

    Started backup = beginAt(s2);

    assertThat(backup.contents().snapshot()).isEqualTo(saved.token());
    assertThat(restore(backup, partitions, saved.token()))
        .isEqualTo(new Restored(Map.of(A, 4L, B, 2L), true));
    assertRecoversWith(B);
  }

  @Test
  void aRecordThatItHasTakenCanStillBeDropped() {
    start(3);
    save(put(A, 5));
    drop(logTo(s1, s2));
    var _ = write("{'delete':{'id':'%s'}}".formatted(A));
    cluster.runFor(A_MOMENT);
    p.kill();
    cluster.heal();
    cluster.await("another leads", () -> !roster().lists(p.name()));
    cluster.runFor(ofSeconds(1));
    List.of(s1, s2).forEach(Machine::kill);
    boot(p);

    assertThat(beginAt(p).contents().listings()).isEqualTo(p.store().stats().listings() - 1);

    assertRecoversWith(A);
    cluster.runFor(ofSeconds(75));
    assertThat(p.disk().list()).noneMatch(name -> name.startsWith("scratch"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aRoundThatAPartitionHasOnlyPreparedIsRestoredWhole(int partitions) throws Exception {
    start();
    save(put(A, 5), put(B, 5));
    drop(roundsTo(builder));
    Token saved = save(sell(A), sell(B), put(A2, 1));
    cluster.machines().forEach(Machine::cutPower);
    boot(s1, s2, builder, groupOf(B).leader());
    cluster.runFor(A_WHILE);

    Started backup = beginAt(builder);

    assertThat(backup.contents().bestEffort().firstTornSeq()).isZero();
    assertThat(restore(backup, partitions, saved))
        .isEqualTo(new Restored(Map.of(A, 4L, B, 4L, A2, 1L), true));
    var next = new Token(saved.clusterId(), saved.epoch(), saved.seq() + 1);
    assertThat(restore(backup, partitions, next).hasToken).as("a later token").isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soIsOneThatOnlyAnotherPartitionKnowsOf(int partitions) throws Exception {
    start();
    var oldDisks = imagesOf(cluster.primaryGroup());
    changeTheSchema();
    drop(roundsTo(builder));
    Token saved = save(put(A, 5), put(B, 5));
    goBackTo(cluster.primaryGroup(), oldDisks);

    assertThat(restore(beginAt(p), partitions, saved))
        .isEqualTo(new Restored(Map.of(A, 5L, B, 5L), true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBatchThatOnePartitionHasLostIsReportedAndItsTokenRefused(int partitions) throws Exception {
    start();
    Token whole = save(put(A, 1), put(B, 1));
    var oldDisks = imagesOf(groupOf(A));
    Token torn = save(put(A, 5), put(B, 5));
    goBackTo(groupOf(A), oldDisks);

    Started backup = beginAt(p);

    assertThat(backup.contents().bestEffort().firstTornSeq()).isEqualTo(torn.seq());
    assertThat(restore(backup, partitions, torn))
        .isEqualTo(new Restored(Map.of(A, 1L, B, 5L), false));
    assertThat(restore(backup, partitions, whole).hasToken).isTrue();
  }

  @Test
  void itHasTheKeyOfABatchThatThePrimarysGroupHasLost() throws Exception {
    soItDoesInAnyLayout(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soItDoesInAnyLayout(int partitions) throws Exception {
    start();
    Saved kept = saveUnder("kept", put(A, 5));
    var oldDisks = imagesOf(cluster.primaryGroup());
    Map<String, Saved> answers = new LinkedHashMap<>(Map.of("kept", kept));
    for (int i = 0; i < 30; i++) {
      String absent = "{'delete':{'id':'absent %d'},'version':1}".formatted(i);
      answers.put("lost " + i, saveUnder("lost " + i, put(A2, i), absent));
    }
    cluster.runFor(A_WHILE);
    goBackTo(cluster.primaryGroup(), oldDisks);

    assertRestoresKeys(beginAt(p), partitions, answers);
  }

  @Test
  void soItDoesIfOnlyAPartitionWithoutItsLinesKnowsOfItsRound() throws Exception {
    start();
    var oldDisks = imagesOf(cluster.primaryGroup());
    drop(roundsTo(builder));
    Saved sale = saveUnder("sale", put(A, 5));
    goBackTo(cluster.primaryGroup(), oldDisks);

    assertRestoresKeys(beginAt(p), 1, Map.of("sale", sale));
  }

  @Test
  void soItDoesIfAnotherPrimaryDeliveredTheRoundFromItsImage() throws Exception {
    start();
    var oldDisks = imagesOf(cluster.primaryGroup());
    var undelivered = drop(delivering(_ -> true));
    Saved sale = saveUnder("sale", put(A, 5));
    LogPosition decided = p.store().log().last().position();
    // A copy begins at the oldest snapshot, and the partitions hold that until it is too old.
    cluster.runFor(ofSeconds(30));
    for (Machine each : List.of(s1, s2)) {
      each.kill();
      each.wipe();
      each.start();
      cluster.runFor(ofSeconds(2));
      assertThat(each.store().log().retainedAfter()).isGreaterThanOrEqualTo(decided);
    }
    p.kill();
    cluster.await("another leads", () -> !roster().lists(p.name()));
    undelivered.discard();
    cluster.await("it is published", () -> stock(A).isPresent());
    goBackTo(cluster.primaryGroup(), oldDisks);

    assertRestoresKeys(beginAt(p), 1, Map.of("sale", sale));
  }

  @Test
  void anAppliedBatchOutranksARefusalThatWasNeverCommitted() throws Exception {
    start();
    var _ = imagesOf(cluster.primaryGroup());
    var unsent = drop(logTo(s1, s2));
    var _ = p.call(service -> service.settle("sale"));
    cluster.runFor(A_MOMENT);
    p.kill();
    unsent.discard();
    cluster.awaitPrimaryOtherThan(p);
    cluster.runFor(A_WHILE);
    Saved sale = saveUnder("sale", put(A, 5));
    cluster.runFor(A_MOMENT);
    List.of(s1, s2).forEach(Machine::kill);
    boot(p);
    cluster.runFor(A_WHILE);

    assertRestoresKeys(beginAt(p), 1, Map.of("sale", sale));
  }

  @Test
  void aBatchKeepsItsKeyThoughThePrimaryWentOnWithoutIt() throws Exception {
    start();
    List<Machine> all = cluster.machines();
    List<Machine> partitions =
        Stream.concat(groupOf(A).machines().stream(), groupOf(B).machines().stream()).toList();
    var _ = imagesOf(cluster.primaryGroup());
    var oldDisks = all.stream().map(Machine::backup).toList();
    var _ = saveUnder("sale", put(A, 5));
    cluster.runFor(A_MOMENT);
    var trueDisks = partitions.stream().map(Machine::backup).toList();
    restartOn(all, oldDisks);
    cluster.awaitHealthy();
    save(put(B, 1));
    restartOn(partitions, trueDisks);
    cluster.runFor(A_WHILE);

    Started backup = beginAt(p);

    assertThat(askRestored(backup, 1, List.of((it, done) -> it.settle("sale", done))))
        .as("the answer under a key that only the partitions have")
        .singleElement()
        .extracting("code")
        .isEqualTo(Refusal.Code.WRITE_LOST);
  }

  @Test
  void thePartitionsKeysAreLeftOutWhileThePrimarysGroupHasThemAll() throws Exception {
    start();
    Saved sale = saveUnder("sale", put(A, 5), put(B, 5));
    cluster.runFor(A_MOMENT);
    assertThat(builder.store().stats().snapshot()).isEqualTo(sale.token().seq());

    Started whole = cluster.await(p.call(service -> service.backups().start()));
    for (Started backup : List.of(whole, beginAt(p))) {
      assertThat(backup.contents().image().blobs()).noneMatch(it -> it.name().contains("-keys-"));
      assertRestoresKeys(backup, 1, Map.of("sale", sale));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aFeedsOffsetsAreRestoredIntoAnyLayout(int partitions) throws Exception {
    start();
    var reached = new SourceOffsets(List.of(new SourceOffset(7, 30, 2)));
    var _ = cluster.await(p.call(service -> service.raiseOffsets(reached)));
    save(put(A, 5));
    var unknown = new SourceOffsets(List.of(new SourceOffset(7, 0, 0)));

    Started whole = cluster.await(p.call(service -> service.backups().start()));
    for (Started backup : List.of(whole, beginAt(p))) {
      assertThat(
              askRestored(
                  backup, partitions, List.of((it, done) -> it.raiseOffsets(unknown, done))))
          .containsExactly(new WriteOutcome.Raised(reached));
    }
  }

  @Test
  void oneThatCouldNotBeRestoredIsRefused() {
    start();
    save(put(A, 1));
    var oldDisks = imagesOf(groupOf(A));
    changeTheSchema();
    goBackTo(groupOf(A), oldDisks);
    assertThatThrownBy(() -> beginAt(p)).hasMessageContaining("partition 0 has missed a change");

    groupOf(B).machines().forEach(Machine::kill);
    assertThatThrownBy(() -> beginAt(p))
        .hasMessageContaining("no node of partition 1 of 2 answers");
  }

  private void changeTheSchema() {
    cluster.await(cluster.addFields(p, "{\"colour\":{\"type\":\"keyword\"}}"));
    cluster.awaitHealthy();
  }

  private Saved saveUnder(String key, String... lines) {
    return (Saved) cluster.await(writeUnder(key, lines));
  }

  private void assertRestoresKeys(Started backup, int partitions, Map<String, Saved> answers)
      throws Exception {
    List<String> keys = List.copyOf(answers.keySet());
    List<WriteOutcome> settled =
        askRestored(
            backup,
            partitions,
            keys.stream().<Question>map(key -> (it, done) -> it.settle(key, done)).toList());
    for (int i = 0; i < keys.size(); i++) {
      assertThat(settled.get(i))
          .as("the answer under %s", keys.get(i))
          .usingRecursiveComparison()
          .ignoringFields("token.clusterId")
          .isEqualTo(answers.get(keys.get(i)));
    }
  }

  /** What the first node of the restored group that orders writes answers, if it leads alone. */
  private List<WriteOutcome> askRestored(Started backup, int partitions, List<Question> questions)
      throws Exception {
    // A weakening's run gives a scenario no directory.
    Path data = Files.createTempDirectory("restored");
    install(backup, GroupId.primaryOf(partitions), data);
    List<CompletableFuture<WriteOutcome>> outcomes =
        questions.stream().map(_ -> new CompletableFuture<WriteOutcome>()).toList();
    Consumer<Throwable> fail = why -> outcomes.forEach(it -> it.completeExceptionally(why));
    try (FileDisk disk = FileDisk.open(data);
        var loop = new ThreadLoop("restored", 0, fail)) {
      Store store =
          CompletableFuture.supplyAsync(
                  () -> Store.open(disk, loop, new Random(1), Tuning.DEFAULT, fail::accept),
                  loop::execute)
              .join();
      loop.execute(
          () -> {
            StoreWriter writer = leadAlone(store);
            for (int i = 0; i < questions.size(); i++) {
              questions.get(i).ask(writer, outcomes.get(i)::complete);
            }
          });
      List<WriteOutcome> answers = outcomes.stream().map(CompletableFuture::join).toList();
      CompletableFuture.runAsync(store::close, loop::execute).join();
      return answers;
    } finally {
      IOUtils.rm(data);
    }
  }

  private static StoreWriter leadAlone(Store store) {
    Runnable commit = () -> store.log().commit(store.log().last().position());
    commit.run();
    store.identity().promise(store.identity().promised().next());
    StoreWriter writer = store.lead(store.config().orElseThrow(), false, commit);
    commit.run();
    writer.start();
    return writer;
  }

  private Started beginAt(Machine node) {
    return cluster.await(node.call(service -> service.backups().startBestEffort()));
  }

  private Restored restore(Started backup, int partitions, Token token) throws Exception {
    Map<String, Long> stocks = new HashMap<>();
    Map<GroupId, Boolean> verdicts = new HashMap<>();
    for (GroupId group : GroupId.primaryOf(partitions).allGroups()) {
      verdicts.put(
          group,
          JointBackupTest.readStore(
              install(backup, group, Files.createTempDirectory(directory, "node")),
              store -> {
                store.log().commit(store.log().last().position());
                assertThat(store.keysKeptMillis()).as("the time since keys were lost").hasValue(0);
                addStocks(store, stocks);
                return honours(store, token);
              }));
    }
    boolean hasToken = verdicts.containsValue(true);
    assertThat(verdicts.values()).as("the groups' verdicts").containsOnly(hasToken);
    return new Restored(stocks, hasToken);
  }

  private Path install(Started backup, GroupId group, Path data) throws Exception {
    Token snapshot = backup.contents().snapshot();
    var plan =
        new BackupRestore.Plan(
            backup.contents().image(),
            OptionalLong.of(snapshot.clusterId()),
            7,
            group,
            1,
            snapshot.epoch(),
            backup.contents().bestEffort() != null);
    Machine any = cluster.running().getFirst();
    for (Blob file : plan.backup().blobs()) {
      String name = plan.files().get(file.name());
      int length = Math.toIntExact(file.lengthBytes());
      if (name != null) {
        byte[] bytes =
            cluster.await(
                any.call(node -> node.backups().read(backup.id(), file.name(), 0, length, false)));
        Files.write(data.resolve(name), bytes);
      }
    }
    assertThat(BackupRestore.install(data, plan, "first").group()).isEqualTo(group);
    return data;
  }

  private static void addStocks(Store store, Map<String, Long> stocks) {
    try (Snapshot newest = store.snapshots().newest()) {
      for (String id : List.of(A, A2, B)) {
        new Reader()
            .get(newest.index(), id)
            .ifPresent(listing -> stocks.put(id, listing.path("stock").longValue()));
      }
    }
  }

  private static boolean honours(Store store, Token token) {
    try {
      return store.snapshots().reached(token);
    } catch (Refusal refusal) {
      assertThat(refusal.code()).isEqualTo(Refusal.Code.WRITE_LOST);
      return false;
    }
  }
}
