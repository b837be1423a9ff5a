package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.replication.Children;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class FollowerLinkTest extends FollowerScenario {
  @Test
  void itCopiesASourceThatIsAtWorkAndThenTakesEachByteOnce() {
    start(Layout.of(3).withPartitions(partitions));
    writeFor(ofSeconds(6));
    startFollower();
    assertLevel();
    Machine standby = cluster.partition(0).standbys().getFirst();
    List<Packet> crossed = watch(link.and(packet -> packet.payloadBytes() > 0));
    List<Packet> toOneStandby = watch(Cluster.sentTo(standby));

    writeFor(ofSeconds(10));

    assertLevel();
    assertThat(follower.partition(0).leader().store().stats().segments())
        .isEqualTo(standby.store().stats().segments());
    assertThat(bytesOf(crossed))
        .isPositive()
        .isLessThan(bytesOf(toOneStandby) * partitions * 5 / 4);
  }

  @Test
  void itHonoursTheSourcesTokens() {
    startBoth();
    Token token = cluster.save(W).token();
    var terms = new ReadConsistency(List.of(token), OptionalLong.empty(), false, ofSeconds(1));

    for (Machine node : follower.machines()) {
      try (Snapshot snapshot = cluster.read(node, terms)) {
        assertThat(snapshot.token()).isEqualTo(token);
      }
    }
  }

  @Test
  void aFreshReadWaitsForWhatTheSourceHasAcknowledged() {
    startBoth();
    var late = hold(across(LogMessage.Append.class));
    Token token = cluster.save(W).token();

    assertThat(refusalOf(follower.primary(), FRESH)).contains(Code.TOO_STALE);

    late.lift();
    assertThat(follower.machines()).allMatch(node -> freshSeq(node) == token.seq());
  }

  @Test
  void theRoundTripToTheSourceDoesNotUseUpItsWait() {
    startBoth();
    cluster.network().setDistance(link, ofMillis(150));
    Token token = cluster.save(W).token();
    var usual = new ReadConsistency(List.of(), OptionalLong.empty(), true, ofMillis(250));

    for (Machine node : follower.machines()) {
      try (Snapshot snapshot = cluster.read(node, usual)) {
        assertThat(snapshot.token()).isEqualTo(token);
      }
    }
  }

  @Test
  void aFreshReadSeesAChangeThatTakesNoSeq() {
    startBoth();
    var late = hold(across(LogMessage.Append.class));
    Limits old = limits();
    var longer =
        new Limits(
            old.maxLag(), old.pinLease().plusSeconds(1), old.maxPinAge(), old.maxPinnedBytes(), 1);
    cluster.await(cluster.setLimits(p, longer));
    world.after(ofMillis(700), late::lift);

    try (Snapshot snapshot = cluster.read(follower.standbys().getFirst(), FRESH.withChanges())) {
      assertThat(snapshot.config().limits().pinLease()).isEqualTo(longer.pinLease());
    }
  }

  @Test
  void itStopsServingWhileItCannotHearTheSourceAndKeepsItsPrimary() {
    startBoth();
    Epoch before = follower.coordinator().roster().epoch();
    drop(link);
    cluster.save(W);

    cluster.runFor(limits().maxLag().plusMillis(500));

    assertThat(follower.machines()).noneMatch(Machine::isServing);
    assertThat(follower.coordinator().roster().epoch()).isEqualTo(before);
    cluster.heal();
    assertLevel();
  }

  @Test
  void anEmptyNodeTakesNoVouchOfItsOwnClusterForTheSources() {
    startBoth();
    Machine emptied = follower.standbys().getFirst();
    drop(link);
    cluster.save(W);
    cluster.runFor(limits().maxLag());

    emptied.wipe();
    emptied.start();
    cluster.runFor(ofSeconds(2));

    assertThat(emptied.store().log().copied()).isPresent();
    assertThat(follower.machines()).noneMatch(Machine::isServing);
  }

  @Test
  void anAnswerThatLayInTheLinkIsAsOldAsItsQuestion() {
    startBoth();
    var late = hold(across(FollowMessage.Newest.class));
    cluster.runFor(ofMillis(500));
    drop(across(FollowMessage.AskNewest.class).or(across(LogMessage.Append.class)));
    cluster.runFor(ofMillis(200));
    cluster.save(W);
    cluster.runFor(limits().maxLag());

    late.lift();
    cluster.runFor(ofSeconds(1));

    assertThat(follower.machines()).noneMatch(Machine::isServing);
  }

  @Test
  void theSourceWaitsForNothingAndTheFollowerCatchesUpAfterALongCut() {
    startBoth();
    long atCut = saveBatch().seq();
    drop(link);

    writeFor(ofSeconds(12));

    assertThat(p.store().stats().oldestSnapshot()).isGreaterThan(atCut);
    List<Packet> images = watch(across(FollowMessage.Copy.class));
    cluster.heal();
    writeFor(ofSeconds(2));
    assertLevel();
    assertThat(images).isNotEmpty();
  }

  @Test
  void anImageThatHasNoRoomIsGivenUpForOneOfASourceThatHasShrunk() {
    startBoth();
    var cut = drop(link);
    saveLongListings(0);
    writeFor(ofSeconds(12));
    follower.machines().forEach(node -> node.disk().fill(2 << 20));
    cut.lift();
    awaitSent("an image", across(FollowMessage.Copy.class));
    cluster.runFor(ofSeconds(5));
    ClusterStatus status = cluster.await(follower.primary().call(Service::cluster));

    deleteLongListings();

    cluster.runFor(ofSeconds(30));
    assertLevel();
    assertThat(status.nodes())
        .map(ClusterStatus.Entry::trouble)
        .anyMatch(trouble -> trouble != null && trouble.contains("MiB more disk"));
  }

  private void deleteLongListings() {
    byte[] body =
        IntStream.range(0, 500)
            .mapToObj("{\"delete\":{\"id\":\"long0-%d\"}}"::formatted)
            .collect(joining("\n"))
            .getBytes(UTF_8);
    WriteOutcome outcome = cluster.await(p.call(node -> node.write(body, null)));
    assertThat(outcome).isInstanceOf(WriteOutcome.Saved.class);
  }

  @Test
  void oneThatAlwaysLacksSomeFilePinsOnlyWhatItHasYetToCopy() {
    startBoth();
    cluster.network().slow(across(FileMessage.Chunk.class), ofMillis(900));
    List<Packet> images = watch(across(FollowMessage.Copy.class));
    writeFor(ofSeconds(5));
    long copied = seqOf(follower.primary());

    writeFor(ofSeconds(7));

    assertThat(cluster.partition(0).leader().store().stats().oldestSnapshot())
        .as("the source's oldest snapshot")
        .isGreaterThan(copied);
    assertLevel();
    assertThat(images).as("the new copies").isEmpty();
  }

  @Test
  void whileItWaitsForOneFileItMakesTheNextFromTheirDeltas() {
    startBoth();
    Machine leader = follower.partition(0).leader();
    Predicate<Packet> ofSegments =
        across(FileMessage.Chunk.class)
            .and(Cluster.sentTo(leader))
            .and(packet -> chunkIn(packet).blob().name().startsWith("segment-"));
    List<Packet> chunks = watch(ofSegments);
    drop(
        ofSegments.and(packet -> chunkIn(packet).blob().equals(chunkIn(chunks.getFirst()).blob())));

    writeFor(ofSeconds(4));

    assertThat(chunks)
        .map(FollowerLinkTest::chunkIn)
        .as("the chunks of segments")
        .allMatch(chunk -> chunk.delta() != null)
        .anyMatch(chunk -> leader.store().blobs().holds(chunk.blob()));
  }

  @Test
  void aReplicaThatIsSlowToCopyAMergeHoldsNoOtherNodeBack() {
    assumeTrue(partitions == 1);
    start(3);
    startFollower(Layout.of(5));
    Predicate<Packet> large =
        packet ->
            packet.message() instanceof FileMessage.Chunk chunk
                && chunk.blob().lengthBytes() >= Children.LARGE_BYTES;
    var never = drop(large.and(Cluster.sentTo(follower.replicas().getFirst())));
    for (int batch = 0; batch < 4; batch++) {
      saveLongListings(batch);
    }

    follower.await("a replica copies a large merge", () -> never.caught() > 0);
    cluster.runFor(ofSeconds(1));

    assertThat(follower.primary().store().stats().segments())
        .as("the follower's segments")
        .isEqualTo(p.store().stats().segments());
  }

  @Test
  void itSurvivesTheLossOfEveryLeaderOnBothSides() {
    startBoth();
    for (Cluster side : cluster.withPartner()) {
      for (SimulatedGroup group : side.groups()) {
        Machine leader = group.leader();
        saveBatch();
        leader.cutPower();
        timeToSave(follower.running().getLast(), "after-" + leader);
        leader.start();
        assertLevel();
      }
    }
  }

  @Test
  void afterARestartItFindsASourceThatHasReplacedEveryMachine() {
    assumeTrue(partitions == 1);
    startTheFirst(2, 4);
    startFollower();
    List<Machine> old = cluster.running();
    cluster.machines().forEach(Machine::start);
    cluster.awaitHealthy();
    for (Machine machine : old) {
      cluster.await(machine.stop());
      cluster.runFor(A_WHILE);
    }

    follower.machines().forEach(Machine::restart);

    saveBatch();
    assertLevel();
  }

  @Test
  void aWriteIsPassedOnWithItsKey() {
    startBoth();

    WriteOutcome first = cluster.await(cluster.put(follower.standbys().getFirst(), W));

    assertThat(first).isInstanceOf(WriteOutcome.Saved.class);
    assertThat(cluster.await(cluster.put(p, W))).isEqualTo(first);
    WriteOutcome settled = cluster.await(follower.primary().call(node -> node.settle(W)));
    assertThat(settled).isEqualTo(first);
  }

  @Test
  void aWriteWhoseAnswerIsLostIsNotSentAgain() {
    startBoth();
    drop(across(WriteMessage.Forwarded.class));
    List<Packet> sent = watch(across(WriteMessage.Forward.class));

    WriteOutcome outcome = cluster.await(cluster.put(follower.primary(), W));

    assertThat(refusalOf(outcome)).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(sent).hasSize(1);
  }

  @Test
  void aWriteThatLayInTheLinkIsDroppedOnceItsClientHasGone() {
    startBoth();
    var late = hold(across(WriteMessage.Forward.class));
    long before = listings(cluster);

    assertThat(refusalOf(cluster.await(cluster.put(follower.primary(), W))))
        .isEqualTo(Code.OUTCOME_UNKNOWN);
    late.lift();
    cluster.runFor(A_WHILE);

    assertThat(listings(cluster)).isEqualTo(before);
  }

  @Test
  void withoutTheSourceAWriteIsRefusedAsNotApplied() {
    startBoth();
    drop(link);
    cluster.runFor(ofSeconds(2));

    assertThat(refusalOf(cluster.await(cluster.put(follower.primary(), W))))
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aWriteThatTheSourceHasNotCommittedNeverCrosses() {
    startBoth();
    cluster.runFor(A_WHILE);
    drop(Cluster.carrying(LogMessage.Ack.class).and(link.negate()));
    List<Packet> crossed = watch(link.and(packet -> packet.payloadBytes() > 0));

    var _ = cluster.put(p, W);
    cluster.runFor(ofMillis(900));

    assertThat(cluster.machines())
        .anyMatch(node -> !node.store().log().last().equals(node.store().log().committed()));
    assertThat(crossed).as("the records that crossed").isEmpty();
  }

  private static FileMessage.Chunk chunkIn(Packet packet) {
    return (FileMessage.Chunk) ((FollowMessage.Across) packet.message()).message();
  }

  private static long bytesOf(List<Packet> packets) {
    return packets.stream().mapToLong(Packet::payloadBytes).sum();
  }
}
