package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.cluster.env.LogMessage.Follow;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.write.WriteOutcome.Saved;

/** Every node finds a way to the primary, for the log and for its clients' writes. */
class RelayTest extends Scenario {
  @Test
  void twoNodesThatMoveUnderEachOtherPartAgain() {
    start(Layout.of(5).withTwoStandbys());
    Machine one = cluster.replicas().getFirst();
    Machine other = cluster.replicas().getLast();
    // Until the primary has stopped inviting them, they would not look for another parent.
    cluster.runFor(ofSeconds(4));
    drop(around(one, other));
    var replies = hold(sentBy(one, other).and(carrying(ProbeReply.class)));
    for (Machine each : List.of(one, other)) {
      cluster.network().hintDisconnected(each.name(), p.name());
    }
    cluster.runFor(ofMillis(200));
    List<Packet> heartbeats = watch(sentTo(one, other).and(Scenario::isHeartbeat));
    replies.lift();
    cluster.runFor(ofSeconds(1));

    assertThat(heartbeats).extracting(Packet::from).contains(one.name(), other.name());
    heartbeats.clear();
    cluster.runFor(ofSeconds(1));
    assertThat(heartbeats.stream().map(Packet::from).distinct()).as("a cycle").hasSizeLessThan(2);
    cluster.save(W);
    assertRecoversWith(W);
  }

  @Test
  void aReplicaWhoseParentSendsNoFilesMovesToAnother() {
    start(5);
    Machine parent = parentOf(r);
    List<Packet> asked = watch(sentBy(r).and(carrying(AskChunk.class)));
    drop(sentBy(parent).and(sentTo(r)).and(carrying(Chunk.class)));
    writeFor(ofSeconds(6));
    cluster.save(W);

    assertThat(asked).extracting(Packet::to).contains(parent.name());
    cluster.await(r + " serves the write", () -> r.isServing() && cluster.holds(r, W));
  }

  @Test
  void theChildrenOfALostRelayAreSpreadOut() {
    start(13);
    cluster.runFor(ofSeconds(5));
    relay().pause();
    cluster.runFor(ofSeconds(5));
    assertThat(parents()).hasSize(11);
    assertThat(parents().values().stream().collect(groupingBy(name -> name)).values())
        .allMatch(children -> children.size() <= 4);
  }

  @Test
  void aRelayThatRestartsGetsItsChildrenBackOnlyOnceItIsWarm() {
    start(13);
    cluster.runFor(ofSeconds(5));
    Machine relay = relay();
    relay.restart();
    var front = new FakeFront();
    front.warm = false;
    relay.service().watch(front);
    cluster.runFor(ofSeconds(8));
    assertThat(relay.isServing()).isTrue();
    assertThat(parents()).doesNotContainValue(relay.name());

    front.warm = true;
    cluster.runFor(ofSeconds(3));
    assertThat(parents()).containsValue(relay.name());
  }

  @Test
  void aRelayThatShedsReadsLosesItsChildren() {
    start(13);
    cluster.runFor(ofSeconds(5));
    Machine relay = relay();
    relay.service().watch(FakeFront.shedding());
    cluster.runFor(ofSeconds(4));
    assertThat(parents()).hasSize(12).doesNotContainValue(relay.name());
  }

  @Test
  void nodesThatAreAllColdStillFormATree() {
    cluster = new Cluster(world, Layout.of(30));
    var front = new FakeFront();
    front.warm = false;
    for (Machine each : cluster.machines()) {
      each.start();
      each.service().watch(front);
    }
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(8));
    assertThat(parents().values().stream().collect(groupingBy(name -> name)).values())
        .allMatch(children -> children.size() <= 4);
  }

  @Test
  void aNodeWhoseOwnLinkIsFullSoonStopsChangingParentsButStillLeavesADeadOne() {
    start(13);
    Machine leaf = leaf();
    List<Packet> moves = watch(sentBy(leaf).and(carrying(Follow.class)));
    String first = parentOf(leaf).name();
    Supplier<String> parent = () -> moves.isEmpty() ? first : moves.getLast().to();
    // Whoever sends it the log has its answers queued behind that.
    cluster
        .network()
        .slow(sentTo(leaf).and(packet -> packet.from().equals(parent.get())), ofMillis(700));
    cluster.runFor(ofSeconds(60));
    assertThat(moves).hasSizeLessThan(10);

    String last = parent.get();
    cluster.machine(last).cutPower();
    cluster.runFor(ofSeconds(5));
    assertThat(parent.get()).isNotEqualTo(last);
  }

  @Test
  void aNodeLeavesALinkThatIsOnlyJustTooSlowAndStaysAway() {
    start(13);
    Machine leaf = leaf();
    Machine parent = parentOf(leaf);
    throttleStream(sentBy(parent).and(sentTo(leaf)), 0.8);
    writeFor(ofSeconds(10));
    assertThat(parentOf(leaf)).isNotEqualTo(parent);

    List<Packet> moves = watch(sentBy(leaf).and(carrying(Follow.class)));
    for (int second = 0; second < 20; second++) {
      writeFor(ofSeconds(1));
      assertThat(leaf.service().unready()).isEmpty();
    }
    assertThat(moves).isEmpty();
  }

  @Test
  void aNodeGoesBackToASlowLinkWhenItHasNoOther() {
    start(13);
    Machine leaf = leaf();
    Machine parent = parentOf(leaf);
    var slow = throttleStream(sentBy(parent).and(sentTo(leaf)), 0.8);
    writeFor(ofSeconds(10));
    assertThat(parentOf(leaf)).isNotEqualTo(parent);

    slow.lift();
    drop(sentTo(leaf).and(sentBy(parent).negate()));
    writeFor(ofSeconds(4));
    assertThat(parentOf(leaf)).isEqualTo(parent);
    assertThat(leaf.isServing()).isTrue();
  }

  @Test
  void aNodeThatEveryLinkIsTooSlowForSeldomMoves() {
    start(13);
    Machine leaf = leaf();
    throttleStream(sentTo(leaf), 0.8);
    List<Packet> moves = watch(sentBy(leaf).and(carrying(Follow.class)));
    writeFor(ofSeconds(40));
    assertThat(moves).hasSizeLessThan(10);
  }

  /** Gives records and files a share of the rate that they need. Probe replies stay on time. */
  private Rule throttleStream(Predicate<Packet> link, double share) {
    List<Packet> usual = watch(link);
    writeFor(ofSeconds(4));
    long bytesPerSecond = usual.stream().mapToLong(Packet::payloadBytes).sum() / 4;
    return cluster
        .network()
        .throttle(link.and(packet -> packet.payloadBytes() > 0), (long) (share * bytesPerSecond));
  }

  private Machine relay() {
    return cluster.replicas().stream()
        .filter(each -> parents().containsValue(each.name()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aReplicaAcrossAnOceanGetsTheLog() {
    start(5);
    r.kill();
    cluster.save(W);
    cluster.network().slow(around(r), ofMillis(160));
    r.start();

    cluster.await(r + " serves the write", () -> r.isServing() && cluster.holds(r, W));
  }

  @Test
  void aLeafThatOnceLostItsConnectionToThePrimaryForwardsWritesAgain() {
    start(6);
    Machine leaf = leaf();
    cluster.network().hintDisconnected(leaf.name(), p.name());
    cluster.runFor(ofSeconds(1));

    assertThat(parentOf(leaf)).isNotEqualTo(p);
    assertThat(cluster.await(cluster.put(leaf, W))).isInstanceOf(Saved.class);
  }
}
