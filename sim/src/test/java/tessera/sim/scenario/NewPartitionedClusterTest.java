package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.env.RoundMessage;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.config.Formats;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** All groups go on together under a new id, with each write that some named disk has. */
class NewPartitionedClusterTest extends PartitionScenario {
  private static final String WRITES_OF_A = "last-writes-of-partition-0";

  @Test
  void aClusterThatWorksIsLeftAlone() {
    start();

    assertThatThrownBy(() -> found(builder)).hasMessageContaining("not waiting");
  }

  @Test
  void soIsOneThatWorksThoughItsLeadersNameATrouble() {
    start();
    drop(sentBy(p).and(sentTo(builder)).or(sentBy(builder).and(sentTo(p))));
    for (int i = 0; i < 10; i++) {
      var _ = write(put(A, i), put(B, i));
      cluster.runFor(ofSeconds(1));
    }
    save(put(A, 1), put(B, 1));
    assertThat(cluster.await(s1.call(Service::cluster)).nodes())
        .anyMatch(node -> node.name().equals(p.name()) && node.trouble() != null);

    assertThatThrownBy(() -> found(s1)).hasMessageContaining("not waiting");
  }

  @Test
  void everyGroupGoesOnAfterTheRecordsAndOneOfItsDisksAreLost() {
    start();
    save(put(A, 2), put(B, 2));
    drop(roundsTo(builder));
    var sold = (Saved) cluster.await(writeUnder("key", sell(A), sell(B)));
    loseTheRecordsAndADiskOfEachGroup();

    goOnAsANewCluster(builder);

    recover();
    assertThat(((Saved) cluster.await(writeUnder("key", sell(A), sell(B)))).token().seq())
        .isEqualTo(sold.token().seq());
    assertStocks(1, 1);
    assertEveryNode(sold.token(), Optional.empty());
  }

  @Test
  void rowsThatWorkUnseenKeepTheirIdAndTheirWrites() {
    start(Layout.of(5).withPartitions(2));
    Token shared = save(put(A, 1), put(B, 1));
    cluster.awaitHealthy();
    List<Machine> here =
        cluster.groups().stream()
            .flatMap(
                group ->
                    group.machines().stream()
                        .filter(
                            each ->
                                !each.equals(group.leader())
                                    && !group.standbys().subList(1, 3).contains(each)))
            .toList();
    Machine[] away =
        cluster.machines().stream().filter(each -> !here.contains(each)).toArray(Machine[]::new);
    here.forEach(Machine::kill);
    cluster.runFor(A_WHILE);
    drop(around(away));
    cutFromCoordinator(away);
    cluster.coordinator().loseAll();
    here.forEach(Machine::start);
    cluster.runFor(A_WHILE);

    assertThatThrownBy(() -> recoverWithout(s1, away))
        .hasMessageContaining("the coordinators' record is lost");
    Set<String> names = Set.copyOf(here.stream().map(Machine::name).toList());
    cluster.await(s1.call(service -> service.foundCluster(names, Set.of())));

    Token theirs = ((Saved) cluster.await(cluster.put(p, A2))).token();
    cluster.runFor(ofSeconds(1));
    assertThat(save(sell(A), sell(B)).clusterId()).isNotEqualTo(theirs.clusterId());
    cluster.heal();
    cluster.runFor(A_WHILE);
    assertThat(away)
        .allMatch(
            each ->
                each.store().identity().clusterId() == theirs.clusterId()
                    && each.store().snapshots().reached(theirs)
                    && !each.isServing());
    assertThat(refusalOf(s1, after(shared))).isEmpty();
    assertThat(refusalOf(s1, after(theirs))).contains(Code.WRITE_LOST);
  }

  @Test
  void aPartitionThatHasLostWritesGoesOnOnlyOnceTheyAreGivenUp() {
    start();
    Token kept = save(put(A, 1), put(B, 1));
    List<Backup> images = imagesOf(groupOf(A));
    Token torn = ((Saved) cluster.await(writeUnder("key", put(A, 5), put(B, 5)))).token();
    goBackTo(groupOf(A), images);

    assertThatThrownBy(() -> found(p))
        .hasMessageContainingAll("after seq " + kept.seq(), "--give-up " + WRITES_OF_A);
    found(p, WRITES_OF_A);

    recover();
    assertStocks(1, 5);
    cluster.machines().forEach(Machine::cutPower);
    recover();
    assertEveryNode(kept, Optional.empty());
    assertEveryNode(torn, Optional.of(Code.WRITE_LOST));
    assertThat(refusalOf(cluster.await(writeUnder("key", put(A, 5), put(B, 5)))))
        .isEqualTo(Code.WRITE_LOST);
    assertEveryNode(save(sell(A), sell(B)), Optional.empty());
  }

  @Test
  void itIsIndexedForASchemaThatItHasMissed() {
    start();
    save(put(A, 1), put(B, 1));
    List<Backup> images = imagesOf(groupOf(A));
    changeTheSchema();
    goBackTo(groupOf(A), images);

    found(p, WRITES_OF_A);

    recover();
    assertStocks(1, 1);
    assertAllHaveTheNewSchema();
  }

  @Test
  void servedTimeDoesNotGoBackWithThePrimarysGroup() {
    start();
    List<Backup> images = imagesOf(cluster.primaryGroup());
    cluster.runFor(ofSeconds(90));
    save(put(A, 5), put(B, 5));
    long servedMillis = servedMillis();
    goBackTo(cluster.primaryGroup(), images);

    found(p, "last-keys");
    recover();
    save(put(A, 6));

    assertThat(servedMillis()).isGreaterThan(servedMillis);
  }

  private long servedMillis() {
    cluster.runFor(ofSeconds(1));
    try (Snapshot newest = p.store().snapshots().newest()) {
      return newest.manifest().orElseThrow().servedMillis();
    }
  }

  @Test
  void thePrimarysGroupTakesWhatItLacksFromThePartitions() {
    start();
    List<Backup> images = imagesOf(cluster.primaryGroup());
    changeTheSchema();
    var undelivered = drop(roundsTo(builder));
    Token saved = save(put(A, 5), put(B, 5));
    goBackTo(cluster.primaryGroup(), images);
    undelivered.lift();

    assertThatThrownBy(() -> found(p)).hasMessageEndingWith("--give-up last-keys");
    found(p, "last-keys");
    var inherited =
        new ReadConsistency(List.of(saved), OptionalLong.of(saved.seq()), false, A_MOMENT);
    cluster.await("it serves", p::isServing);
    assertThat(refusalOf(p, inherited))
        .as("a snapshot that it has skipped")
        .contains(Code.TOO_STALE);

    recover();
    assertStocks(5, 5);
    assertAllHaveTheNewSchema();
    assertEveryNode(saved, Optional.empty());
  }

  @Test
  void aKeyThatWasGivenUpIsNotCalledUnused() {
    start();
    List<Backup> images = imagesOf(cluster.primaryGroup());
    assertThat(cluster.await(writeUnder("key", put(A, 5), put(B, 5)))).isInstanceOf(Saved.class);
    long savedNanos = world.nanos();
    goBackTo(cluster.primaryGroup(), images);
    found(p, "last-keys");
    recover();

    assertThat(keysKeptMillis())
        .as("for how long keys have been kept")
        .isBetween(0L, (world.nanos() - savedNanos) / 1_000_000);
  }

  private Long keysKeptMillis() {
    return ((Refused) cluster.await(cluster.primary().call(service -> service.settle("key"))))
        .keysKeptMillis();
  }

  @Test
  void aNewClusterVouchesForTheKeysSinceItsFounding() {
    start();
    loseTheRecordsAndADiskOfEachGroup();
    long askedNanos = world.nanos();
    found(p);
    recover();
    cluster.runFor(A_WHILE);

    assertThat(keysKeptMillis())
        .isBetween(A_WHILE.toMillis(), (world.nanos() - askedNanos) / 1_000_000);
  }

  @Test
  void aLossAfterTheFoundingIsNotGivenUpUnasked() {
    start();
    save(put(A, 1), put(B, 1));
    List<Backup> images = imagesOf(groupOf(A));
    save(put(A, 5), put(B, 5));
    cluster.runFor(A_MOMENT);
    loseTheRecordsAndADiskOfEachGroup();
    cutFromCoordinator(groupOf(A).machines().toArray(Machine[]::new));
    assertThatThrownBy(() -> found(p)).hasMessageContaining("is founded");
    restartOn(groupOf(A).machines(), images);
    cluster.heal();
    var founded = cluster.coordinator().current(groupOf(A).id()).record().roster();
    groupOf(A).machines().stream()
        .filter(each -> !founded.lists(each.name()))
        .forEach(
            each -> {
              each.wipe();
              each.start();
            });
    cluster.runFor(A_WHILE);

    assertThat(cluster.machines()).as("the nodes that serve").noneMatch(Machine::isServing);
    found(p, WRITES_OF_A);
    recover();
    assertStocks(1, 5);
  }

  @Test
  void aSegmentThatIsMissingEverywhereCostsOnlyItsOwnListings() {
    start();
    Token saved = save(put(B, 1));
    LostSegment lost = loseASegment();

    assertThatThrownBy(() -> recoverWithout(builder))
        .hasMessageContainingAll("--give-up " + lost.name, "--new-cluster");
    cluster.await(builder.call(service -> service.forceRecovery(Set.of(lost.name))));
    cluster.runFor(A_WHILE);
    assertThat(cluster.machines()).as("the nodes that serve").noneMatch(Machine::isServing);
    found(p, WRITES_OF_A);

    assertGoesOnWith(lost.listingsLeft);
    assertEveryNode(saved, Optional.of(Code.WRITE_LOST));
  }

  @Test
  void soItDoesIfTheRecordsAreLostToo() {
    start();
    LostSegment lost = loseASegment();
    loseTheRecordsAndADiskOfEachGroup();

    assertThatThrownBy(() -> found(p)).hasMessageContaining("--give-up " + WRITES_OF_A);
    assertThatThrownBy(() -> found(p, WRITES_OF_A)).hasMessageContaining("is founded");
    cluster.await(groupOf(A).leader().call(service -> service.forceRecovery(Set.of(lost.name))));

    assertGoesOnWith(lost.listingsLeft);
  }

  /** No round precedes the damage, as none does in the first state of a restored cluster. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartitionThatKeepsNoRoundGoesOnAsAdvised(boolean foundsFirst) {
    Set<String> lost = damageTheFirst(Edit.OfRound.class);

    if (foundsFirst) {
      assertThatThrownBy(() -> found(p, WRITES_OF_A)).hasMessageContaining("is founded");
    }
    cluster.await(builder.call(service -> service.forceRecovery(lost)));
    if (!foundsFirst) {
      cluster.runFor(A_WHILE);
      found(p, WRITES_OF_A);
    }

    assertGoesOnWithoutA();
  }

  @Test
  void soDoesOneThatKeepsNothing() {
    Set<String> lost = damageTheFirst(Edit.Configure.class);
    assertThatThrownBy(() -> found(p, WRITES_OF_A)).hasMessageContaining("is founded");

    assertThatThrownBy(() -> cluster.await(builder.call(service -> service.forceRecovery(lost))))
        .hasMessageContaining("on empty directories");
    builder.wipe();
    builder.start();
    cluster.runFor(A_WHILE);
    found(p, WRITES_OF_A);

    assertGoesOnWithoutA();
  }

  /** Damages the only copy of that record of the first partition, and gives the piece's name. */
  private Set<String> damageTheFirst(Class<? extends Edit> kind) {
    start();
    save(put(A, 1), put(B, 1));
    cluster.awaitHealthy();
    cluster.checkOnlySeqs();
    byte[] record =
        recordsAfter(builder, LogPosition.START)
            .filter(each -> kind.isInstance(each.edit()))
            .findFirst()
            .orElseThrow()
            .bytes();
    groupOf(A).machines().forEach(Machine::kill);
    groupOf(A).standbys().forEach(Machine::wipe);
    damageInTheLog(builder, new String(record, ISO_8859_1));
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);
    return Set.of(builder.store().recovery().repairs().wanted().getFirst().name());
  }

  private void assertGoesOnWithoutA() {
    recover();
    assertThat(stock(A)).isEmpty();
    save(put(A, 2), sell(B));
    assertStocks(2, 0);
  }

  @Test
  void whatIsLeftGoesOnWhenWholeGroupsAreEmpty() {
    start();
    changeTheSchema();
    save(put(A, 1), put(B, 1));
    cluster.awaitHealthy();
    cluster.checkOnlySeqs();
    Stream.of(cluster.primaryGroup(), groupOf(A))
        .forEach(group -> group.machines().forEach(Machine::wipe));
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);

    found(builder, "last-keys", WRITES_OF_A);

    recover();
    save(put(A, 0), sell(B));
    assertStocks(0, 0);
    assertAllHaveTheNewSchema();
  }

  @Test
  void aPartitionOnOldDisksWaitsForANodeWithItsWrites() {
    start();
    List<Backup> images = imagesOf(groupOf(A));
    save(put(A, 5), put(B, 5));
    List<Backup> own = imagesOf(groupOf(A));
    goBackTo(groupOf(A), images);
    assertThat(groupOf(A).roster().primary()).as("a builder on old disks").isEmpty();

    giveOneBack(own, cluster.machine(groupOf(A).roster().candidate()));

    recover();
    assertStocks(5, 5);
  }

  @Test
  void soItDoesWhileNoPrimaryAnswers() {
    start();
    List<Backup> images = imagesOf(groupOf(A));
    save(put(A, 5), put(B, 5));
    List<Backup> own = imagesOf(groupOf(A));
    cluster.primaryGroup().machines().forEach(Machine::kill);
    goBackTo(groupOf(A), images);
    assertThat(groupOf(A).roster().primary()).as("a builder on old disks").isEmpty();

    giveOneBack(own, cluster.machine(groupOf(A).roster().candidate()));

    recover();
    assertStocks(5, 5);
  }

  @Test
  void aCandidateThatWaitsForOnePartitionAnswersAnother() {
    start();
    List<Backup> images = imagesOf(groupOf(A));
    save(put(A, 5), put(B, 5));
    List<Backup> own = imagesOf(groupOf(A));
    cluster.machines().forEach(Machine::kill);
    cluster.primaryGroup().machines().forEach(Machine::start);
    goBackTo(groupOf(A), images);
    assertThat(groupOf(A).roster().primary()).as("a builder on old disks").isEmpty();

    giveOneBack(own, cluster.machine(groupOf(A).roster().candidate()));

    cluster.await("a builder", () -> groupOf(A).roster().primary().isPresent());
    assertThat(roster().primary()).isEmpty();
    recover();
    assertStocks(5, 5);
  }

  @Test
  void aPartitionThatRestartsJustAsItIsAlignedGetsABuilder() {
    start();
    save(put(A, 1), put(B, 1));
    loseTheRecordsAndADiskOfEachGroup();
    var unheard =
        drop(
            sentBy(groupOf(A).machines().toArray(Machine[]::new))
                .and(
                    packet ->
                        packet.message() instanceof RoundMessage.Standing standing
                            && !standing.state().ancestorIds().isEmpty()));
    assertThatThrownBy(() -> found(p)).hasMessageContaining("is founded");
    assertThat(unheard.caught()).isPositive();

    groupOf(A).machines().forEach(Machine::kill);

    recover();
    assertStocks(1, 1);
  }

  @Test
  void aLogThatOldDisksHaveOutrankedIsNotErased() {
    start();
    List<Backup> images = imagesOf(groupOf(A));
    save(put(A, 5), put(B, 5));
    save(put(B, 5));
    List<Backup> own = imagesOf(groupOf(A));
    var unasked = agreeInThePrimarysPlace();
    goBackTo(groupOf(A), images);
    unasked.lift();
    Machine back = giveOneBack(own, groupOf(A).leader());
    cluster.runFor(A_WHILE);

    assertThatThrownBy(() -> found(p, WRITES_OF_A))
        .hasMessageContaining("writes that " + back.name() + " has");
    groupOf(A).machines().stream().filter(each -> !each.equals(back)).forEach(Machine::wipe);
    groupOf(A).machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);
    found(p);

    recover();
    assertStocks(5, 5);
  }

  @Test
  void aRowOfThePreviousReleaseTakesPart() {
    startOnThePreviousFormats(Layout.of(3).withPartitions(2));
    List.of(A, B).forEach(id -> groupOf(id).leader().install(Formats.Range.PREVIOUS_RELEASE));
    loseTheRecordsAndADiskOfEachGroup();

    found(p);
    cluster.awaitHealthy();

    assertThat(cluster.primary().store().config().orElseThrow().formats())
        .isEqualTo(Formats.PREVIOUS);
    save(put(A, 2), put(B, 2));
    assertStocks(2, 2);
  }

  @Test
  void aSuccessorFinishesTheAlignment() {
    start();
    Token saved = save(put(A, 1), put(B, 1));
    loseTheRecordsAndADiskOfEachGroup();
    drop(
        sentTo(groupOf(A).machines().toArray(Machine[]::new))
            .and(carrying(RoundMessage.Align.class)));
    assertThatThrownBy(() -> found(builder)).hasMessageContaining("is founded");

    cluster.machines().forEach(Machine::cutPower);
    recover();

    assertStocks(1, 1);
    assertEveryNode(saved, Optional.empty());
  }

  private record LostSegment(String name, long listingsLeft) {}

  private LostSegment loseASegment() {
    while (segmentFiles().isEmpty()) {
      writeFor(ofSeconds(1));
    }
    cluster.runFor(A_WHILE);
    saveBatch();
    cluster.awaitHealthy();
    StorageReport.Segment lost = segmentFiles().getFirst();
    long left = listings() - lost.listings();
    cluster.checkOnlySeqs();
    for (Machine machine : groupOf(A).machines()) {
      machine.kill();
      machine.disk().delete(lost.name());
      machine.start();
    }
    cluster.runFor(A_WHILE);
    return new LostSegment(lost.name(), left);
  }

  private List<StorageReport.Segment> segmentFiles() {
    return builder.store().storage().segments().stream()
        .filter(segment -> builder.disk().list().contains(segment.name()))
        .toList();
  }

  private long listings() {
    return Stream.of(A, B).mapToLong(id -> groupOf(id).leader().store().stats().listings()).sum();
  }

  private void assertGoesOnWith(long listings) {
    cluster.awaitHealthy();
    assertThat(listings()).as("the listings").isEqualTo(listings);
    Token later = save(put(A, 1), put(B, 1));
    cluster.machines().forEach(Machine::cutPower);
    recover();
    assertEveryNode(later, Optional.empty());
  }

  private void loseTheRecordsAndADiskOfEachGroup() {
    cluster.groups().forEach(group -> group.standbys().getFirst().wipe());
    cluster.machines().forEach(Machine::kill);
    cluster.coordinator().loseAll();
    cluster.heal();
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);
  }

  private Machine giveOneBack(List<Backup> disks, Machine otherThan) {
    List<Machine> group = groupOf(A).machines();
    int chosen = (group.indexOf(otherThan) + 1) % group.size();
    restartOn(List.of(group.get(chosen)), List.of(disks.get(chosen)));
    return group.get(chosen);
  }

  private void changeTheSchema() {
    cluster.await(cluster.addFields(p, "{\"colour\":{\"type\":\"keyword\"}}"));
    cluster.awaitHealthy();
  }

  private void assertAllHaveTheNewSchema() {
    assertThat(cluster.machines())
        .allMatch(each -> each.store().config().orElseThrow().schema().contains("colour"));
  }

  private void assertStocks(long ofA, long ofB) {
    assertThat(List.of(stock(A), stock(B)))
        .as("the stocks")
        .containsExactly(Optional.of(ofA), Optional.of(ofB));
  }

  private void assertEveryNode(Token token, Optional<Code> verdict) {
    cluster.runFor(A_MOMENT);
    assertThat(cluster.machines())
        .allSatisfy(
            each ->
                assertThat(refusalOf(each, after(token)))
                    .as("the verdict on %s", token)
                    .isEqualTo(verdict));
  }
}
