package tessera.sim.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.env.Network.Envelope;
import tessera.sim.world.SimulatedCoordinator;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.World;
import tessera.store.config.ConfigChange;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogId;
import tessera.store.part.Blob;
import tessera.verify.history.History.FloorChange;

/** Bugs that random seeds found, as scripts: any change to the code gives a seed another run. */
class FoundBySimulationTest {
  private static final Tuning EVERY_MERGE_IS_A_FILE =
      new Tuning(ofMillis(10), 32 << 10, 1, 2, 8 << 10);

  @AutoClose private final World world = new World(1);

  @Test
  void aTakeoverWastesNoPollOnAGroupThatHasJustGrown() {
    // Whether the survivors have heard of the new group depends on the network's delays.
    for (int seed = 1; seed <= 8; seed++) {
      try (World each = new World(seed)) {
        loseTwoAsAFourthIsListed(each);
      }
    }
  }

  private static void loseTwoAsAFourthIsListed(World world) {
    Cluster cluster = Cluster.running(world, Layout.of(4));
    Machine primary = cluster.primary();
    Machine late = cluster.standbys().getLast();
    late.kill();
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.standbys()).hasSize(2);
    Machine standby = cluster.standbys().getFirst();
    late.start();
    cluster.await("it is listed", () -> cluster.coordinator().roster().lists(late.name()));
    var before = cluster.coordinator().roster().epoch();
    primary.cutPower();
    standby.cutPower();

    cluster.runFor(ofMillis(2500));

    assertThat(cluster.coordinator().roster().epoch()).as("the epoch claimed").isNotEqualTo(before);
  }

  @Test
  void aNodeFollowsTheNextRunOfAParentThatItHadShunned() {
    Cluster cluster = Cluster.running(world, Layout.of(2));
    Machine primary = cluster.primary();
    cluster.network().drop(carrying(Append.class));
    logWithoutCommit(cluster, primary, "makes-the-best-log");
    // Or the standby would take over alone, and follow nobody.
    cluster.coordinator().impose(Fate.REFUSED, call -> call.kind() == Kind.COMPARE_AND_SET);
    primary.cutPower();
    cluster.runFor(ofSeconds(3));
    cluster.heal();
    primary.start();

    cluster.awaitHealthy();
    assertThat(cluster.primary()).isEqualTo(primary);
  }

  @Test
  void aReplicaCopiesAfreshWhenTheFileThatItAwaitsIsReclaimed() {
    Cluster cluster = Cluster.running(world, Layout.of(5).with(EVERY_MERGE_IS_A_FILE));
    Machine replica = cluster.replicas().getFirst();
    cluster.network().drop(sentBy(replica).and(carrying(AskChunk.class)));
    for (int i = 0; i < 20; i++) {
      cluster.save("listing-" + i);
      cluster.runFor(ofMillis(500));
    }
    cluster.runFor(cluster.layout().limits().maxPinAge().multipliedBy(2));
    assertThat(cluster.primary().store().log().retainedAfter())
        .isGreaterThan(replica.store().log().last().position());
    cluster.heal();

    cluster.awaitHealthy();
    assertThat(cluster.holds(replica, "listing-19")).isTrue();
  }

  @Test
  void theCheckerLearnsOfEveryChangeThatNodesOnceDamagedCommitInOneTask() {
    Cluster cluster = Cluster.running(world, Layout.of(2));
    cluster.runFor(ofSeconds(3));
    long seq = cluster.save("first").token().seq();
    cluster.machines().forEach(each -> each.flipByte("identity", 0));

    SimulatedNetwork.Rule acks = cluster.network().drop(carrying(Ack.class));
    for (ConfigChange change :
        List.of(
            ConfigChange.SetLimits.ofFloor(10L, null),
            ConfigChange.SetLimits.ofFloor(20L, null),
            new ConfigChange.SetSynonyms("[{\"words\":[\"old\",\"stale\"]}]", null),
            new ConfigChange.SetSynonyms("[]", null))) {
      var _ = cluster.primary().call(node -> node.reconfigure(change));
      cluster.runFor(ofMillis(50));
    }
    assertThat(cluster.primary().store().snapshots().newestSeq()).isEqualTo(seq);
    acks.lift();
    assertThat(cluster.save("last").token().seq()).isEqualTo(seq + 5);

    assertThat(cluster.floorChanges())
        .containsExactly(new FloorChange(seq + 1, 10), new FloorChange(seq + 2, 20));
    assertThat(cluster.synonymChanges()).containsOnlyKeys(seq + 3, seq + 4);
  }

  /** The seed reached this by two restarts and a full disk; here the refusal is made up. */
  @Test
  void aStandbyKeepsALogThatReachesPastAnImage() {
    Cluster cluster = Cluster.running(world, Layout.of(2));
    Machine standby = cluster.standbys().getFirst();
    SimulatedNetwork network = cluster.network();
    List<Packet> packets = new ArrayList<>();
    network.observe(packets::add);

    SimulatedNetwork.Rule acks = network.hold(carrying(Ack.class));
    LogId first = logWithoutCommit(cluster, standby, "first");
    LogId second = logWithoutCommit(cluster, standby, "second");
    network.drop(
        packet -> packet.message() instanceof Ack ack && ack.durable().isAfter(first.position()));
    network.drop(carrying(Append.class));
    acks.lift();
    cluster.await(
        "the first commits", () -> cluster.primary().store().log().committed().equals(first));

    declineAsReclaimed(network, packets);
    cluster.runFor(ofSeconds(1));

    assertThat(packets).anyMatch(sentTo(standby).and(carrying(ImageReply.class)));
    assertThat(standby.store().log().last()).isEqualTo(second);
  }

  @Test
  void aNodeWhoseCopyProvesDamagedAsItIsInstalledStopsServingAtOnce() {
    Cluster cluster = Cluster.running(world, Layout.of(5).with(EVERY_MERGE_IS_A_FILE));
    Machine replica = cluster.replicas().getFirst();
    List<Packet> packets = new ArrayList<>();
    cluster.network().observe(packets::add);
    for (int i = 0; i < 4; i++) {
      cluster.save("listing-" + i);
    }
    cluster.runFor(ofSeconds(8));
    cluster.network().drop(sentTo(replica).and(carrying(Append.class)));
    cluster.save("missed");
    cluster.runFor(ofMillis(300));

    Blob held = cluster.primary().store().images().largeBlobs().getFirst();
    SimulatedNetwork.Rule image =
        cluster
            .network()
            .hold(
                packet ->
                    packet.message() instanceof Chunk chunk
                        && chunk.blob().name().startsWith("image-"));
    declineAsReclaimed(cluster.network(), packets.stream().filter(sentTo(replica)).toList());
    cluster.await(
        "only the checkpoint is lacking",
        () -> image.caught() > 0 && replica.store().blobs().holds(held));
    replica.flipByte(held.name(), (int) held.lengthBytes() - 1);
    image.lift();

    cluster.await("it has given up its log", () -> replica.store().config().isEmpty());
    assertThat(replica.isServing()).isFalse();
    cluster.heal();
    cluster.awaitHealthy();
    assertThat(cluster.holds(replica, "missed")).isTrue();
  }

  @Test
  void nodesThatWaitForEvidenceNoticeAChangeThatLandedLate() {
    Cluster cluster = Cluster.running(world, Layout.of(4));
    Machine primary = cluster.primary();
    SimulatedCoordinator.Rule change =
        cluster.coordinator().impose(Fate.HELD, call -> call.kind() == Kind.COMPARE_AND_SET);
    cluster.standbys().getFirst().kill();
    cluster.await("the primary tries to drop its dead standby", () -> change.caught() > 0);
    primary.cutPower();
    change.lift();

    cluster.awaitPrimaryOtherThan(primary);
    cluster.save("kettle");
  }

  @Test
  void aCandidateAdoptsTheOneOfTwoEqualLogsThatReachesBackFarEnough() {
    Cluster cluster = Cluster.running(world, Layout.of(4).withTwoStandbys());
    Machine primary = cluster.primary();
    Machine keeper = cluster.replicas().getFirst();
    Machine other = cluster.standbys().getLast();
    keeper.loop().stall(Lane.MAINTENANCE);
    cluster.save("kettle");
    cluster.runFor(ofSeconds(10));
    assertThat(other.store().log().retainedAfter())
        .isGreaterThan(keeper.store().log().retainedAfter());

    List<Machine> wiped = List.of(primary, cluster.standbys().getFirst());
    wiped.forEach(Machine::wipe);
    cluster.runFor(ofSeconds(2));
    wiped.forEach(Machine::start);
    cluster.network().slow(sentBy(keeper), ofMillis(20));
    cluster.runFor(ofSeconds(2));
    cluster.await(primary.call(Service::forceRecovery));
    assertThat(cluster.holds(cluster.primary(), "kettle")).isTrue();
  }

  private static LogId logWithoutCommit(Cluster cluster, Machine holder, String id) {
    LogId before = holder.store().log().last();
    var _ = cluster.put(cluster.primary(), id);
    cluster.await(
        holder + " syncs " + id, () -> holder.store().log().durable().isAfter(before.position()));
    return holder.store().log().last();
  }

  /** Ends the last of these streams of records as if its parent no longer had the next. */
  private static void declineAsReclaimed(SimulatedNetwork network, List<Packet> packets) {
    Packet stream = packets.stream().filter(carrying(Append.class)).toList().getLast();
    Envelope from = stream.envelope();
    Decline reclaimed =
        new Decline(((Append) stream.message()).session(), Decline.Reason.RECLAIMED);
    network
        .from(stream.from())
        .send(stream.to(), new Envelope(from.clusterId(), from.from(), from.epoch(), reclaimed));
  }
}
