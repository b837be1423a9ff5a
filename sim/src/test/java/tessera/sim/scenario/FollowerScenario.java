package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.Message;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.read.Snapshot;

/** A cluster and its follower, 70 ms apart, with one partition and with two. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
abstract class FollowerScenario extends Scenario {
  static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, Duration.ofSeconds(2));

  @Parameter int partitions = 1;
  Cluster follower;
  Predicate<Packet> link;

  void startBoth() {
    start(Layout.of(3).withPartitions(partitions));
    startFollower();
  }

  void startFollower() {
    follower = cluster.newFollower(cluster.layout());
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
}
