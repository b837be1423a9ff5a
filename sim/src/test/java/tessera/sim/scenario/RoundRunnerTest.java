package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.Message;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.env.RoundMessage.AskProgress;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.cluster.env.RoundMessage.Progress;
import tessera.cluster.env.RoundMessage.Propose;
import tessera.cluster.env.RoundMessage.Voted;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/**
 * What the primary of several partitions must do with keys, with order and with silent builders.
 */
class RoundRunnerTest extends PartitionScenario {
  private static final String B2 = idsOf(1).getLast();
  private static final Duration TO_BE_QUEUED = ofMillis(20);

  @Test
  void twoTriesThatAreQueuedTogetherApplyOnce() {
    start();
    save(put(A, 5), put(B, 5));
    var votes = holdARoundOpen();
    var first = queued(writeUnder("key", sell(A), sell(B)));
    var second = queued(writeUnder("key", sell(A), sell(B)));
    votes.lift();

    assertThat(cluster.await(second)).as("the second try's answer").isEqualTo(cluster.await(first));
    assertStock(4, 4);
  }

  @Test
  void aKeyIsNotSettledWhileItsRoundIsOpen() {
    start();
    var votes = hold(carrying(Voted.class));
    var outcome = writeUnder("key", put(A, 1), put(B, 1));
    awaitSent("its round is open", carrying(Voted.class));
    var settled = queued(p.call(service -> service.settle("key")));
    votes.lift();

    assertThat(cluster.await(settled)).as("the key's answer").isEqualTo(cluster.await(outcome));
    assertStock(1, 1);
  }

  @Test
  void aSaleThatAnotherPartitionRefusesLeavesTheItemToTheNext() {
    start();
    save(put(A, 1), put(B, 0));
    var votes = holdARoundOpen();
    var refused = queued(writeUnder("both", sell(A), sell(B)));
    var next = queued(writeUnder("one", sell(A)));
    votes.lift();

    assertThat(refusalOf(cluster.await(refused))).isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(cluster.await(next)).as("the sale of the last item").isInstanceOf(Saved.class);
    assertStock(0, 0);
  }

  @Test
  void aDeferredBatchDoesNotStartWhileItsClientIsBeingAsked() {
    start();
    save(put(A, 1), put(B, 0));
    var votes = holdARoundOpen();
    var refused = queued(write(sell(A), sell(B)));
    var standsStill = new AtomicBoolean();
    Caller client =
        (waiting, gone) -> {
          if (standsStill.get()) {
            world.after(
                ofMillis(50), () -> gone.accept(Code.UNAVAILABLE.because("it was not applied")));
          } else {
            waiting.run();
          }
        };
    byte[] body = (sell(A) + "\n" + put(B, 5)).replace('\'', '"').getBytes(UTF_8);
    var deferred = queued(s1.call(service -> service.write(body, null, client)));
    standsStill.set(true);
    // A round that is late defers the batches whose verdicts are in doubt.
    cluster.network().slow(carrying(Voted.class), ofMillis(80));

    votes.lift();

    assertThat(refusalOf(cluster.await(refused))).isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(refusalOf(cluster.await(deferred))).isEqualTo(Code.UNAVAILABLE);
    assertStock(1, 0);
  }

  @Test
  void aRestockDoesNotPassAnOlderSaleThatIsDeferred() {
    start();
    List<String> chain = IntStream.range(0, 20).mapToObj(i -> idsOf(i % 2).get(i / 2)).toList();
    save(chain.stream().map(id -> put(id, 1)).toArray(String[]::new));
    var votes = holdARoundOpen();
    // Each sale's verdict follows from the one before, which another partition judges.
    List<CompletableFuture<WriteOutcome>> sales = new ArrayList<>();
    for (int i = 1; i < chain.size(); i++) {
      sales.add(queued(write(sell(chain.get(i - 1)), sell(chain.get(i)))));
    }
    var restock = queued(write(put(chain.getLast(), 7)));
    var unrelated = queued(write(put(A2, 1)));
    votes.lift();

    for (int i = 0; i < sales.size(); i++) {
      assertThat(cluster.await(sales.get(i)) instanceof Saved)
          .as("whether sale %d is saved", i)
          .isEqualTo(i % 2 == 0);
    }
    assertThat(seqOf(unrelated)).as("the unrelated write's seq").isLessThan(seqOf(sales.getLast()));
    assertThat(seqOf(restock)).as("the restock's seq").isGreaterThan(seqOf(sales.getLast()));
  }

  @Test
  void aSilentBuilderHoldsUpOnlyItsOwnBatchesAndThoseThatMustFollowThem() {
    start();
    builder.pause();
    var older = queued(write(put(A, 1), put(B, 1)));
    var newer = queued(write(put(B, 2)));
    var unrelated = queued(write(put(B2, 1)));
    cluster.runFor(ofMillis(500));
    assertThat(unrelated).as("a write for the other partition").isDone();

    assertThat(seqOf(newer)).as("the newer write's seq").isGreaterThan(seqOf(older));
    assertStock(1, 2);
  }

  @Test
  void aBatchThatWasPassedIsDroppedIfItsClientHasLeft() {
    start();
    builder.pause();
    var hasLeft = new AtomicBoolean();
    var _ = putAUntil(hasLeft);
    cluster.runFor(ofMillis(400));
    hasLeft.set(true);
    save(put(B, 1));
    builder.resume();
    cluster.runFor(ofSeconds(1));

    assertThat(stock(A)).as("a write that was given up before a saved one").isEmpty();
  }

  @Test
  void batchesThatAreHeldForDifferentPartitionsKeepTheirOrder() {
    start();
    builder.pause();
    var hasLeft = new AtomicBoolean();
    var older = putAUntil(hasLeft);
    cluster.runFor(ofMillis(400));
    hasLeft.set(true);
    Machine other = cluster.partition(1).leader();
    other.pause();
    var newer = queued(write(put(B, 1)));
    cluster.runFor(ofMillis(400));
    // A round that takes no seq stays open until both builders are back.
    p.loop().stall(Lane.FLUSH);
    var _ = queued(writeUnder("invalid", "{'unknown':1}"));
    cluster.runFor(ofMillis(50));
    builder.resume();
    other.resume();
    cluster.runFor(ofMillis(400));
    p.loop().unstall(Lane.FLUSH);

    long olderSeq = cluster.await(older) instanceof Saved saved ? saved.token().seq() : 0;
    assertThat(olderSeq).as("the seq of a write that was given up").isLessThan(seqOf(newer));
  }

  @Test
  void writesStopOnceAPartitionTrailsByTheLagLimit() {
    start();
    cluster.partition(0).machines().forEach(Machine::kill);
    var held = write(put(A, 1));
    save(put(B, 1));
    assertThat(refusalOf(cluster.await(held))).isEqualTo(Code.UNAVAILABLE);
    cluster.runFor(limits().maxLag());

    assertThat(cluster.await(write(put(B, 2))))
        .as("a write past the window")
        .isNotInstanceOf(Saved.class);
    recover();
    assertThat(List.of(stock(A), stock(B))).containsExactly(Optional.empty(), Optional.of(1L));
    assertThat(cluster.primary().store().rounds().untrimmed()).hasSize(1);
  }

  @Test
  void aNewPrimaryEndsTheRoundThatItsPredecessorOpened() {
    start();
    var votes = holdARoundOpen();
    LogPosition prepared = builder.store().log().last().position();
    p.cutPower();
    votes.discard();
    cluster.awaitPrimaryOtherThan(p);
    cluster.runFor(ofSeconds(1));

    assertThat(hasLoggedAfter(builder, prepared, Edit.Publish.class))
        .as("whether the builder may merge again")
        .isTrue();
    assertThat(stock(A2)).isEmpty();
  }

  @Test
  void aBatchGoesOnToOneSuccessorAtMost() {
    start();
    drop(carrying(Voted.class));
    var outcome = queued(write(put(A, 1)));
    replaceBuilder();
    builder.start();
    cluster.await("it is a standby again", () -> cluster.partition(0).isHealthy());
    builder = cluster.partition(0).leader();
    builder.kill();
    List<Packet> proposals = watch(carrying(Propose.class).and(sentTo(builder).negate()));
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.partition(0).leader()).isNotEqualTo(builder);
    assertThat(proposals).as("proposals to the third builder").isEmpty();
    assertThat(cluster.await(outcome).toString()).contains("UNAVAILABLE", "two builders");
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Propose.class, Voted.class, Deliver.class, AskProgress.class, Progress.class})
  void aLostMessageCostsOnlyAMoment(Class<? extends Message> kind) {
    start();
    var lost = drop(carrying(kind));
    var first = queued(write(put(A, 1), put(B, 1)));
    var second = write(sell(A), sell(B));
    cluster.runFor(ofMillis(600));
    assertThat(lost.caught()).isPositive();
    lost.lift();
    cluster.runFor(ofMillis(400));

    assertThat(second).isDone();
    assertThat(seqOf(second)).isGreaterThan(seqOf(first));
    assertStock(0, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesAreBackWithinThreeSecondsOfAPowerCut(boolean ofThePrimary) {
    start();
    (ofThePrimary ? p : builder).cutPower();
    long cutNanos = world.nanos();
    Machine door = cluster.partition(1).standbys().getFirst();
    List<CompletableFuture<WriteOutcome>> tries = new ArrayList<>();
    while (tries.stream().noneMatch(each -> each.getNow(null) instanceof Saved)) {
      assertThat(Duration.ofNanos(world.nanos() - cutNanos)).isLessThan(ofSeconds(3));
      tries.add(cluster.put(door, A));
      cluster.runFor(ofMillis(100));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeBatchTravelsWhileTheRoundBeforeItIsOpen(boolean isLost) {
    start();
    var votes = holdARoundOpen();
    List<Packet> ahead = watch(carrying(RoundMessage.SendAhead.class));
    drop(carrying(RoundMessage.SendAhead.class).and(_ -> isLost));
    String padding = " ".repeat(10_000);
    var outcome = queued(write(put(A, 1) + padding, put(B, 1) + padding));
    assertThat(ahead).hasSize(2);
    List<Packet> withLines =
        watch(
            packet ->
                packet.message() instanceof Propose(var proposal)
                    && proposal.entries().getFirst().lines() != null);
    votes.lift();

    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
    assertThat(withLines).hasSize(isLost ? 2 : 0);
    assertStock(1, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallBatchesTravelTogetherWhileTheRoundBeforeThemCommits(boolean isLost) {
    start();
    var votes = holdARoundOpen();
    List<Packet> ahead = watch(carrying(RoundMessage.SendAhead.class));
    drop(carrying(RoundMessage.SendAhead.class).and(_ -> isLost));
    var first = queued(write(put(A, 1), put(B, 1)));
    var second = queued(write(put(A, 2), put(B, 3)));
    assertThat(ahead).isEmpty();
    var acks = hold(sentTo(p).and(carrying(LogMessage.Ack.class)));
    votes.lift();
    cluster.runFor(ofMillis(100));
    assertThat(ahead).hasSize(2);
    List<Packet> withLines =
        watch(
            packet ->
                packet.message() instanceof Propose(var proposal)
                    && proposal.entries().stream().anyMatch(entry -> entry.lines() != null));
    acks.lift();

    assertThat(seqOf(first)).isLessThan(seqOf(second));
    assertThat(withLines).hasSize(isLost ? 2 : 0);
    assertStock(2, 3);
  }

  /** Until the rule is lifted, later batches gather in the queue. */
  private SimulatedNetwork.Rule holdARoundOpen() {
    var votes = hold(carrying(Voted.class));
    var _ = write(put(A2, 9));
    awaitSent("a round is open", carrying(Voted.class));
    return votes;
  }

  private CompletableFuture<WriteOutcome> queued(CompletableFuture<WriteOutcome> outcome) {
    cluster.runFor(TO_BE_QUEUED);
    return outcome;
  }

  private long seqOf(CompletableFuture<WriteOutcome> outcome) {
    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
    return ((Saved) outcome.join()).token().seq();
  }

  private void assertStock(long ofA, long ofB) {
    recover();
    assertThat(List.of(stock(A), stock(B)))
        .as("the stock")
        .containsExactly(Optional.of(ofA), Optional.of(ofB));
  }

  private CompletableFuture<WriteOutcome> putAUntil(AtomicBoolean hasLeft) {
    Caller client =
        (waiting, gone) -> {
          if (hasLeft.get()) {
            gone.accept(Code.UNAVAILABLE.because("the client has left"));
          } else {
            waiting.run();
          }
        };
    byte[] body = put(A, 1).replace('\'', '"').getBytes(UTF_8);
    return queued(s1.call(service -> service.write(body, null, client)));
  }
}
