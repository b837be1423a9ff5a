package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.cluster.api.PromotionTerms.ACCEPT_DATA_LOSS;
import static tessera.cluster.api.PromotionTerms.SOURCE_IS_GONE;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Promoted;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.FollowMessage.Depose;
import tessera.cluster.env.FollowMessage.Deposed;
import tessera.cluster.env.LogMessage;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.id.Lineage.Role;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.JsonNode;

/** A follower goes on without its source, says what it lacks, and deposes the source. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class DisasterTest extends FollowerScenario {
  @Test
  void itGoesOnFromItsLastRoundAndTheOldRegionKeepsTheRest() {
    startBoth();
    Token kept = saveBatch();
    assertLevel();
    long listings = listings(cluster);
    var cut = drop(link);
    Token lost = saveBatch();
    cluster.machines().forEach(Machine::cutPower);

    Promoted.Loss loss = requireNonNull(force().loss());

    assertThat(loss.sharedSeq()).isEqualTo(kept.seq());
    assertThat(loss.behindMillis()).isBetween(5_000L, 6_000L);
    assertThat(loss.isSourceDeposed()).isFalse();
    assertThat(listings(cluster)).isEqualTo(listings);
    Token next = saveBatch();
    assertThat(next.clusterId()).as("the new history's id").isNotEqualTo(kept.clusterId());
    assertThat(next.seq()).as("the next seq").isGreaterThan(lost.seq() + 1_000_000);
    cluster.machines().forEach(Machine::restart);
    cluster.awaitHealthy();
    for (Machine node : cluster.machines()) {
      assertThat(refusalOf(node, after(kept))).isEmpty();
      assertThat(refusalOf(node, after(next))).isEmpty();
      assertThat(refusalOf(node, after(lost))).as("a lost token").contains(Code.WRITE_LOST);
    }

    cut.lift();
    follower.machines().forEach(Machine::start);
    awaitDeposed();
    follower.machines().forEach(Machine::restart);
    cluster.runFor(ofSeconds(5));
    for (Machine node : follower.machines()) {
      assertThat(refusalOf(cluster.await(cluster.put(node, W)))).isEqualTo(Code.UNAVAILABLE);
      assertThat(refusalOf(node, ReadConsistency.NEWEST)).contains(Code.LAGGING);
    }
    assertThat(requireNonNull(cluster.await(p.call(Service::status)).following()).deposedAfterSeq())
        .isEqualTo(kept.seq());

    follower.leaveFaultModel();
    Set<String> names = follower.machines().stream().map(Machine::name).collect(Collectors.toSet());
    cluster.await(p.call(node -> node.foundCluster(names, Set.of())));
    cluster.await("the old region serves again", p::isServing);
    assertThat(refusalOf(p, after(lost))).isEmpty();
    assertThat(listings(follower)).isEqualTo(listings + 100);
  }

  @Test
  void withASourceAtWorkNothingIsLost() {
    startBoth();
    Token before = saveBatch();

    Promoted promoted = force();

    assertThat(promoted.loss()).as("the loss").isNull();
    assertThat(saveBatch().clusterId()).isEqualTo(before.clusterId());
  }

  @Test
  void aFollowerThatHasNoCopyYetIsNotPromoted() {
    start(Layout.of(3).withPartitions(partitions));
    follower = cluster.newFollower(cluster.layout());
    drop(across(FollowMessage.Copy.class));
    follower.machines().forEach(Machine::start);
    cluster.runFor(ofSeconds(3));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(this::force)
        .withMessageContaining("still copying");
  }

  @Test
  void commandsThatWereHeldUpForceNothing() {
    startBoth();
    drop(link);
    var late = hold(Cluster.carrying(FollowMessage.Promote.class));
    var asked = follower.standbys().getFirst().call(node -> node.promote(ACCEPT_DATA_LOSS));
    cluster.await("the command has failed", asked::isDone);

    late.lift();
    cluster.runFor(ofSeconds(6));

    assertThat(lineageOf(follower).role()).as("the follower's role").isEqualTo(Role.FOLLOWING);
  }

  @Test
  void aNodeThatLacksThePromotionWaitsForANewToken() {
    start(Layout.of(3).withPartitions(partitions));
    cluster.await(cluster.setLimits(p, limits().withMaxLag(ofSeconds(20))));
    startFollower();
    Machine behind = follower.standbys().getLast();
    drop(link);
    drop(logTo(behind));
    force();
    timeToSave(cluster.primary(), W);

    assertThat(refusalOf(behind, after(saveBatch()))).as("a new token").contains(Code.TOO_STALE);
  }

  @Test
  void aReadGoesOnInASnapshotFromBefore() {
    startBoth();
    Token before = saveBatch();
    assertLevel();
    Machine reader = follower.standbys().getFirst();
    var terms =
        new ReadConsistency(List.of(before), OptionalLong.of(before.seq()), false, ofSeconds(1));
    try (Snapshot pinned = cluster.read(reader, terms)) {
      drop(link);
      force();

      Optional<JsonNode> found =
          cluster.await(
              reader.call(
                  node -> new CatalogueReader(new Reader(), node, pinned, true).get("batch1-7")));
      assertThat(found).isPresent();
    }
  }

  @Test
  void aWriteThatWasHeldDoesNotStartInTheNewHistory() {
    startBoth();
    drop(link);
    Machine asked = follower.primary();
    var _ = asked.call(node -> node.promote(ACCEPT_DATA_LOSS));
    cluster.expectForcedPromotion();
    cluster.runFor(ofSeconds(4));

    assertThat(cluster.await(cluster.put(asked, W)))
        .as("a held write")
        .isInstanceOf(WriteOutcome.Refused.class);
  }

  @Test
  void noTryIsVouchedForThatCanHaveGoneToTheOldRegion() {
    startBoth();
    var cut = drop(link);
    force();
    cluster.runFor(ofSeconds(3));
    long triedNanos = world.nanos();
    assertThat(cluster.await(cluster.put(p, "early"))).isInstanceOf(WriteOutcome.Saved.class);
    assertThat(cluster.await(cluster.put(p, "late"))).isInstanceOf(WriteOutcome.Saved.class);

    assertThat(keptMillisOf(cluster, "early")).as("the time vouched for").isZero();
    cluster.runFor(ofSeconds(1));
    cut.lift();
    awaitDeposed();
    cluster.runFor(ofSeconds(2));
    assertThat(keptMillisOf(cluster, "late"))
        .as("the time vouched for")
        .isBetween(1_000L, Duration.ofNanos(world.nanos() - triedNanos).toMillis() - 1_000);
  }

  @Test
  void theTimeVouchedForNeverReachesBackPastTheDeposing() {
    playSeeds(
        4,
        () -> {
          startBoth();
          var cut = drop(link);
          force();
          cluster.runFor(world.dice().millis(0, 250));
          cut.lift();
          awaitDeposed();
          // Its word came before the commit of that.
          long deposedNanos = world.nanos() - ofMillis(20).toNanos();
          for (int i = 0; i < 30; i++) {
            assertThat(keptMillisOf(cluster, "key" + i))
                .as("the time vouched for")
                .isLessThanOrEqualTo(Duration.ofNanos(world.nanos() - deposedNanos).toMillis());
            cluster.runFor(ofMillis(20));
          }
        });
  }

  @Test
  void aRivalThatNeverAnswersIsListedUntilItIsRemoved() {
    startBoth();
    long id = p.store().identity().clusterId();
    cluster.machines().forEach(Machine::cutPower);
    force();
    Machine asked = cluster.machines().getLast();
    assertThat(cluster.await(asked.call(Service::status)).otherClusters())
        .singleElement()
        .matches(other -> other.clusterId() == id && !other.isAnswering());

    cluster.await(asked.call(node -> node.removeCluster(id)));
    cluster.runFor(ofSeconds(2));

    assertThat(keptMillisOf(cluster, "any")).isPositive();
    assertThat(cluster.await(asked.call(Service::status)).otherClusters()).isEmpty();
  }

  @Test
  void anOperatorMaySayThatTheSourceIsGone() {
    startBoth();
    drop(link);
    force();

    assertThat(requireNonNull(ask(cluster, SOURCE_IS_GONE).loss()).isSourceDeposed()).isTrue();
    cluster.runFor(ofSeconds(2));
    assertThat(keptMillisOf(cluster, "any")).isPositive();
  }

  @Test
  void theOldRegionRefusesAtTheFirstWordAndAnswersOnlyOnceItHasRecordedIt() {
    startBoth();
    var cut = drop(link);
    force();
    var unlogged = hold(Cluster.sentBy(p).and(Cluster.carrying(LogMessage.Append.class)));
    List<Packet> answers = watch(across(Deposed.class));
    var unrecorded =
        follower.coordinator().impose(Fate.REFUSED, call -> call.kind() == Kind.COMPARE_AND_SET);

    cut.lift();
    awaitSent("the old region is told", across(Depose.class));
    cluster.runFor(ofMillis(100));
    assertThat(s1.isServing()).as("a node that has heard serves").isFalse();
    unlogged.lift();
    awaitRole(follower, Role.DEPOSED);
    cluster.runFor(ofSeconds(1));
    assertThat(answers).as("word of a deposing that is not recorded").isEmpty();
    unrecorded.lift();
    awaitDeposed();
  }

  @Test
  void ifBothAreForcedJustOneStays() {
    startBoth();
    assertJustOneStays(releaseUnheard());
  }

  @Test
  void anOldOwnerThatHadNotRecordedItsHeirCanBeForcedToo() {
    startBoth();
    var _ = follower.primary().call(Service::promote);
    awaitRole(cluster, Role.FOLLOWING);
    assertJustOneStays(drop(link));
  }

  private void assertJustOneStays(Rule cut) {
    CompletableFuture<Promoted> other = p.call(node -> node.promote(ACCEPT_DATA_LOSS));
    force();
    cluster.await(other);

    cut.lift();
    cluster.runFor(ofSeconds(3));

    assertThat(List.of(lineageOf(cluster).role(), lineageOf(follower).role()))
        .as("the two roles")
        .containsExactlyInAnyOrder(Role.OPEN, Role.DEPOSED);
  }

  @Test
  void anOldRegionThatHadHandedOverCopiesNothingOfTheNewHistory() {
    startBoth();
    var cut = releaseUnheard();
    Token last = newestOf(cluster);
    force();
    saveBatch();
    drop(across(Depose.class));

    cut.lift();
    cluster.runFor(ofSeconds(3));

    assertThat(newestOf(follower)).as("the old region's state").isEqualTo(last);
    assertThat(refusalOf(cluster.await(cluster.put(p, W)))).isEqualTo(Code.UNAVAILABLE);
  }

  private static Token newestOf(Cluster side) {
    return side.primary().store().snapshots().newestToken().orElseThrow();
  }

  /** The source has let go, and the link fails before the follower hears of it. */
  private Rule releaseUnheard() {
    drop(across(FollowMessage.Released.class));
    var _ = follower.primary().call(Service::promote);
    awaitSent("the source has let go", across(FollowMessage.Released.class));
    return drop(link);
  }
}
