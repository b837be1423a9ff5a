package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.cluster.env.HeartbeatMessage.Latest;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.ConfigChange;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** A node serves only while it can show, by its own clock, that it is within the lag limit. */
class FreshnessTest extends Scenario {
  private static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, ofSeconds(1));

  @Test
  void aNodeOfALostHistoryCallsNoSnapshotOfTheClusterExpired() {
    start(5);
    impose(Fate.REFUSED, Kind.NOTE_COMMIT, p);
    List<Machine> group = List.of(p, s1, s2, s3);
    var old = group.stream().map(Machine::backup).toList();
    long lost = cluster.save(W).token().seq();
    cluster.save("later");
    cluster.await("it is reclaimed", () -> r.store().stats().oldestSnapshot() > lost);
    cluster.runFor(A_WHILE);
    cluster.machines().forEach(Machine::kill);
    cluster.leaveFaultModel();
    group.forEach(each -> each.rollBack(old.get(group.indexOf(each))));
    boot(p, s1, s2, s3);
    cluster.awaitHealthy();
    Token again = cluster.save("again").token();
    assertThat(again.seq()).isEqualTo(lost);
    r.start();
    cluster.runFor(A_WHILE);

    var cursor = new ReadConsistency(List.of(again), OptionalLong.of(lost), false, Duration.ZERO);
    assertThat(refusalOf(r, cursor)).contains(Code.LAGGING);
  }

  @Test
  void aReplicaThatHearsRepliesButNoRecordsStopsServing() {
    start(5);
    drop(logTo(r));
    saveAndOutwaitTheLimit();
    awaitSent(r + " is still vouched for", sentTo(r).and(carrying(ProbeReply.class)));

    assertRefusesUntilItHasCaughtUp(r);
  }

  @Test
  void anAnsweredReadLeavesTheHeapLongBeforeItsPatienceEnds() {
    start(3);
    var patient = new ReadConsistency(List.of(), OptionalLong.empty(), true, ofSeconds(30));
    WeakReference<Snapshot> answer = new WeakReference<>(answerTo(patient));
    cluster.runFor(ofSeconds(1));
    System.gc();

    assertThat(answer.get()).isNull();
  }

  @Test
  void aWithdrawnReadLeavesTheHeapLongBeforeItsPatienceEnds() {
    start(3);
    var patient = new ReadConsistency(List.of(), OptionalLong.of(1 << 20), false, ofSeconds(30));
    WeakReference<?> waiting = withdrawn(patient);
    cluster.runFor(ofSeconds(1));
    System.gc();

    assertThat(waiting.get()).isNull();
  }

  private WeakReference<?> withdrawn(ReadConsistency terms) {
    var waiting = s1.service().read(terms);
    cluster.runFor(ofMillis(100));
    s1.service().withdraw(waiting);
    assertThat(waiting).isCancelled();
    return new WeakReference<>(waiting);
  }

  @Test
  void eachWaitingReadIsRefusedWhenItsOwnPatienceEnds() {
    start(3);
    OptionalLong never = OptionalLong.of(1 << 20);
    long startNanos = world.nanos();
    Map<Long, Long> waitedMillis = new HashMap<>();
    for (long millis : new long[] {900, 30, 900, 0, 450}) {
      var terms = new ReadConsistency(List.of(), never, false, Duration.ofMillis(millis));
      var _ =
          s1.call(service -> service.read(terms))
              .whenComplete(
                  (_, _) -> waitedMillis.put(millis, (world.nanos() - startNanos) / 1_000_000));
    }
    cluster.runFor(ofSeconds(1));

    assertThat(waitedMillis)
        .hasSize(4)
        .allSatisfy((millis, waited) -> assertThat(waited).isBetween(millis, millis + 20));
  }

  private Snapshot answerTo(ReadConsistency terms) {
    try (Snapshot snapshot = cluster.read(s1, terms)) {
      return snapshot;
    }
  }

  @Test
  void aPausedReplicaRefusesTheFirstReadAfterItWakes() {
    start(5);
    r.pause();
    drop(around(r));
    saveAndOutwaitTheLimit();

    assertThat(r.isServing()).as("a stale node serves").isFalse();
    r.resume();
    assertRefusesUntilItHasCaughtUp(r);
  }

  @Test
  void aSleepThatTheMonotonicClockMissedCountsAsLag() {
    start(5);
    drop(around(r));
    r.pause();
    long asleepNanos = world.nanos();
    saveAndOutwaitTheLimit();
    r.loop().resumeAfterSleep(Duration.ofNanos(world.nanos() - asleepNanos));

    assertRefusesUntilItHasCaughtUp(r);
  }

  @Test
  void aReplyThatWaitedInASocketIsAsOldAsItsProbe() {
    start(5);
    drop(logTo(r));
    long seq = r.store().snapshots().newestSeq();
    // Or a later probe reply could overtake the old ones, and make them moot.
    drop(
        sentTo(r)
            .and(
                packet ->
                    packet.message() instanceof ProbeReply probeReply
                        && probeReply.proof().token().seq() > seq));
    var socket = hold(sentTo(r).and(carrying(ProbeReply.class)));
    cluster.await("a pulse waits", () -> socket.caught() > 1);
    saveAndOutwaitTheLimit();
    socket.lift();

    assertRefusesUntilItHasCaughtUp(r);
  }

  @Test
  void aRelayThatIsCutOffKeepsNoChildFresh() {
    start(6);
    Machine leaf = leaf();
    Machine relay = parentOf(leaf);
    drop(around(relay, leaf));
    saveAndOutwaitTheLimit();
    awaitSent(
        "the relay still answers", sentBy(relay).and(sentTo(leaf)).and(carrying(ProbeReply.class)));

    assertRefusesUntilItHasCaughtUp(leaf);
  }

  @Test
  void aRestartedNodeServesNothingUntilItHasCaughtUp() {
    start(5);
    saveBatch();
    cluster.awaitHealthy();
    r.kill();
    saveAndOutwaitTheLimit();
    drop(around(r));
    boot(r);

    assertThat(cluster.holds(r, "first")).isTrue();
    assertRefusesUntilItHasCaughtUp(r);
  }

  @Test
  void aDeposedPrimaryFencesItselfAndItsChildren() {
    start(5);
    awaitSent(r + " follows " + p, sentBy(r).and(sentTo(p)).and(Scenario::isHeartbeat));
    cluster.runFor(ofMillis(200));
    cutFromCoordinator(p, r);
    drop(around(p, r));
    takeOver(s1);
    saveAndOutwaitTheLimit();

    assertThat(p.store().identity().promised()).isLessThan(roster().epoch());
    assertThat(parentOf(r)).isEqualTo(p);
    assertRefusesUntilItHasCaughtUp(p, r);
  }

  @Test
  void aConfirmationThatWaitedInASocketIsAsOldAsItsQuestion() {
    start(3);
    var socket = deposeWithConfirmationsUnderWay(limits().maxLag());
    saveAndOutwaitTheLimit();
    socket.lift();

    assertRefusesUntilItHasCaughtUp(p);
  }

  @Test
  void aQuestionRepeatedThroughALongPartitionGetsNoYounger() {
    start(3);
    // Longer than the primary remembers when it asked.
    Duration partition = ofSeconds(13);
    var socket = deposeWithConfirmationsUnderWay(partition);
    cluster.save(W);
    cluster.runFor(partition);
    socket.lift();

    assertRefusesUntilItHasCaughtUp(p);
  }

  @Test
  void aFencedReplicaServesAgainOnlyWellInsideTheLimit() {
    start(5);
    Predicate<Packet> replies = sentTo(r).and(carrying(ProbeReply.class));
    var silence = drop(replies);
    cluster.await(r + " stops serving", () -> !r.isServing());
    cluster.runFor(ofMillis(100));
    silence.lift();
    cluster.network().slow(replies, limits().maxLag().multipliedBy(3).dividedBy(4));
    cluster.runFor(A_WHILE);

    assertThat(cluster.await(r.call(Service::status)).lagMillis().orElseThrow())
        .isLessThan(limits().maxLag().toMillis());
    assertThat(r.isServing()).as("a node near the limit serves").isFalse();
    assertRecoversWith("first");
  }

  @Test
  void aReadWithATokenSeesItsWriteOrIsRefused() {
    start(5);
    var behind = hold(logTo(r));
    Token w = cluster.save(W).token();

    assertThat(refusalOf(r, ReadConsistency.NEWEST)).isEmpty();
    assertThat(refusalOf(r, after(w))).as("a read ahead of its node").contains(Code.TOO_STALE);
    behind.lift();
    assertThat(refusalOf(r, after(w))).isEmpty();
  }

  @Test
  void aFreshReadTakesNoAnswerToAnEarlierQuestion() {
    start(5);
    drop(logTo(r));
    var answers = hold(carrying(Latest.class));
    CompletableFuture<Snapshot> earlier = r.call(node -> node.read(FRESH));
    cluster.await("the answer is under way", () -> answers.caught() > 0);
    cluster.save(W);
    CompletableFuture<Snapshot> later = r.call(node -> node.read(FRESH));
    cluster.runFor(ofMillis(10));
    answers.lift();

    cluster.await(earlier).close();
    assertThat(catchThrowable(() -> cluster.await(later).close()))
        .as("a fresh read without the last write")
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Code.TOO_STALE));
  }

  @Test
  void aBackupHasAChangeOfTheLimitsThatNoBatchHasFollowed() {
    start(6);
    Machine leaf = leaf();
    var behind = hold(logTo(leaf));
    keepDeletesFor(ofSeconds(77));
    var backup = leaf.call(node -> node.backups().start());
    cluster.runFor(ofMillis(300));
    assertThat(backup).as("a backup without the change").isNotDone();

    behind.lift();
    cluster.await(backup);
    assertThat(leaf.store().config().orElseThrow().limits().keepDeletes()).isEqualTo(ofSeconds(77));
  }

  @Test
  void onlyAReaderOfTheConfigurationWaitsForAChangeThatTakesNoSeq() {
    start(5);
    Token w = cluster.save(W).token();
    cluster.runFor(ofMillis(300));
    var behind = hold(logTo(r));
    keepDeletesFor(ofSeconds(77));

    assertThat(refusalOf(r, FRESH)).isEmpty();
    assertThat(refusalOf(r, ReadConsistency.NEWEST.withChanges())).isEmpty();
    assertThat(refusalOf(r, after(w).withChanges())).contains(Code.TOO_STALE);
    var waiting = r.call(node -> node.read(FRESH.withChanges()));
    cluster.runFor(ofMillis(100));
    behind.lift();
    try (Snapshot read = cluster.await(waiting)) {
      assertThat(read.config().limits().keepDeletes()).isEqualTo(ofSeconds(77));
    }
  }

  private void keepDeletesFor(Duration time) {
    var change = new ConfigChange.SetLimits(null, null, null, null, time);
    WriteOutcome outcome = cluster.await(p.call(node -> node.reconfigure(change)));
    assertThat(outcome).isInstanceOf(WriteOutcome.Saved.class);
  }

  /** Some of the confirmations are for a fresh read, whose question the primary goes on asking. */
  private SimulatedNetwork.Rule deposeWithConfirmationsUnderWay(Duration trickle) {
    cutFromCoordinator(p);
    Predicate<Packet> confirmations = carrying(Confirmed.class).and(sentTo(p));
    // Earlier ones trickle in meanwhile. After a silence the primary would believe none.
    for (int seconds = 2; seconds <= trickle.toSeconds(); seconds += 2) {
      var delay = cluster.network().slow(confirmations, ofSeconds(seconds));
      cluster.await("a confirmation is delayed", () -> delay.caught() > 0);
      delay.lift();
    }
    var socket = hold(confirmations);
    assertThat(
            refusalOf(p, new ReadConsistency(List.of(), OptionalLong.empty(), true, ofMillis(200))))
        .contains(Code.TOO_STALE);
    drop(around(p).and(carrying(Confirmed.class).negate()));
    takeOver(s1);
    assertThat(socket.caught()).isPositive();
    return socket;
  }

  private void saveAndOutwaitTheLimit() {
    cluster.save(W);
    cluster.runFor(limits().maxLag().plusMillis(100));
  }

  private void assertRefusesUntilItHasCaughtUp(Machine... stale) {
    cluster.runFor(ofMillis(100));
    for (Machine machine : stale) {
      assertThat(cluster.holds(machine, W)).isFalse();
      assertThat(refusalOf(machine, ReadConsistency.NEWEST))
          .as("a stale node")
          .contains(Code.LAGGING);
    }
    assertRecoversWith(W);
  }
}
