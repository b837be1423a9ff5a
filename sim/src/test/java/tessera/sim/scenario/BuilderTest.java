package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.cluster.env.RoundMessage.Progress;
import tessera.cluster.env.RoundMessage.Propose;
import tessera.cluster.env.RoundMessage.Voted;
import tessera.index.Json;
import tessera.index.Refusal.Code;
import tessera.index.listing.Partitioner;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.ConfigChange;
import tessera.store.config.VersionFloor;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome.Saved;

/** What a builder must do so that the primary's decision holds in its partition. */
class BuilderTest extends PartitionScenario {
  @Test
  void aBuilderThatLacksARoundDoesNotSellTheLastItemAgain() {
    start();
    save(put(A, 1));
    var rounds = drop(roundsTo(builder));
    save(sell(A));
    var second = write(sell(A));
    cluster.runFor(A_MOMENT);
    assertThat(second).as("the second sale").isNotDone();

    rounds.lift();
    assertThat(refusalOf(cluster.await(second))).isEqualTo(Code.PRECONDITION_FAILED);
  }

  @Test
  void aRoundThatTakesNoSeqIsNotSkipped() {
    start();
    var lost = drop(roundsTo(builder).and(delivering(round -> round.config() != null)));
    var change = new ConfigChange.SetLimits(null, null, null, null, Duration.ofHours(5));
    cluster.await(p.call(service -> service.reconfigure(change)));
    save(put(B, 1));
    cluster.runFor(A_MOMENT);
    assertThat(lost.caught()).isPositive();

    recover();
    assertThat(builder.store().config()).as("the partition's limits").isEqualTo(p.store().config());
  }

  @Test
  void aVoteCountsOnlyForItsAttempt() {
    start();
    var votes = hold(carrying(Voted.class));
    var reports = drop(sentBy(builder).and(carrying(Progress.class)));
    var outcome = write(put(A, 1));
    cluster.runFor(ofMillis(400));
    assertThat(votes.caught()).isPositive();

    drop(carrying(Propose.class));
    reports.lift();
    awaitSent("the primary tries again", carrying(Propose.class));
    votes.lift();
    cluster.runFor(A_MOMENT);
    assertThat(outcome).as("a write whose attempt no builder has").isNotDone();
    recover();
    assertThat(stock(A)).contains(1L);
  }

  @Test
  void halfOfABatchThatWasGivenUpIsNotPublished() {
    start();
    drop(around(cluster.partition(1).machines().toArray(Machine[]::new)));
    LogPosition before = builder.store().log().last().position();
    var _ = write(put(A, 1), put(B, 1));
    cluster.runFor(ofSeconds(1));

    assertThat(hasLoggedAfter(builder, before, Edit.Prepare.class)).isTrue();
    assertThat(hasLoggedAfter(builder, before, Edit.Publish.class))
        .as("whether the round has ended")
        .isTrue();
    assertThat(stock(A)).as("half of the batch").isEmpty();
  }

  @Test
  void aBuilderVotesOnlyForWhatItsSuccessorWillHave() {
    start();
    save(put(A, 5));
    drop(sentBy(builder).and(carrying(Append.class)));
    var outcome = write(sell(A));
    cluster.runFor(A_MOMENT);
    assertThat(outcome).as("a write that only the builder has").isNotDone();

    builder.cutPower();
    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
    recover();
    assertThat(stock(A)).contains(4L);
  }

  @Test
  void aLateProposalDoesNotEraseAnAcknowledgedWrite() {
    start();
    var votes = hold(carrying(Voted.class));
    var _ = write(put(B, 1));
    awaitSent("a round is open", carrying(Voted.class));
    var invalid = write(put(A2, 1), "{'put':{'id':'%s','stock':{}}}".formatted(B));
    var valid = write(put(A, 1));
    cluster.runFor(A_MOMENT);
    long shared = p.store().rounds().committed() + 2;
    drop(roundsTo(builder).and(delivering(round -> round.number() == shared)));
    List<Packet> proposals = watch(sentTo(builder).and(carrying(Propose.class)));
    votes.lift();
    assertThat(cluster.await(valid)).isInstanceOf(Saved.class);
    assertThat(refusalOf(cluster.await(invalid))).isEqualTo(Code.INVALID_REQUEST);
    assertThat(proposals).hasSize(2);

    cluster.network().from(p.name()).send(builder.name(), proposals.getFirst().envelope());
    cluster.runFor(A_MOMENT);
    recover();
    assertThat(stock(A)).contains(1L);
    assertThat(stock(A2)).isEmpty();
  }

  @Test
  void anUnpublishedWriteAndItsTokenOutliveItsPrimaryAndItsBuilder() {
    start();
    drop(carrying(Deliver.class));
    Token token = save(put(A, 1), put(B, 1));
    replaceBuilder();
    p.cutPower();
    cluster.awaitPrimaryOtherThan(p);
    assertThat(cluster.partition(0).leader().store().snapshots().reached(token)).isFalse();

    recover();
    assertThat(List.of(stock(A), stock(B))).containsOnly(Optional.of(1L));
    assertThat(cluster.machines())
        .as("the nodes that honour the token")
        .allMatch(each -> each.store().snapshots().reached(token));
  }

  @Test
  void aCopyCarriesWhatIsPrepared() {
    start();
    drop(carrying(Deliver.class));
    save(put(A, 1));
    cluster.runFor(limits().pinLease().plus(A_WHILE));
    Machine emptied = cluster.partition(0).standbys().getFirst();
    emptied.wipe();
    emptied.start();
    awaitSent("it is sent an image", sentTo(emptied).and(carrying(ImageReply.class)));

    recover();
    assertThat(cluster.holds(emptied, A)).isTrue();
  }

  @Test
  void aRoundThatIsOnlyLoggedIsNotPublished() {
    start();
    drop(sentBy(p).and(carrying(Append.class)));
    LogPosition before = p.store().log().last().position();
    var _ = write(put(A, 1), put(B, 1));
    cluster.runFor(A_MOMENT);
    assertThat(hasLoggedAfter(p, before, Edit.Decide.class)).isTrue();
    assertThat(stock(A)).as("an uncommitted write").isEmpty();

    p.cutPower();
    cluster.awaitPrimaryOtherThan(p);
    recover();
    assertThat(List.of(stock(A), stock(B))).containsOnly(Optional.empty());
  }

  @Test
  void aRoundWhoseCommitTimedOutIsPublishedByThePrimaryThatAdoptsIt() {
    start();
    drop(sentTo(p).and(carrying(Ack.class)));
    reserveRecordFor(p);
    LogPosition before = p.store().log().last().position();
    var outcome = write(put(A, 1), put(B, 1));
    assertThat(refusalOf(cluster.await(outcome))).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(hasLoggedAfter(s1, before, Edit.Decide.class)).isTrue();
    assertThat(stock(A)).as("an uncommitted write").isEmpty();

    p.cutPower();
    cluster.heal();
    cluster.awaitPrimaryOtherThan(p);
    recover();
    assertThat(List.of(stock(A), stock(B))).containsOnly(Optional.of(1L));
  }

  @Test
  void aPrimaryThatMayBeDeposedPassesOnNoRefusal() {
    start();
    save(put(A, 0));
    cluster.awaitHealthy();
    drop(sentBy(p).and(carrying(Append.class)));
    List<Packet> votes = watch(carrying(Voted.class));
    var outcome = write(sell(A));
    cluster.runFor(A_MOMENT);

    assertThat(votes).isNotEmpty();
    assertThat(outcome).as("a refusal that is not committed").isNotDone();
  }

  @Test
  void aMergeWaitsForTheRoundThatDeletesFromItsInputs() {
    start();
    builder.loop().stall(Lane.MERGE);
    OF_THE_FIRST.forEach(id -> save(put(id, 1)));
    cluster.runFor(A_MOMENT);
    drop(roundsTo(builder));
    save(OF_THE_FIRST.stream().map("{'delete':{'id':'%s'}}"::formatted).toArray(String[]::new));
    long merges = builder.store().stats().merges();
    builder.loop().unstall(Lane.MERGE);
    cluster.runFor(ofSeconds(1));

    recover();
    assertThat(builder.store().stats().merges()).isGreaterThan(merges);
    assertThat(OF_THE_FIRST).allMatch(id -> stock(id).isEmpty());
  }

  @Test
  void aRoundIsKeptUntilEveryPartitionHasCommittedIt() {
    start();
    drop(sentBy(builder).and(carrying(Append.class)));
    save(put(B, 1));
    cluster.runFor(A_MOMENT);
    save(put(B, 2));
    replaceBuilder();

    recover();
    assertThat(stock(B)).contains(2L);
  }

  @Test
  void aPartitionThatHasLostAPrepareStopsAndSaysSo() {
    start();
    agreeInThePrimarysPlace();

    cluster.leaveFaultModel();
    List<Machine> group = cluster.partition(0).machines();
    var oldDisks = group.stream().map(Machine::backup).toList().iterator();
    var rounds = drop(roundsTo(builder));
    Token token = save(put(A, 1), put(B, 1));
    group.forEach(each -> each.rollBack(oldDisks.next()));
    rounds.lift();
    group.forEach(Machine::start);
    cluster.runFor(A_WHILE);

    assertThat(cluster.partition(0).leader().store().snapshots().newestSeq())
        .as("the seq of the partition that lacks its half")
        .isLessThan(token.seq());
    assertThat(cluster.await(p.call(Service::cluster)).toString())
        .contains("lacks the writes of round");
    assertThat(refusalOf(cluster.await(write(put(B, 2))))).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aFullPartitionPublishesTheOthersRoundsAndTakesTheDeletesThatFreeIt() {
    start();
    cluster.partition(0).machines().forEach(each -> each.disk().fill(2 << 20));
    List<String> ids =
        IntStream.range(0, 10_000)
            .mapToObj(n -> "f" + n)
            .filter(id -> Partitioner.partitionOf(id, 2) == 0)
            .toList();
    int held = 0;
    for (int refusals = 0; refusals < 50; ) {
      var outcome =
          write(
              ids.subList(held, held + 20).stream()
                  .map(BuilderTest::largePut)
                  .toArray(String[]::new));
      refusals = cluster.await(outcome) instanceof Saved ? 0 : refusals + 1;
      held += refusals == 0 ? 20 : 0;
      cluster.runFor(A_MOMENT);
    }
    assertThat(refusalOf(cluster.await(write(put(A, 1), put(B, 1))))).isEqualTo(Code.UNAVAILABLE);
    assertThat(stock(B)).isEmpty();
    assertThat(cluster.await(cluster.addFields(p, "{\"size\":{\"type\":\"integer\"}}")).toString())
        .contains("free disk space");
    IntStream.range(0, 500).forEach(n -> save(put(B, n)));

    save(
        IntStream.range(0, held / 4)
            .mapToObj(n -> "{'delete':{'id':'%s'}}".formatted(ids.get(4 * n)))
            .toArray(String[]::new));
    cluster.runFor(A_WHILE);
    save(put(A, 1), put(B, 1));
    assertThat(stock(A)).contains(1L);
  }

  private static String largePut(String id) {
    byte[] picture = new byte[500];
    new Random(id.hashCode()).nextBytes(picture);
    return "{'put':{'id':'%s','picture':'%s'}}".formatted(id, HexFormat.of().formatHex(picture));
  }

  @Test
  void theFloorRisesEverywhereOnceThePrimarysClockAgreesWithABuilders() {
    start();
    var change =
        new ConfigChange.SetLimits(
            null, null, null, null, ofSeconds(60), null, VersionFloor.Unit.MS, null);
    cluster.await(p.call(service -> service.reconfigure(change)));
    long version = p.loop().wallMillis();
    save("{'delete':{'id':'%s'},'version':%d}".formatted(A, version));
    cluster
        .partition(0)
        .machines()
        .forEach(each -> each.loop().jumpWallClock(Duration.ofDays(3650)));
    cluster.runFor(A_WHILE);
    assertThat(floors()).as("the floors, under one wrong clock").containsOnly(0L);

    cluster.runFor(ofSeconds(60));
    assertThat(floors()).containsOnly(version + 1);
  }

  @Test
  void anOddDeleteThatIsAloneInItsPartitionRaisesNoFloor() {
    start();
    long millis = p.loop().wallMillis();
    save(
        "{'delete':{'id':'%s'},'version':%d}".formatted(A, millis - Duration.ofDays(3).toMillis()),
        "{'put':{'id':'%s'},'version':%d}".formatted(B, millis / 1_000));

    var wrongUnit = ConfigChange.SetLimits.ofFloor(null, VersionFloor.Unit.MS);
    cluster.await(p.call(service -> service.reconfigure(wrongUnit)));
    cluster.runFor(A_WHILE);

    assertThat(floors()).containsOnly(0L);
  }

  private Stream<Long> floors() {
    return cluster.machines().stream()
        .map(each -> each.store().config().orElseThrow().limits().floor().value());
  }

  @Test
  void aSchemaComesOnceEveryPartitionIsIndexedForThatVerySchema() {
    start();
    save(
        "{'put':{'id':'%s','weight':3,'size':4}}".formatted(A),
        "{'put':{'id':'%s','weight':3,'size':4}}".formatted(B));
    Machine other = cluster.partition(1).leader();
    other.loop().stall(Lane.MERGE);
    cluster.await(cluster.addFields(p, "{\"weight\":{\"type\":\"integer\"}}"));
    cluster.runFor(ofSeconds(1));

    // One is ready for the first schema and never hears of the second, for which the other gets
    // ready.
    builder.loop().stall(Lane.MERGE);
    drop(roundsTo(builder));
    cluster.await(cluster.addFields(p, "{\"size\":{\"type\":\"integer\"}}"));
    other.loop().unstall(Lane.MERGE);
    cluster.runFor(ofSeconds(1));
    assertThat(p.store().config().orElseThrow().schemaSince())
        .as("the schema's first seq")
        .isZero();

    replaceBuilder();
    p.cutPower();
    recover();
    long since = p.store().config().orElseThrow().schemaSince();
    for (String id : List.of(A, B)) {
      try (Snapshot first = groupOf(id).leader().store().snapshots().at(since)) {
        assertThat(
                new Reader()
                    .search(
                        first.index(),
                        Json.read("{\"filter\":{\"weight\":3,\"size\":4}}".getBytes(UTF_8)))
                    .toString())
            .contains('"' + id + '"');
      }
    }
  }
}
