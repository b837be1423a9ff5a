package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cluster.api.ReadConsistency.NEWEST;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.LinkMessage;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.index.listing.Partitioner;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.store.config.Limits;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;

/** Any node reads all the partitions at one snapshot that meets the read's terms, or refuses. */
class GathererTest extends Scenario {
  private static final int PARTITIONS = 3;
  private static final int TEXTS = 60;
  private static final Limits LIMITS = new Limits(ofSeconds(3), ofSeconds(4), ofMinutes(60), 0, 1);
  private static final Duration THREE_LEASES = LIMITS.pinLease().multipliedBy(3);
  private static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, ofMillis(250));
  private static final String FOUND = "found";
  private static final String ABSENT = "absent";

  /** A standby of partition 0. */
  private Machine gatherer;

  @Test
  void everyNodeSeesAWriteToAnyPartitionByItsTokenOrAsFresh() {
    start();
    for (Machine node : cluster.machines()) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        String id = idIn(partition, node + "-token");
        assertThat(get(node, id, after(cluster.save(id).token()))).isEqualTo(FOUND);
        id = idIn(partition, node + "-fresh");
        cluster.save(id);
        assertThat(get(node, id, FRESH)).isEqualTo(FOUND);
      }
    }
  }

  @Test
  void aPartitionThatTrailsHoldsBackEveryRead() {
    start();
    Token token = saveWithout(cluster.partition(2));
    assertThat(cluster.holds(gatherer, idIn(0, W))).isTrue();
    assertThat(get(gatherer, idIn(0, W), NEWEST)).as("a get of its own listing").isEqualTo(ABSENT);
    assertThat(refusalOf(gatherer, after(token))).as("a read by token").contains(Code.TOO_STALE);
    assertOnlyStale(gatherer);
    recover();
    assertThat(get(gatherer, idIn(0, W), NEWEST)).isEqualTo(FOUND);
  }

  @Test
  void aBuilderThatLacksARoundVouchesForNoRead() {
    start();
    saveWithout(cluster.partition(2));
    assertOnlyStale(cluster.partition(2).standbys().getFirst());
  }

  @Test
  void refusalsAndTroublesNameAPartitionThatIsDown() {
    start();
    cluster.partition(1).machines().forEach(Machine::kill);
    cluster.save(idIn(0, W));
    cluster.runFor(LIMITS.maxLag().multipliedBy(2));
    String named = "no node of partition 1 answers";
    assertThatThrownBy(() -> cluster.read(gatherer, NEWEST)).hasMessageEndingWith(named);
    assertThat(gatherer.service().unready()).contains("refuses reads, since " + named);
    recover();
    assertThat(get(gatherer, idIn(0, W), NEWEST)).isEqualTo(FOUND);
    assertThat(gatherer.service().unready().orElse("")).doesNotContain(named);
  }

  @Test
  void aSilentPrimaryDisturbsNoPartitionsGroup() {
    start();
    var before = cluster.partition(1).roster();
    cluster.primaryGroup().machines().forEach(Machine::pause);
    cluster.runFor(A_WHILE);
    assertThat(refusalOf(gatherer, NEWEST)).contains(Code.LAGGING);
    assertThat(cluster.partition(1).roster()).isEqualTo(before);
  }

  @Test
  void readsDoNotGoBackToANodeThatTrails() {
    start();
    Machine trailing = cluster.partition(1).standbys().getFirst();
    hold(logTo(trailing));
    String id = idIn(1, W);
    assertThat(get(gatherer, id, patiently(cluster.save(id).token()))).isEqualTo(FOUND);
    drop(sentBy(gatherer).and(sentTo(all(cluster.partition(1)))).and(sentTo(trailing).negate()));
    cluster.runFor(ofMillis(1500));
    assertThat(get(gatherer, id, NEWEST)).as("a listing once shown").isEqualTo("lagging");
  }

  /** As the searches of one request do, when two threads hear refusals at once. */
  @Test
  void wavesThatFailTogetherCanWithdrawEachOther() throws InterruptedException {
    start();
    List<CompletableFuture<byte[]>> replies =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    partitionsOf(gatherer).answerWith(ask -> replies.get(ask.body()[0]));
    var waves = List.of(askOwnPartition(0), askOwnPartition(1));
    var bothHaveFailed = new Phaser(2);
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      var other = waves.get(1 - i);
      var _ =
          waves
              .get(i)
              .whenComplete(
                  (_, _) -> {
                    bothHaveFailed.arriveAndAwaitAdvance();
                    other.cancel(false);
                  });
    }
    for (var reply : replies) {
      Runnable refuse = () -> reply.completeExceptionally(Code.TOO_LARGE.because("it is"));
      threads.add(Thread.ofPlatform().daemon().start(refuse));
    }
    for (Thread thread : threads) {
      assertThat(thread.join(ofSeconds(30))).as("its thread goes on").isTrue();
    }
    assertThat(waves).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aNodeThatLacksTheSnapshotLeavesItToAnother() {
    start();
    try (Snapshot old = cluster.read(gatherer, NEWEST)) {
      cluster.save(idIn(1, W));
      Machine copied = cluster.partition(1).standbys().getFirst();
      copied.wipe();
      recover();
      for (Machine node : cluster.machines()) {
        assertThat(get(node, idIn(1, W), at(old.token())))
            .as("a later listing in an old snapshot")
            .isIn(node.equals(copied) ? List.of(ABSENT, "too_stale") : List.of(ABSENT));
      }
    }
  }

  @Test
  void everyNodeOfAPartitionIsAskedUntilOneHasTheSnapshot() {
    int rows = 7;
    start(Layout.of(rows).withPartitions(PARTITIONS).with(LIMITS));
    cluster.runFor(ofSeconds(3));
    var lacking = new AtomicInteger(rows - 1);
    List<Machine> asked =
        answerInPartitionOne(
            _ ->
                lacking.getAndDecrement() > 0
                    ? failedFuture(Code.TOO_STALE.because("it has just been copied"))
                    : completedFuture(new byte[0]));
    askAll(cluster.partition(0).standbys().getFirst(), Ask.Kind.HEAVY_SEARCH);
    assertThat(asked).hasSize(rows).doesNotHaveDuplicates();
  }

  @Test
  void aPinOnOneNodeKeepsItsSnapshotInEveryPartitionAndNoLonger() {
    start();
    for (Machine holder : List.of(gatherer, s1)) {
      Token pinned;
      try (Snapshot snapshot = cluster.read(holder, NEWEST)) {
        pinned = snapshot.token();
        writeFor(THREE_LEASES);
        assertKeptEverywhere(pinned);
        assertThat(get(s2, "first", at(pinned))).isEqualTo(FOUND);
      }
      writeFor(THREE_LEASES);
      assertThat(cluster.machines())
          .allSatisfy(
              node -> assertThat(refusalOf(node, at(pinned))).contains(Code.SNAPSHOT_EXPIRED));
    }
  }

  @Test
  void aSilentPartitionKeepsItsSnapshotInTheOthersUnderANewPrimary() {
    start();
    Token common = gatherer.store().snapshots().newestToken().orElseThrow();
    drop(around(all(cluster.partition(2))));
    cluster.save(idIn(0, W));
    takeOver(s1);
    cluster.runFor(THREE_LEASES);
    assertKeptEverywhere(common);
  }

  @Test
  void aLowerLagLimitIsInForceOnlyOnceItBindsAGathererThatIsCutOff() {
    start();
    cluster.await(cluster.setLimits(p, LIMITS.withMaxLag(ofSeconds(20))));
    cluster.runFor(ofSeconds(1));
    drop(around(all(cluster.partition(0))).and(packet -> packet.errand() == null));
    var _ = cluster.setLimits(p, LIMITS);
    for (int second = 0; second < 40; second++) {
      cluster.runFor(ofSeconds(1));
      boolean isInForce = p.store().config().orElseThrow().limits().equals(LIMITS);
      assertThat(isInForce && gatherer.isServing()).as("serving under the old limit").isFalse();
    }
    cluster.heal();
    cluster.await(
        "it is in force", () -> gatherer.store().config().orElseThrow().limits().equals(LIMITS));
  }

  @Test
  void aFreshReadOfTheConfigurationHasLimitsThatTookNoSeq() {
    start();
    var lag = hold(logTo(gatherer));
    Limits longer = LIMITS.withMaxLag(ofSeconds(20));
    cluster.await(cluster.setLimits(p, longer));
    assertThat(refusalOf(gatherer, FRESH.withChanges())).as("old limits").contains(Code.TOO_STALE);
    lag.lift();
    try (Snapshot snapshot = cluster.read(gatherer, FRESH.withChanges())) {
      assertThat(snapshot.config().limits()).isEqualTo(longer);
    }
  }

  @Test
  void noReadFailsOrWaitsLongWhenANodeIsKilledPausedOrCutOff() {
    start();
    for (int fault = 0; fault < 3; fault++) {
      Machine victim = cluster.partition(1).standbys().getFirst();
      switch (fault) {
        case 0 -> victim.kill();
        case 1 -> victim.pause();
        default -> drop(around(victim));
      }
      for (int step = 0; step < 20; step++) {
        for (Machine node : cluster.machines()) {
          long startNanos = world.nanos();
          if (!node.equals(victim)) {
            assertThat(get(node, idIn(1, W), NEWEST))
                .as("a read past a failed node")
                .isEqualTo(ABSENT);
          }
          assertThat(Duration.ofNanos(world.nanos() - startNanos))
              .as("its wait")
              .isLessThan(ofMillis(100));
        }
        cluster.save("during-" + fault + "-" + step);
        cluster.runFor(ofMillis(100));
      }
      recover();
    }
  }

  @Test
  void rowsAreSteadyAndEvenlyLoaded() {
    start();
    List<Machine> asked = answerInPartitionOne(_ -> completedFuture(new byte[0]));
    for (int i = 0; i < 10; i++) {
      cluster.machines().forEach(node -> askAll(node, Ask.Kind.HEAVY_SEARCH));
    }
    assertThat(cluster.partition(1).machines())
        .allSatisfy(node -> assertThat(asked).filteredOn(node::equals).hasSizeBetween(40, 44));
  }

  @Test
  void asksLeaveABusyNodeAndComeBack() {
    start();
    List<Machine> asked = answerInPartitionOne(_ -> completedFuture(new byte[0]));
    askAll(gatherer, Ask.Kind.HEAVY_SEARCH);
    Machine chosen = asked.getFirst();
    for (Load load : List.of(new Load(4, 0, 0, false), Load.NONE)) {
      answerWithLoad(chosen, load, () -> asked.add(chosen));
      cluster.runFor(ofSeconds(20));
      asked.clear();
      for (int i = 0; i < 50; i++) {
        askAll(gatherer, Ask.Kind.HEAVY_SEARCH);
      }
      assertThat(Collections.frequency(asked, chosen))
          .as("its asks under %s", load)
          .isIn(load.equals(Load.NONE) ? List.of(50) : List.of(0, 1, 2));
    }
  }

  @Test
  void everyGathererAsksTheSameNodeForATextAndOnlyALostNodesTextsMove() {
    start();
    List<Machine> asked = answerInPartitionOne(_ -> completedFuture(new byte[0]));
    List<Machine> before = askForTexts(gatherer, asked);
    assertThat(cluster.partition(1).machines())
        .allSatisfy(node -> assertThat(before).filteredOn(node::equals).hasSizeBetween(10, 30));
    for (Machine other : List.of(p, cluster.partition(1).standbys().getLast())) {
      assertThat(askForTexts(other, asked)).as("the nodes that %s asks", other).isEqualTo(before);
    }

    Machine lost = cluster.partition(1).standbys().getFirst();
    lost.kill();
    List<Machine> after = askForTexts(gatherer, asked);
    assertThat(IntStream.range(0, TEXTS).filter(i -> !after.get(i).equals(before.get(i))))
        .allMatch(i -> before.get(i).equals(lost));
  }

  @Test
  void aTextLeavesItsNodeWhileThatIsBusyOrLacksTheSnapshot() {
    start();
    List<Machine> asked = answerInPartitionOne(_ -> completedFuture(new byte[0]));
    askAll(gatherer, Ask.Kind.HEAVY_SEARCH);
    Machine chosen = asked.getFirst();
    Machine other =
        cluster.partition(1).standbys().stream().filter(n -> !n.equals(chosen)).findFirst().get();
    List<Machine> before = askForTexts(gatherer, asked);
    for (Load load : List.of(new Load(4, 0, 0, false), Load.NONE)) {
      answerWithLoad(other, load, () -> asked.add(other));
      IntStream.range(0, 20).forEach(_ -> askForTexts(gatherer, asked));
      assertThat(Collections.frequency(askForTexts(gatherer, asked), other))
          .as("its asks under %s", load)
          .isIn(
              load.equals(Load.NONE)
                  ? List.of(Collections.frequency(before, other))
                  : List.of(0, 1, 2));
    }

    hold(logTo(other));
    cluster.save(idIn(1, W));
    cluster.runFor(ofMillis(100));
    asked.clear();
    askAll(gatherer, Ask.Kind.HEAVY_SEARCH, 1 + before.indexOf(other));
    assertThat(asked).hasSize(1).doesNotContain(other);
  }

  /** The node of partition 1 that answers each, once the gatherer has had a second to learn. */
  private List<Machine> askForTexts(Machine node, List<Machine> asked) {
    askAll(node, Ask.Kind.HEAVY_SEARCH, 1);
    cluster.runFor(ofSeconds(1));
    asked.clear();
    IntStream.rangeClosed(1, TEXTS).forEach(text -> askAll(node, Ask.Kind.HEAVY_SEARCH, text));
    return List.copyOf(asked);
  }

  @Test
  void asksLeaveANodeThatIsIdleButSlow() {
    start();
    List<Machine> slow = new ArrayList<>();
    List<Machine> asked =
        answerInPartitionOne(
            node -> {
              var reply = new CompletableFuture<byte[]>();
              node.loop()
                  .schedule(
                      ofMillis(slow.contains(node) ? 30 : 0), () -> reply.complete(new byte[0]));
              return reply;
            });
    askAll(gatherer, Ask.Kind.HEAVY_SEARCH);
    slow.add(asked.getFirst());
    for (int i = 0; i < 1100; i++) {
      if (i == 1000) {
        asked.clear();
      }
      askAll(gatherer, Ask.Kind.SEARCH);
      cluster.runFor(ofMillis(i < 1000 ? 15 : 130));
    }
    assertThat(Collections.frequency(asked, slow.getFirst())).isLessThan(50);
  }

  @Test
  void onlyABusyRowsWavesWaitForEachOther() {
    start();
    answerInPartitionOne(_ -> completedFuture(new byte[0]));
    List<Long> begun = new ArrayList<>();
    for (int asksPerSecond : List.of(1000, 10_000)) {
      answerWithLoad(
          gatherer, new Load(0, 0, asksPerSecond, false), () -> begun.add(world.nanos()));
      cluster.runFor(ofSeconds(1));
      begun.clear();
      Token newest = gatherer.store().snapshots().newestToken().orElseThrow();
      for (int i = 0; i < 3; i++) {
        var _ = partitionsOf(gatherer).ask(Ask.Kind.SEARCH, newest, false, new byte[PARTITIONS][0]);
      }
      assertThat(begun).hasSize(asksPerSecond == 1000 ? 3 : 0);
      cluster.runFor(ofMillis(5));
      assertThat(begun).hasSize(3).containsOnly(begun.getFirst());
    }
  }

  private static void answerWithLoad(Machine node, Load load, Runnable onAsk) {
    partitionsOf(node)
        .answerWith(
            new Ask.Answerer() {
              @Override
              public CompletableFuture<byte[]> answer(Ask ask) {
                onAsk.run();
                return completedFuture(new byte[0]);
              }

              @Override
              public Load load() {
                return load;
              }
            });
  }

  @Test
  void secondAsksCannotFeedAnOverload() {
    assertFewSecondAsks(_ -> failedFuture(Code.OVERLOADED.because("it sheds")));
  }

  @Test
  void norAPartitionThatIsSlowOnEveryNode() {
    assertFewSecondAsks(
        node -> {
          var reply = new CompletableFuture<byte[]>();
          node.loop().schedule(ofMillis(250), () -> reply.complete(new byte[0]));
          return reply;
        });
  }

  private void assertFewSecondAsks(Function<Machine, CompletableFuture<byte[]>> answer) {
    start();
    List<Machine> asked = answerInPartitionOne(answer);
    for (int i = 0; i < 400; i++) {
      askAll(gatherer, Ask.Kind.SEARCH);
    }
    // A hundred were saved, and every twenty asks earn one.
    assertThat(asked.size())
        .as("asks of the partition")
        .isBetween(500, 500 + 400 * PARTITIONS / 20);
  }

  private void start() {
    start(Layout.of(3).withPartitions(PARTITIONS).with(LIMITS));
    cluster.runFor(ofSeconds(3));
    gatherer = cluster.partition(0).standbys().getFirst();
  }

  /** Writes to partition 0, while another hears the primary's vouches but not its rounds. */
  private Token saveWithout(SimulatedGroup partition) {
    drop(
        sentBy(p)
            .and(sentTo(all(partition)))
            .and(
                carrying(HeartbeatMessage.Vouch.class)
                    .or(carrying(HeartbeatMessage.Latest.class))
                    .negate()));
    drop(sentBy(p).and(carrying(LinkMessage.Via.class)));
    Token token = cluster.save(idIn(0, W)).token();
    cluster.runFor(ofMillis(200));
    return token;
  }

  private void assertOnlyStale(Machine node) {
    assertThat(refusalOf(node, FRESH)).as("a fresh read").contains(Code.TOO_STALE);
    cluster.runFor(LIMITS.maxLag());
    assertThat(refusalOf(node, NEWEST)).as("a read past the lag limit").contains(Code.LAGGING);
  }

  private void assertKeptEverywhere(Token snapshot) {
    assertThat(cluster.machines())
        .as("nodes that keep the snapshot")
        .allMatch(node -> node.store().stats().oldestSnapshot() <= snapshot.seq());
  }

  /** The other partitions reply at once. Gives the nodes of this one as they are asked. */
  private List<Machine> answerInPartitionOne(Function<Machine, CompletableFuture<byte[]>> answer) {
    List<Machine> asked = new ArrayList<>();
    cluster
        .machines()
        .forEach(node -> partitionsOf(node).answerWith(_ -> completedFuture(new byte[0])));
    for (Machine node : cluster.partition(1).machines()) {
      partitionsOf(node)
          .answerWith(
              _ -> {
                asked.add(node);
                return answer.apply(node);
              });
    }
    return asked;
  }

  private CompletableFuture<byte[][]> askOwnPartition(int body) {
    Token newest = gatherer.store().snapshots().newestToken().orElseThrow();
    byte[][] bodies = {{(byte) body}, null, null};
    return partitionsOf(gatherer).ask(Ask.Kind.SEARCH, newest, false, bodies);
  }

  private void askAll(Machine node, Ask.Kind kind) {
    askAll(node, kind, Partitions.NO_TEXT);
  }

  private void askAll(Machine node, Ask.Kind kind, int textHash) {
    Token newest = node.store().snapshots().newestToken().orElseThrow();
    var replies =
        node.call(
            _ -> partitionsOf(node).ask(kind, newest, false, textHash, new byte[PARTITIONS][0]));
    cluster.await("the wave ends", replies::isDone);
  }

  /** Whether it is found, or else the refusal's code. */
  private String get(Machine node, String id, ReadConsistency terms) {
    try (Snapshot snapshot = cluster.read(node, terms)) {
      var reader =
          new CatalogueReader(new Reader(), node.service(), snapshot, terms.at().isPresent());
      return cluster.await(node.call(_ -> reader.get(id))).isPresent() ? FOUND : ABSENT;
    } catch (Refusal refusal) {
      return refusal.code().wireName();
    }
  }

  private static ReadConsistency patiently(Token token) {
    return new ReadConsistency(List.of(token), OptionalLong.empty(), false, ofSeconds(1));
  }

  private static Partitions partitionsOf(Machine node) {
    return node.service().partitions().orElseThrow();
  }

  private static Machine[] all(SimulatedGroup group) {
    return group.machines().toArray(Machine[]::new);
  }

  private static String idIn(int partition, String prefix) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> prefix + "-" + i)
        .filter(id -> Partitioner.partitionOf(id, PARTITIONS) == partition)
        .findFirst()
        .orElseThrow();
  }
}
