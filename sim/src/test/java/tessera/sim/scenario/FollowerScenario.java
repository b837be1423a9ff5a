package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.params.Parameter;
import tessera.cluster.api.Promoted;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.FollowMessage.AskTurn;
import tessera.cluster.env.Message;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Lineage;
import tessera.store.id.Lineage.Role;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/**
 * A cluster and its follower, 70 ms apart. A parameterized subclass sets the number of partitions.
 */
abstract class FollowerScenario extends Scenario {
  static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, Duration.ofSeconds(2));

  static final Predicate<Packet> READY =
      askTurn(ask -> ask.copied().heir() == ask.follower().clusterId());
  static final Predicate<Packet> ASK_FENCE = askTurn(_ -> true).and(READY.negate());

  @Parameter(0)
  int partitions = 1;

  Cluster follower;
  Predicate<Packet> link;

  void startBoth() {
    start(Layout.of(3).withPartitions(partitions));
    startFollower();
  }

  void startFollower() {
    startFollower(cluster.layout());
  }

  void startFollower(Layout layout) {
    follower = cluster.newFollower(layout);
    link = Cluster.around(follower.machines().toArray(Machine[]::new));
    cluster.network().setDistance(link, ofMillis(35));
    follower.machines().forEach(Machine::start);
    follower.awaitHealthy();
  }

  static Predicate<Packet> across(Class<? extends Message> kind) {
    return packet ->
        packet.message() instanceof FollowMessage.Across across
            && kind.isInstance(across.message());
  }

  /** Its newest seq, once it has all that was acknowledged. */
  long freshSeq(Machine machine) {
    try (Snapshot snapshot = cluster.read(machine, FRESH)) {
      return snapshot.token().seq();
    }
  }

  static long listings(Cluster of) {
    return of.groups().stream().mapToLong(group -> group.leader().store().stats().listings()).sum();
  }

  void assertLevel() {
    cluster.awaitHealthy();
    long seq = cluster.primary().store().snapshots().newestSeq();
    follower.await(
        "the follower has seq " + seq,
        () -> follower.isHealthy() && follower.primary().store().snapshots().newestSeq() >= seq);
    assertThat(listings(follower)).isPositive().isEqualTo(listings(cluster));
  }

  static Map<Machine, Backup> backUp(Cluster side) {
    Map<Machine, Backup> disks = new LinkedHashMap<>();
    side.machines().forEach(machine -> disks.put(machine, machine.backup()));
    return disks;
  }

  /** One node is lost for good, and the others come back with old disks. */
  void forceBackTo(Cluster side, Map<Machine, Backup> disks) {
    side.leaveFaultModel();
    disks.forEach(Machine::rollBack);
    List<Machine> left = side.standbys();
    Set<String> gone = Set.of(side.primary().name());
    Machine lost = side.primary();
    lost.wipe();
    boot(left.toArray(Machine[]::new));
    side.await(left.getFirst().call(node -> node.forceRecovery(gone)));
    lost.start();
  }

  static long seqOf(Machine node) {
    return node.store().snapshots().newestSeq();
  }

  /** From here on {@code cluster} is the new owner. */
  long promote() {
    long timeline = cluster.await(follower.standbys().getFirst().call(Service::promote)).timeline();
    swap();
    return timeline;
  }

  /** Accepts a loss. From here on {@code cluster} is the new owner. */
  Promoted force() {
    cluster.expectForcedPromotion();
    Promoted promoted = ask(follower, PromotionTerms.ACCEPT_DATA_LOSS);
    swap();
    return promoted;
  }

  static Promoted ask(Cluster side, PromotionTerms terms) {
    return side.await(side.primary().call(node -> node.promote(terms)));
  }

  void awaitDeposed() {
    cluster.await(
        "the old region has said that it is deposed",
        () -> lineageOf(cluster).succession().rivals().isEmpty());
  }

  static long keptMillisOf(Cluster side, String key) {
    var refusal = (WriteOutcome.Refused) side.await(side.primary().call(node -> node.settle(key)));
    assertThat(refusal.remembered()).isTrue();
    return requireNonNull(refusal.keysKeptMillis(), "the time vouched for");
  }

  void swap() {
    Cluster old = cluster;
    cluster = follower;
    follower = old;
  }

  SimulatedNetwork.Rule fenceAndHoldReady() {
    var late = hold(READY);
    var _ = follower.primary().call(Service::promote);
    awaitSent("the follower is ready", READY);
    return late;
  }

  void assertHonouredEverywhere(List<Token> tokens) {
    for (Cluster side : cluster.withPartner()) {
      for (Machine node : side.machines()) {
        tokens.forEach(token -> assertThat(refusalOf(node, after(token))).isEmpty());
      }
    }
  }

  void awaitRole(Cluster side, Role role) {
    side.await(
        "a cluster is " + role, () -> side.primary().isUp() && lineageOf(side).role() == role);
  }

  static Lineage lineageOf(Cluster side) {
    return side.primary().store().lineage();
  }

  static Predicate<Packet> askTurn(Predicate<AskTurn> test) {
    return packet ->
        packet.message() instanceof FollowMessage.Across(_, _, AskTurn ask) && test.test(ask);
  }
}
