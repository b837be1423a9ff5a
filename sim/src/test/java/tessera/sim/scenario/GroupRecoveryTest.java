package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.cluster.env.TakeoverMessage;
import tessera.cluster.env.TakeoverMessage.AskAgreement;
import tessera.cluster.group.Roster;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tessera.store.log.SeqJump;
import tessera.store.manifest.EpochHistory;
import tessera.store.read.Snapshot;

/** A group of a partitioned cluster goes on by force only from a log that the others agree with. */
class GroupRecoveryTest extends PartitionScenario {
  @Test
  void everyGroupGoesOnAfterABlackoutFromWhichNoLeaderReturns() {
    start();
    Token saved = save(put(A, 1), put(B, 1));
    cluster.machines().forEach(Machine::kill);
    cluster.groups().forEach(group -> group.standbys().forEach(Machine::start));
    cluster.runFor(ofSeconds(20));
    assertThatThrownBy(() -> recoverWithout(best(groupOf(A))))
        .hasMessageContaining("recover that first");

    cluster.groups().forEach(group -> recoverWithout(best(group)));

    assertGoesOn();
    assertThat(refusalOf(builder, after(saved))).isEmpty();
  }

  @Test
  void aStaleNodeDoesNotSpeakForItsPartition() {
    start();
    Machine[] row =
        cluster.groups().stream().map(group -> group.standbys().getFirst()).toArray(Machine[]::new);
    Machine[] away =
        cluster.machines().stream()
            .filter(each -> !List.of(row).contains(each))
            .toArray(Machine[]::new);
    var fromCoordinator = cutFromCoordinator(away);
    var cut = drop(around(row));
    save(put(A, 1), put(B, 1));
    Stream.of(away).forEach(Machine::kill);
    Stream.of(row).forEach(Machine::restart);
    fromCoordinator.lift();
    cut.lift();
    leaveOnly(s1);

    assertThatThrownBy(() -> recoverWithout(s1))
        .hasMessageContainingAll("do not answer", builder.name(), "--new-cluster");
    assertGoesOn();
  }

  @Test
  void norDoBothStandbysForARoundThatOnlyTheirBuilderHas() {
    start();
    cluster.checkOnlySeqs();
    drop(logTo(s1));
    drop(roundsTo(groupOf(B).leader()));
    drop(logTo(groupOf(A).standbys().toArray(Machine[]::new)));
    save(put(B, 1));
    groupOf(A).machines().forEach(Machine::kill);
    groupOf(A).standbys().forEach(Machine::start);
    leaveOnly(s1);
    cluster.heal();

    assertThatThrownBy(() -> recoverWithout(s1))
        .hasMessageContainingAll("do not answer", builder.name());
  }

  @Test
  void aPromiseOutlivesARestart() {
    start();
    var late = holdARoundThatWillBeGivenUp();
    recoverUntilThePartitionsHavePromised();
    var reserved = reserveRecordFor(builder);
    groupOf(A).machines().forEach(Machine::cutPower);
    groupOf(A).machines().forEach(Machine::start);
    cluster.await(
        "the builder leads again",
        () -> groupOf(A).roster().primary().filter(builder::is).isPresent());
    cluster.runFor(A_MOMENT);

    assertIsNotPublished(inTheEpochOf(builder, late), builder);
    reserved.lift();
  }

  @Test
  void andPassesToABuilderThatWasNotAsked() {
    start();
    Machine unasked = groupOf(A).standbys().getFirst();
    drop(sentTo(unasked).and(carrying(AskAgreement.class)));
    var late = holdARoundThatWillBeGivenUp();
    recoverUntilThePartitionsHavePromised();
    reserveRecordFor(unasked);
    urge(unasked);
    cluster.await("it leads", () -> groupOf(A).roster().primary().filter(unasked::is).isPresent());
    cluster.runFor(A_MOMENT);

    assertIsNotPublished(inTheEpochOf(unasked, late), unasked);
  }

  @Test
  void aBuildersPromiseAloneWouldNotReachItsSuccessor() {
    start();
    drop(sentTo(groupOf(A).standbys().toArray(Machine[]::new)).and(carrying(AskAgreement.class)));
    holdARoundThatWillBeGivenUp();

    assertThatThrownBy(() -> recoverWithout(s1)).hasMessageContaining("do not answer");
  }

  @Test
  void norWouldPromisesThatComeAfterATakeover() {
    start();
    Machine unasked = groupOf(A).standbys().getFirst();
    drop(sentTo(unasked).and(carrying(AskAgreement.class)));
    holdARoundThatWillBeGivenUp();
    var questions = hold(carrying(AskAgreement.class));
    CompletableFuture<String> recovery = s1.call(Service::forceRecovery);
    awaitSent("the question", carrying(AskAgreement.class));
    urge(unasked);
    cluster.await("it leads", () -> groupOf(A).roster().primary().filter(unasked::is).isPresent());
    questions.lift();

    assertThatThrownBy(() -> cluster.await(recovery)).hasMessageContaining("takeover has begun");
  }

  @Test
  void aBuilderThatReturnsOnAnOldDiskDuringThePollHidesNoRound() {
    start();
    var late = holdARoundThatWillBeGivenUp();
    var image = builder.backup();
    reserveRecordFor(s1);
    drop(sentBy(s1).and(carrying(Deliver.class)));
    var unasked = drop(sentTo(builder).and(GroupRecoveryTest::asksForAPromise));
    CompletableFuture<String> recovery = s1.call(Service::forceRecovery);
    awaitSent("the forced epoch's question", GroupRecoveryTest::asksForAPromise);
    cluster.runFor(A_MOMENT);
    cluster.network().from(s2.name()).send(builder.name(), late);
    cluster.await("the round is committed", () -> stock(A).orElseThrow() == 5);

    restartOn(List.of(builder), List.of(image));
    unasked.lift();

    cluster.await("the recovery ends", recovery::isDone);
    assertThat(recovery).as("a recovery without a committed round").isCompletedExceptionally();
    recover();
    assertThat(List.of(stock(A), stock(B))).allSatisfy(stock -> assertThat(stock).contains(5L));
  }

  @Test
  void aBuilderThatHasForgottenItsPromiseTakesNoLateRound() {
    start();
    List<Packet> deliveries = watch(sentBy(p).and(roundsTo(builder)));
    holdARoundThatWillBeGivenUp();
    var images = groupOf(A).machines().stream().map(Machine::backup).toList();
    recoverUntilThePartitionsHavePromised();
    reserveRecordFor(builder);

    goBackTo(groupOf(A), images);

    assertThat(groupOf(A).roster().primary().filter(builder::is)).isPresent();
    assertIsNotPublished(deliveries.getLast().envelope(), builder);
  }

  @Test
  void aBuilderThatHasAskedThePrimaryIsLeftTimeToGiveItsStandbyACopy() {
    start(Layout.of(2).withPartitions(2));
    writeFor(ofSeconds(2));
    cluster.runFor(A_WHILE);
    Machine emptied = groupOf(A).standbys().getFirst();
    groupOf(A).machines().forEach(Machine::kill);
    emptied.wipe();
    groupOf(A).machines().forEach(each -> each.setJobTime(Duration.ofMillis(100)));
    var claims = watch(sentBy(emptied).and(carrying(TakeoverMessage.Fence.class)));

    groupOf(A).machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);

    assertThat(claims).as("the empty node's claims").isEmpty();
    recover();
  }

  @Test
  void aPartitionPromisesNothingToAnother() {
    start();
    Machine other = groupOf(B).leader();
    Epoch forced = SeqJump.forcedAfter(other.store().identity().promised());
    var stray =
        new AskAgreement(1, other.store().rounds().reader().committed().end(), forced, null);
    cluster
        .network()
        .from(other.name())
        .send(
            builder.name(),
            new Envelope(
                other.store().identity().clusterId(), other.self().orElseThrow(), forced, stray));
    cluster.runFor(A_MOMENT);

    save(put(A, 1));
    assertThat(stock(A)).as("the stock, after a stray question").contains(1L);
  }

  @Test
  void aPrimaryWithoutALeaseDeliversNothing() {
    start();
    var undelivered = drop(roundsTo(builder));
    save(put(A, 1));
    cutFromCoordinator(p);
    drop(around(s1, s2));
    cutFromCoordinator(s1, s2);
    cluster.runFor(ofSeconds(35));
    undelivered.lift();
    cluster.runFor(ofSeconds(2));

    assertThat(stock(A)).as("a round without a lease").isEmpty();
  }

  @Test
  void aPartitionIndexesAgainWhatOnlyItsLostNodesHadIndexed() {
    start();
    save(put(A, 1), put(B, 1));
    Machine left = groupOf(A).standbys().getFirst();
    drop(
        roundsTo(builder)
            .and(delivering(round -> round.config() != null && round.config().schemaSince() > 0)));
    long before = p.store().rounds().committed();
    drop(logTo(left).and(_ -> left.store().rounds().reader().logged().end().round() > before));
    cutFromCoordinator(builder);
    builder.setJobTime(Duration.ofMillis(20));
    cluster.await(
        cluster.reindex(p, "{\"fields\":{\"title\":{\"type\":\"text\",\"language\":\"de\"}}}"));

    cluster.await("the switch", () -> p.store().config().orElseThrow().schemaSince() > 0);
    leaveOnly(left);
    cluster.heal();

    left.loop().stall(Lane.MERGE);
    recoverWithout(left);
    awaitSent("the switch", roundsTo(left));
    cluster.runFor(A_MOMENT);

    assertGoesOn();
    assertThat(left.store().config()).isEqualTo(p.store().config());
  }

  @Test
  void aDeposedBuilderTakesBackARoundThatItShowedAndThatWasGivenUp() {
    start();
    cluster.machines().forEach(each -> each.loop().stall(Lane.MERGE));
    Duration aLongTime = Duration.ofMinutes(10);
    cluster.await(
        p.call(
            node ->
                node.reconfigure(
                    new ConfigChange.SetLimits(null, aLongTime, aLongTime, null, null))));
    var late = holdARoundThatWillBeGivenUp();
    cutFromCoordinator(builder);
    drop(around(builder).and(carrying(Deliver.class).negate()));
    cluster.network().from(s1.name()).send(builder.name(), late);
    cluster.await(
        "it shows the round",
        () -> builder.store().snapshots().readableSeq() > builder.store().snapshots().newestSeq());
    cluster.runFor(A_WHILE);

    recoverWithout(s1);

    cluster.heal();
    cluster.awaitHealthy();
    save(delete(A));
    cluster.awaitHealthy();
    assertThat(cluster.holds(builder, A2)).as("a listing that only that round deleted").isTrue();
  }

  @Test
  void aPartitionGoesOnFromAWriteThatItHadOnlyPrepared() {
    start();
    drop(roundsTo(builder));
    save(put(A, 1), put(B, 1));
    Machine left = groupOf(A).standbys().getFirst();
    leaveOnly(left);
    cluster.heal();

    recoverWithout(left);

    assertGoesOn();
  }

  @Test
  void butNotWithoutThatWrite() {
    start();
    drop(roundsTo(builder));
    assertRefusedIfItMissesAWrite(groupOf(A).standbys().getFirst());
  }

  @Test
  void norWithoutARoundThatWasPublished() {
    start();
    Machine left = groupOf(A).standbys().getFirst();
    drop(logTo(left));
    save(put(A, 1));
    cluster.runFor(A_MOMENT);
    save(put(B, 1));
    leaveOnly(left);

    assertThatThrownBy(() -> recoverWithout(left)).hasMessageContaining("lacks writes");
  }

  @Test
  void norThePrimaryWithoutARoundThatAPartitionHas() {
    start();
    assertRefusedIfItMissesAWrite(s1);
  }

  @Test
  void aWriteThatTheOldBuilderSavesMeanwhileEndsTheRecovery() {
    start(Layout.of(5).withPartitions(2));
    List<Machine> standbys = groupOf(A).standbys();
    Machine left = standbys.getFirst();
    Machine[] cutOff = {groupOf(A).leader(), standbys.get(1), standbys.get(2)};
    Machine[] rest =
        groupOf(A).machines().stream()
            .filter(each -> !List.of(cutOff).contains(each))
            .toArray(Machine[]::new);
    cutFromCoordinator(cutOff);
    drop(around(cutOff).and(around(rest)));
    var fromThePrimary = drop(around(cutOff));
    cluster.runFor(ofSeconds(3));
    Set<String> names = Set.copyOf(Stream.of(cutOff).map(Machine::name).toList());
    CompletableFuture<String> recovery = left.call(service -> service.forceRecovery(names));
    cluster.await("a forced claim", () -> groupOf(A).roster().forcer().isPresent());
    fromThePrimary.lift();
    cluster.runFor(ofSeconds(1));
    save(put(A, 1), put(B, 1));

    cluster.await("the recovery ends", recovery::isDone);
    assertThat(recovery).isCompletedExceptionally();
    assertGoesOn();
  }

  @Test
  void aRoundThatNoPartitionHasIsGivenUpWholeAndItsSeqIsPassed() {
    start();
    save(put(A, 1), put(B, 1));
    cluster.runFor(ofSeconds(1));
    cluster.checkOnlySeqs();
    drop(logTo(s1));
    var late = hold(sentBy(p).and(carrying(Deliver.class)));
    Token lost = save(put(A, 5), put(B, 5));
    leaveOnly(s1);
    var forcedRound = hold(sentBy(s1).and(carrying(Deliver.class)));
    CompletableFuture<String> recovery = s1.call(Service::forceRecovery);
    awaitSent("the forced epoch's question", GroupRecoveryTest::asksForAPromise);
    cluster.runFor(A_MOMENT);
    late.lift();
    cluster.await(recovery);
    cluster.runFor(A_MOMENT);
    forcedRound.lift();

    assertThat(stock(A)).as("the stock, after a late round").contains(1L);
    try (Snapshot newest = s1.store().snapshots().newest()) {
      assertThat(newest.manifest().orElseThrow().seq())
          .as("the next seq, on the primary")
          .isGreaterThanOrEqualTo(1L << 40);
    }
    assertGoesOn();
    assertThat(save(put(A, 2)).seq()).as("the next seq").isGreaterThan(1L << 40);
    assertThat(refusalOf(builder, after(lost))).contains(Code.WRITE_LOST);
    assertThat(refusalOf(builder, at(lost))).isPresent();
    try (Snapshot newest = s1.store().snapshots().newest()) {
      assertThat(newest.manifest().orElseThrow().history().givenUp())
          .as("the seqs whose backups are to be kept")
          .singleElement()
          .extracting(EpochHistory.SeqRange::firstSeq)
          .isEqualTo(lost.seq());
    }
  }

  private static boolean asksForAPromise(Packet packet) {
    return packet.message() instanceof AskAgreement ask && ask.claimed().isAfter(Epoch.NONE);
  }

  /** Gives a message that delivers it. Only a standby that lacks it is left. */
  private Envelope holdARoundThatWillBeGivenUp() {
    save(
        Stream.concat(OF_THE_FIRST.stream(), Stream.of(B))
            .map(id -> put(id, 1))
            .toArray(String[]::new));
    cluster.runFor(ofSeconds(1));
    cluster.checkOnlySeqs();
    var behind = drop(logTo(s1));
    var undelivered = drop(sentBy(p).and(carrying(Deliver.class)));
    save(put(A, 5), delete(A2), put(B, 5));
    var late =
        new Envelope(
            p.store().identity().clusterId(),
            p.self().orElseThrow(),
            p.store().identity().promised(),
            new Deliver(p.store().rounds().untrimmed(), builder.store().identity().promised()));
    leaveOnly(s1);
    behind.lift();
    undelivered.lift();
    return late;
  }

  /** The forced primary's own rounds are kept back. */
  private void recoverUntilThePartitionsHavePromised() {
    drop(sentBy(s1).and(carrying(Deliver.class)));
    recoverWithout(s1);
  }

  /** A primary that was passed may yet hear of a new builder. */
  private static Envelope inTheEpochOf(Machine receiver, Envelope late) {
    var again =
        new Deliver(((Deliver) late.message()).rounds(), receiver.store().identity().promised());
    return new Envelope(late.clusterId(), late.from(), late.epoch(), again);
  }

  private void assertIsNotPublished(Envelope late, Machine receiver) {
    cluster.network().from(s2.name()).send(receiver.name(), late);
    cluster.runFor(ofSeconds(1));
    assertThat(stock(A)).as("the stock, after a late round").contains(1L);
  }

  private void assertRefusedIfItMissesAWrite(Machine left) {
    drop(logTo(left));
    save(put(A, 1), put(B, 1));
    leaveOnly(left);
    Roster before = cluster.groupOf(left).roster();

    assertThatThrownBy(() -> recoverWithout(left)).hasMessageContaining("lacks writes");
    assertThat(cluster.groupOf(left).roster()).isEqualTo(before);
    assertGoesOn();
  }

  /** It restarts, its leader stays down with its disk, and the other standby comes back empty. */
  private void leaveOnly(Machine standby) {
    SimulatedGroup group = cluster.groupOf(standby);
    List<Machine> standbys = group.standbys();
    group.machines().forEach(Machine::kill);
    standbys.stream().filter(other -> !other.equals(standby)).forEach(Machine::wipe);
    standbys.forEach(Machine::start);
    cluster.runFor(ofSeconds(20));
  }

  private static String delete(String id) {
    return "{'delete':{'id':'%s'}}".formatted(id);
  }

  private void assertGoesOn() {
    recover();
    Token sold = save(sell(A), sell(B));
    for (String id : List.of(A, B)) {
      cluster.read(groupOf(id).leader(), after(sold)).close();
    }
    assertThat(List.of(stock(A), stock(B))).allSatisfy(stock -> assertThat(stock).contains(0L));
  }
}
