package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.RoundMessage;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedNetwork.Packet;

/** All of a follower's groups go from one whole state of the source to the next. */
class PartitionedFollowerTest extends FollowerScenario {
  PartitionedFollowerTest() {
    partitions = 2;
  }

  @Test
  void noGroupGoesOnWhileOneLacksItsShare() {
    startBoth();
    long before = freshSeq(follower.primary());
    drop(link.and(sentTo(follower.partition(1).leader())));

    saveBatch();
    cluster.await(p.call(node -> node.settle("never")));
    cluster.runFor(ofSeconds(1));

    assertThat(follower.machines())
        .as("the follower's nodes")
        .allMatch(node -> seqOf(node) == before);
    cluster.heal();
    assertLevel();
  }

  @Test
  void anOldSourceWhoseDisksAreAllFromBeforeThePromotionCopiesAnew() {
    startBoth();
    saveBatch();
    assertLevel();
    var old = backUp(cluster);
    promote();
    saveBatch();
    follower.leaveFaultModel();
    old.forEach(Machine::rollBack);
    follower.groups().forEach(group -> group.machines().getLast().wipe());

    follower.machines().forEach(Machine::start);
    saveBatch();

    assertLevel();
  }

  @Test
  void aCopyCountsOnlyOnceItsGroupHasCommittedIt() {
    startBoth();
    long before = freshSeq(follower.primary());
    Machine builder = follower.partition(1).leader();
    drop(Cluster.sentBy(builder).and(carrying(LogMessage.Append.class)));

    saveBatch();
    cluster.runFor(ofMillis(400));

    assertThat(seqOf(follower.primary())).as("the follower's seq").isEqualTo(before);
    builder.cutPower();
    cluster.heal();
    builder.start();
    assertLevel();
  }

  @Test
  void whileOneImageIsLackingTheOldStateStaysWhole() {
    startBoth();
    long before = freshSeq(follower.primary());
    var cut = drop(link);
    writeFor(ofSeconds(12));
    drop(across(FileMessage.Chunk.class).and(sentTo(follower.partition(1).leader())));
    cut.lift();

    follower.await(
        "one has its image",
        () -> follower.partition(0).leader().store().rounds().preparedAttempt().isPresent());
    cluster.runFor(ofSeconds(1));
    assertThat(follower.machines())
        .as("the follower's nodes")
        .allMatch(node -> seqOf(node) == before);

    follower.machines().forEach(Machine::restart);
    cluster.heal();
    assertLevel();
  }

  @Test
  void theFollowerIsNotReadyWhileAPartitionLacksTheFence() {
    startBoth();
    drop(sentTo(follower.partition(1).leader()).and(Cluster.carrying(RoundMessage.Deliver.class)));
    List<Packet> ready = watch(READY);

    var _ = follower.primary().call(Service::promote);
    cluster.await("the follower has the fence", () -> lineageOf(follower).heir() != 0);
    cluster.runFor(ofSeconds(1));

    assertThat(ready).as("the follower's word that it is ready").isEmpty();
  }

  @Test
  void aPartitionCanBeRecoveredThoughARoundWaitsForIt() {
    startBoth();
    SimulatedGroup group = follower.partition(1);
    drop(link.and(sentTo(group.machines().toArray(Machine[]::new))));
    saveBatch();
    cluster.runFor(ofMillis(500));
    Machine lost = group.leader();
    List<Machine> left = group.machines().stream().filter(node -> !node.equals(lost)).toList();
    group.machines().forEach(Machine::kill);
    left.getLast().wipe();
    cluster.heal();
    boot(left.toArray(Machine[]::new));
    cluster.runFor(A_WHILE);

    follower.await(left.getFirst().call(node -> node.forceRecovery(Set.of(lost.name()))));

    lost.start();
    assertLevel();
  }

  @Test
  void aFollowerThatCommitsSlowlyStillCatchesUp() {
    startBoth();
    follower.machines().forEach(node -> node.delaySyncs(ofMillis(60)));

    for (int write = 0; write < 300; write++) {
      timeToSave(p, "id" + write);
    }
    cluster.runFor(ofSeconds(4));

    assertThat(seqOf(follower.primary())).as("the follower's seq").isEqualTo(seqOf(p));
  }

  @Test
  void oneGroupCanHoldTwoPartitionsWhosePartsHaveTheSameNames() {
    start(Layout.of(2).withPartitions(partitions));
    saveBatch();

    startFollower(cluster.layout().withPartitions(1));
    writeFor(ofSeconds(2));

    assertLevel();
  }
}
