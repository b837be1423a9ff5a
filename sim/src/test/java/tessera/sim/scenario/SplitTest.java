package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.LogMessage;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.read.Snapshot;

/** The groups that are cut from one partition pull its bytes across the link only once. */
class SplitTest extends FollowerScenario {
  @Test
  void theFirstCopyAndTheLogCrossOnce() {
    start(Layout.of(2));
    writeFor(ofSeconds(4));
    cluster.runFor(ofSeconds(4));
    List<Packet> sent = watch(across(FileMessage.Chunk.class).or(across(LogMessage.Append.class)));

    startFollower(cluster.layout().withPartitions(4));
    assertLevel();
    assertThat(shareOfOthers(sent)).as("what others pull of the first copy").isLessThan(0.25);

    sent.clear();
    writeFor(ofSeconds(6));
    assertLevel();
    assertThat(shareOfOthers(sent)).as("what others pull of the log").isLessThan(0.05);
  }

  @Test
  void aJoinKnowsTheChangesFromBeforeASplit() {
    Layout whole = Layout.of(2);
    whole = whole.with(whole.limits().keepingChanges(1 << 20));
    start(whole);
    startFollower(whole.withPartitions(2));
    saveBatch();
    assertLevel();
    long known = knownAfterSeq(cluster);
    promote();

    Cluster joined = cluster.newSecondFollower(whole);
    joined.machines().forEach(Machine::start);
    joined.awaitHealthy();

    assertThat(knownAfterSeq(joined)).as("the seq after which changes are known").isEqualTo(known);
  }

  private static long knownAfterSeq(Cluster side) {
    try (Snapshot snapshot = side.primary().store().snapshots().newest()) {
      return snapshot.manifest().orElseThrow().changes().knownAfterSeq();
    }
  }

  @Test
  void aGroupThatCannotReachTheLenderPullsForItself() {
    start(Layout.of(2));
    startFollower(cluster.layout().withPartitions(2));
    Machine lender = follower.partition(0).leader();
    drop(
        Cluster.sentBy(lender)
            .and(Cluster.carrying(FollowMessage.Across.class))
            .and(link.negate()));

    writeFor(ofSeconds(5));

    assertLevel();
  }

  @Test
  void aGroupThatTheLenderRefusesLeavesASilentNodeOfTheSource() {
    start(Layout.of(3));
    startFollower(cluster.layout().withPartitions(2));
    Machine[] borrowers = follower.primaryGroup().machines().toArray(Machine[]::new);
    Stream.of(borrowers).forEach(Machine::kill);
    writeFor(ofSeconds(3));
    Machine askedFirst =
        cluster.machines().stream().filter(node -> !node.equals(p)).findFirst().orElseThrow();
    drop(Cluster.sentBy(askedFirst).and(Cluster.sentTo(borrowers)));

    Stream.of(borrowers).forEach(Machine::start);

    assertLevel();
  }

  /** What has crossed to all other groups, for each byte that has crossed to the lender's. */
  private double shareOfOthers(List<Packet> sent) {
    var toLender = Cluster.sentTo(follower.partition(0).machines().toArray(Machine[]::new));
    double own = sent.stream().filter(link.and(toLender)).mapToLong(Packet::payloadBytes).sum();
    double all = sent.stream().filter(link).mapToLong(Packet::payloadBytes).sum();
    return (all - own) / own;
  }
}
