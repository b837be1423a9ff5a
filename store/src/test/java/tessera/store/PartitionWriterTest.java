package tessera.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.WRITE_LOST;
import static tessera.store.Rig.delete;
import static tessera.store.Rig.patch;
import static tessera.store.Rig.put;
import static tessera.store.ScriptedPrimary.IDS;
import static tessera.store.ScriptedPrimary.send;
import static tessera.store.ScriptedPrimary.writerOf;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.io.CorruptDataException;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.read.Snapshots;
import tessera.store.round.CommitPace;
import tessera.store.round.LinesAhead;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.round.Verdict;
import tessera.store.round.Vote;

class PartitionWriterTest {
  private static final String A = IDS.get(0);
  private static final String B = IDS.get(1);
  private static final String C = IDS.get(2);
  private static final String CHANGES = delete(A) + patch(B, 5) + put(C, 7);
  private static final Map<String, Long> BEFORE = Map.of(A, 1L, B, 1L);
  private static final Map<String, Long> AFTER = Map.of(B, 5L, C, 7L);

  private final ScriptedPrimary primary = new ScriptedPrimary();
  private Rig builder;
  private Rig replica;

  /** How a builder comes to be replaced. */
  enum Succession {
    RESTART,
    RESTART_FROM_A_CHECKPOINT,
    STANDBY,
    COPY
  }

  @BeforeEach
  void open(@TempDir Path directory) {
    builder = new Rig(directory.resolve("builder"), ScriptedPrimary.GROUP).lead();
    replica = new Rig(directory.resolve("replica"), ScriptedPrimary.GROUP);
    primary.save(builder, put(A, 1) + put(B, 1));
  }

  @AfterEach
  void close() {
    builder.close();
    replica.close();
  }

  @Test
  void aProposalsLinesOutrankThoseThatWereSentAhead() {
    Proposal proposal = primary.propose(CHANGES);
    long batchId = proposal.entries().getFirst().batchId();
    var stray = new LinesAhead(primary.epoch, batchId, 9, primary.entry(put(A, 9)).lines());
    writerOf(builder).parseAhead(List.of(stray));
    send(builder, proposal);
    send(builder, primary.decide(proposal));

    assertThat(builder.stock()).isEqualTo(AFTER);
    assertThat(builder.loop.heap().takenBytes()).isZero();
  }

  @Test
  void itVotesOnceItsPrepareIsCommittedAndShowsNothingBeforeThePublish() {
    builder.commits = false;
    Proposal proposal = primary.propose(CHANGES);
    List<Vote> votes = send(builder, proposal);
    assertThat(votes).isEmpty();
    assertThat(writerOf(builder).voteOn(proposal.attempt())).isEmpty();

    builder.commits = true;
    builder.commit();
    builder.loop.settle();
    assertThat(votes).singleElement().matches(Vote::prepared);
    assertThat(writerOf(builder).voteOn(proposal.attempt())).contains(votes.getFirst());
    assertThat(builder.stock()).isEqualTo(BEFORE);

    send(builder, primary.decide(proposal));
    assertThat(builder.stockAt(2)).isEqualTo(AFTER);
    assertThat(builder.stockAt(1)).isEqualTo(BEFORE);
    assertThat(builder.loop.heap().takenBytes()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aSuccessorPublishesWhatWasVotedFor(Succession succession) {
    Proposal proposal = primary.propose(CHANGES);
    send(builder, proposal);
    Rig next = succeed(succession);
    assertThat(next.stock()).isEqualTo(BEFORE);

    send(next, primary.decide(proposal));
    assertThat(next.stockAt(2)).isEqualTo(AFTER);
    next.restart();
    assertThat(next.lead().stock()).isEqualTo(AFTER);
    assertThat(next.damage).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aSuccessorDropsWhatTheRoundLeftOutAndFreesItsFiles(Succession succession) {
    send(builder, primary.propose(CHANGES));
    Rig next = succeed(succession);
    send(next, primary.decideWithout(3, null));

    assertThat(next.stockAt(4)).isEqualTo(BEFORE);
    next.rest();
    assertThat(next.files("prepared")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aSuccessorPublishesNoRoundTwice(Succession succession) {
    Proposal proposal = primary.propose(sell(A));
    send(builder, proposal);
    Round round = primary.decide(proposal);
    send(builder, round);
    Rig next = succeed(succession);

    assertThat(send(next, proposal)).isEmpty();
    send(next, round, primary.decideWithout(0, null));
    assertThat(next.stock()).isEqualTo(Map.of(A, 0L, B, 1L));
    assertThat(next.store.rounds().committed()).isEqualTo(3);
    assertThat(next.store.snapshots().newestToken()).contains(token(50, 2));
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTART", "STANDBY"})
  void aPublishThatWasOnlyLoggedIsAppliedOnce(Succession succession) {
    Proposal proposal = primary.propose(CHANGES);
    send(builder, proposal);
    builder.commits = false;
    Round round = primary.decide(proposal);
    send(builder, round);
    builder.writer.close();
    assertThat(builder.stock()).isEqualTo(BEFORE);

    builder.commits = true;
    Rig next = succeed(succession);
    send(next, round);
    assertThat(next.stockAt(2)).isEqualTo(AFTER);
  }

  @Test
  void aSuccessorDoesNotVoteForAPrepareWhoseVerdictsItLacks() {
    builder.commits = false;
    Proposal first = primary.propose(CHANGES);
    send(builder, first);
    Rig next = succeed(Succession.STANDBY);
    assertThat(send(next, first).getFirst().prepared()).isFalse();

    primary.save(next, put(C, 9));
    assertThat(next.stock()).isEqualTo(Map.of(A, 1L, B, 1L, C, 9L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateProposalDoesNotEndALaterAttempt(boolean meetsASuccessor) {
    Proposal late = primary.propose(put(C, 9));
    primary.epoch = primary.epoch.next();
    Proposal decided = primary.propose(CHANGES);
    send(builder, decided);
    Rig next = meetsASuccessor ? succeed(Succession.STANDBY) : builder;

    assertThat(send(next, late)).isEmpty();
    send(next, primary.decide(decided));
    assertThat(next.stock()).isEqualTo(AFTER);
  }

  @Test
  void itNeitherVotesNorPublishesPastARoundThatTookNoSeq() {
    Round missed = primary.decideWithout(0, null);
    assertThat(send(builder, primary.propose(CHANGES))).isEmpty();
    Round later = primary.decideWithout(1, null);
    send(builder, later);
    assertThat(writerOf(builder).report(CommitPace.PROMPT).loggedRound()).isEqualTo(1);

    send(builder, missed, later);
    assertThat(builder.stockAt(2)).isEqualTo(BEFORE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStopsAtARoundWhosePrepareItLacks(boolean hasAnEarlierAttempt) {
    if (hasAnEarlierAttempt) {
      send(builder, primary.propose(put(C, 9)));
    }
    send(builder, primary.decide(primary.propose(CHANGES)), primary.decideWithout(1, null));

    assertThat(builder.store.snapshots().newestSeq()).isEqualTo(1);
    assertThat(writerOf(builder).loss().orElseThrow()).contains("round 2");
  }

  @Test
  void seqsBelongToThePrimariesThatLoggedThem() {
    Snapshots snapshots = replica.store.snapshots();
    replica.store.identity().promise(new Epoch(90));
    succeed(Succession.STANDBY);
    assertThat(snapshots.reached(token(50, 1))).isTrue();
    assertThat(snapshots.reached(token(50, 2))).isFalse();

    send(replica, primary.decideWithout(1, null));
    primary.epoch = new Epoch(52);
    send(replica, primary.decideWithout(0, null));
    assertThat(snapshots.newestToken()).contains(token(50, 2));
    Rig.assertRefused(WRITE_LOST, () -> snapshots.reached(token(50, 3)));
    assertThat(snapshots.reached(token(52, 3))).isFalse();
    primary.save(replica, CHANGES);
    assertThat(snapshots.newestToken()).contains(token(52, 3));
  }

  @Test
  void aBatchThatIsSupposedRefusedIsJudgedButNotSeen() {
    Proposal.Entry first = primary.entry(sell(A));
    Proposal.Entry second = primary.entry(patch(C, 1) + "\n" + sell(A));
    Verdict refused =
        send(builder, primary.propose(false, List.of(first, second)))
            .getFirst()
            .verdicts()
            .getLast();
    assertThat(refused)
        .isInstanceOfSatisfying(Verdict.Refused.class, it -> assertThat(it.line()).isEqualTo(3));

    builder.loop.holdUp(Lane.PARSE);
    Proposal again =
        primary.propose(
            true, List.of(new Proposal.Entry(first.batchId(), first.lines(), true), second));
    assertThat(send(builder, again).getFirst().verdicts())
        .containsExactly(
            new Verdict.Accepted(List.of(), List.of(), false),
            new Verdict.Accepted(List.of(new Verdict.LineId(1, C)), List.of(), false));
    send(builder, primary.decide(again));
    assertThat(builder.stock()).isEqualTo(Map.of(A, 0L, B, 1L));
  }

  @Test
  void anInvalidLineIsNamedAndCostsOnlyItsBatch() {
    Proposal proposal = primary.propose(put(A, 2) + patch(B, 2).replace(":2}", ":{}}"), CHANGES);
    Vote vote = send(builder, proposal).getFirst();
    assertThat(vote.verdicts().getFirst())
        .isInstanceOfSatisfying(
            Verdict.Refused.class,
            it ->
                assertThat(List.<Object>of(it.code(), it.line(), it.isInvalid()))
                    .containsExactly(INVALID_REQUEST, 2, true));
    send(builder, primary.decide(proposal));
    assertThat(builder.stock()).isEqualTo(AFTER);
  }

  @Test
  void aBugIsBlamedOnlyOnABatchThatMeetsItAlone() {
    builder.loop.meetsBug = lane -> lane == Lane.FLUSH;
    assertThat(outcomes(primary.propose(put(A, 2), put(B, 2))))
        .containsExactly("invalid_request", "Deferred");

    AtomicBoolean isFirst = new AtomicBoolean(true);
    builder.loop.meetsBug = lane -> lane == Lane.FLUSH && isFirst.getAndSet(false);
    assertThat(outcomes(primary.propose(put(A, 2), put(B, 2))))
        .containsExactly("Accepted", "Deferred");
  }

  @Test
  void aRoundThatEndsWhileItsLinesAreBuiltLeavesNothingOfThem() {
    builder.loop.holdUp(Lane.FLUSH);
    List<Vote> votes = send(builder, primary.propose(put(C, 9)));
    send(builder, primary.decideWithout(0, null));
    builder.loop.letGo(Lane.FLUSH);
    builder.loop.pass(Duration.ofSeconds(3));

    assertThat(votes).isEmpty();
    assertThat(builder.loop.heap().takenBytes()).isZero();
    primary.save(builder, CHANGES);
    assertThat(builder.stock()).isEqualTo(AFTER);
  }

  @Test
  void mergesKeepUpThoughEachProposalComesWithTheRoundBefore() {
    Map<String, Long> expected = new HashMap<>(BEFORE);
    List<Round> undelivered = List.of();
    for (int n = 0; n < 200; n++) {
      String id = IDS.get(n * 7 % 40);
      writerOf(builder).deliver(undelivered);
      Proposal proposal = primary.propose(put(id, n));
      assertThat(outcomes(proposal)).containsExactly("Accepted");
      builder.logMerges();
      builder.loop.pass(Duration.ofMillis(20));
      assertThat(builder.stock()).isEqualTo(expected);
      assertThat(builder.store.stats().segments()).isLessThan(16);
      expected.put(id, (long) n);
      undelivered = List.of(primary.decide(proposal));
    }
    send(builder, undelivered.getFirst());
    replica.follow(builder);
    assertThat(replica.stock()).isEqualTo(expected);
  }

  @Test
  void aShortDiskTakesDeletesAndAFullOneStillPublishes() {
    primary.save(builder, IDS.stream().skip(3).limit(100).map(id -> put(id, 1)).collect(joining()));
    for (long free = 4 << 20; !builder.store.disk().isShort(); free -= free / 8) {
      builder.quota.leaveFree(free);
      builder.loop.pass(Duration.ofSeconds(1));
    }
    Proposal proposal = primary.propose(put(C, 1), delete(A));
    assertThat(outcomes(proposal)).containsExactly("unavailable", "Accepted");

    builder.quota.leaveFree(0);
    Config floor =
        ConfigChange.SetLimits.ofFloor(9L, null).applyTo(builder.store.config().orElseThrow(), 5);
    send(builder, primary.decide(proposal), primary.decideWithout(1, floor));
    assertThat(builder.stock()).hasSize(101).doesNotContainKeys(A, C);
    assertThat(builder.store.config()).contains(floor);
  }

  @Test
  void aDiskThatFillsUnseenRefusesAndPreparesNoListing() {
    builder.quota.leaveFree(100);
    assertThat(outcomes(primary.propose(put(C, 1)))).containsExactly("unavailable");
    send(builder, primary.decideWithout(1, null));
    assertThat(builder.stockAt(2)).isEqualTo(BEFORE);
  }

  @Test
  void damageToWhatIsPreparedIsFoundAndNotPublished() throws IOException {
    Proposal proposal = primary.propose(CHANGES);
    send(builder, proposal);
    Rig next = succeed(Succession.COPY);
    String name = next.files("prepared").getFirst();
    try (RandomAccessFile file = new RandomAccessFile(next.path.resolve(name).toFile(), "rw")) {
      file.write("xx".getBytes(ISO_8859_1));
    }
    send(next, primary.decide(proposal));

    assertThat(next.damage).extracting(CorruptDataException::source).containsOnly(name);
    assertThat(next.stock()).isEqualTo(BEFORE);
  }

  @Test
  void onceReadyForTheNextSchemaItStaysSo() {
    Config before = builder.store.config().orElseThrow();
    Config adding =
        new ConfigChange.AddFields("{\"weight\":{\"type\":\"integer\"}}").applyTo(before, 2);
    send(builder, primary.decideWithout(0, adding));
    assertThat(writerOf(builder).report(CommitPace.PROMPT).reindex().isDone()).isTrue();

    // A rewrite begins to drop the spare edition, and ends when that is wanted again.
    builder.loop.holdUp(Lane.MERGE);
    send(builder, primary.decideWithout(0, before));
    send(builder, primary.decideWithout(0, adding));
    assertThat(writerOf(builder).report(CommitPace.PROMPT).reindex().isDone()).isTrue();
    builder.loop.runHeld(Lane.MERGE);

    send(builder, primary.decideWithout(1, adding.underNextSchema(2)));
    try (Snapshot switched = builder.store.snapshots().at(2)) {
      assertThat(switched.index().schema().field("weight")).isPresent();
    }
  }

  private Rig succeed(Succession succession) {
    switch (succession) {
      case RESTART -> builder.restart();
      case RESTART_FROM_A_CHECKPOINT -> {
        LogPosition last = builder.store.log().last().position();
        builder.rest();
        builder.restart();
        assertThat(builder.store.log().retainedAfter()).isGreaterThanOrEqualTo(last);
      }
      case STANDBY -> replica.follow(builder);
      case COPY -> replica.copy(builder);
    }
    return (succession == Succession.STANDBY || succession == Succession.COPY ? replica : builder)
        .lead();
  }

  private List<String> outcomes(Proposal proposal) {
    return send(builder, proposal).getFirst().verdicts().stream()
        .map(
            each ->
                each instanceof Verdict.Refused refused
                    ? refused.code().wireName()
                    : each.getClass().getSimpleName())
        .toList();
  }

  private static String sell(String id) {
    return "{\"patch\":{\"id\":\"%s\"},\"add\":{\"stock\":-1},\"if\":{\"stock\":{\"gte\":1}}}\n"
        .formatted(id);
  }

  private static Token token(long epoch, long seq) {
    return new Token(Rig.CLUSTER, new Epoch(epoch), seq);
  }
}
