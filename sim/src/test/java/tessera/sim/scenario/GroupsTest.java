package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Service;
import tessera.cluster.env.DirectoryMessage;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.TakeoverMessage;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogPosition;
import tessera.store.write.WriteOutcome.Saved;

/** How the groups of a partitioned cluster form, find each other and are operated. */
class GroupsTest extends Scenario {
  private static final Layout TWO_PARTITIONS = Layout.of(3).withPartitions(2);

  @Test
  void nodesPlaceThemselvesAndReturnToTheirPlacesWithEmptyDisks() {
    cluster = new Cluster(world, TWO_PARTITIONS);
    cluster.machines().forEach(Machine::leavePlacementToTheCluster);
    cluster.machines().forEach(Machine::start);
    cluster.awaitHealthy();
    cluster.save(W);
    assertThat(cluster.groups()).allMatch(group -> group.machines().size() == 3);
    List<Machine> row = cluster.groups().stream().map(SimulatedGroup::leader).toList();

    for (Machine emptied : row.reversed()) {
      emptied.wipe();
      emptied.start();
    }
    cluster.awaitHealthy();

    assertThat(row)
        .map(each -> each.store().identity().groupId())
        .isEqualTo(GroupId.primaryOf(2).allGroups());
  }

  @Test
  void placingCountsRestoredNodesThatHaveYetToStart() {
    cluster = new Cluster(world, TWO_PARTITIONS);
    List<GroupId> groups = GroupId.primaryOf(2).allGroups();
    for (GroupId group : groups.subList(0, 2)) {
      Roster restored = Roster.restored(new Epoch(1), "restored" + group.partition(), 1);
      cluster
          .coordinator()
          .rollBackTo(
              new Versioned(cluster.coordinator().current(group).record().with(restored), 0));
    }
    List<Machine> empty = cluster.machines().subList(0, 3);
    Machine early = cluster.machines().getLast();
    early.choosePartition(OptionalInt.of(1));
    early.start();
    empty.forEach(Machine::leavePlacementToTheCluster);
    empty.forEach(Machine::start);
    cluster.await(
        "they are placed",
        () -> empty.stream().allMatch(each -> each.store().identity().clusterId() != 0));

    assertThat(empty)
        .map(each -> each.store().identity().groupId())
        .as("their groups")
        .containsExactlyInAnyOrderElementsOf(groups);
  }

  @Test
  void nodesKeepTheirPlacesWhenTheCoordinatorsLoseThem() {
    assertEmptiedNodesReturnToTheirPlacesAfterALoss(A_WHILE, 2);
  }

  @Test
  void soDoesOneThatIsEmptiedAtThatMoment() {
    assertEmptiedNodesReturnToTheirPlacesAfterALoss(Duration.ZERO, 1);
  }

  /** They are replicas, which no roster names. */
  private void assertEmptiedNodesReturnToTheirPlacesAfterALoss(Duration after, int nodes) {
    start(Layout.of(5).withPartitions(2));
    List<SimulatedGroup> groups = cluster.groups().reversed().subList(0, nodes);
    List<Machine> emptied =
        groups.stream()
            .flatMap(
                group ->
                    group.machines().stream().filter(each -> !group.roster().lists(each.name())))
            .toList();
    cluster.coordinator().loseAll();
    cluster.runFor(after);
    emptied.forEach(Machine::wipe);
    for (Machine node : emptied) {
      node.leavePlacementToTheCluster();
      node.start();
      cluster.await("it is placed", () -> node.store().identity().clusterId() != 0);
    }

    assertThat(emptied)
        .map(each -> each.store().identity().groupId())
        .as("their groups")
        .isEqualTo(groups.stream().map(SimulatedGroup::id).toList());
  }

  @Test
  void aDiskOfAnotherPartitionDoesNotStart() {
    start(TWO_PARTITIONS);
    Machine node = cluster.partition(0).standbys().getFirst();

    node.rollBack(cluster.partition(1).leader().backup());

    assertThatThrownBy(node::start)
        .hasStackTraceContaining("belongs to partition 1 of 2, and not to partition 0");
  }

  @Test
  void aNodeMovesOnlyOnceItHasBeenRemoved() {
    start(TWO_PARTITIONS);
    Machine node = cluster.partition(0).standbys().getFirst();
    node.wipe();
    node.choosePartition(OptionalInt.of(1));

    node.start();
    cluster.runFor(ofSeconds(20));
    assertThat(node.takesPart()).isFalse();
    assertThat(node.store().identity().clusterId()).isZero();

    node.kill();
    String removed = cluster.await(p.call(service -> service.remove(node.name())));
    assertThat(removed).isEqualTo(node.name());
    node.start();
    cluster.awaitHealthy();
    assertThat(cluster.partition(1).machines()).contains(node);
  }

  @Test
  void noOtherGroupCanRaiseANodesEpoch() {
    start(TWO_PARTITIONS);
    Machine builder = cluster.partition(0).leader();
    Epoch before = builder.store().identity().promised();
    Member primary = p.self().orElseThrow();
    var stranger = new Member("x", 1, 1, "x", "x", "", new GroupId(0, 3));

    for (Member sender : List.of(primary, stranger)) {
      for (Message message :
          List.of(
              new DirectoryMessage.AskLeader(),
              new TakeoverMessage.Fence(roster().claimedBy(sender).claimedBy(sender)))) {
        cluster
            .network()
            .from(p.name())
            .send(
                builder.name(),
                new Envelope(p.store().identity().clusterId(), sender, before.next(), message));
      }
    }
    cluster.runFor(ofSeconds(1));

    assertThat(builder.store().identity().promised()).isEqualTo(before);
  }

  @Test
  void aNodeThatRestartsWhileTheCoordinatorsAreDownFindsEveryGroup() {
    start(TWO_PARTITIONS);
    cluster.runFor(ofSeconds(3));
    Machine node = cluster.partition(0).standbys().getFirst();
    cluster.coordinator().impose(Fate.LOST, _ -> true);
    cluster.runFor(ofSeconds(70));

    node.restart();
    cluster.runFor(ofSeconds(4));

    assertThat(cluster.await(cluster.put(node, W))).isInstanceOf(Saved.class);
    assertThat(statusOn(node).nodes()).hasSize(9).allMatch(ClusterStatus.Entry::serving);
  }

  @Test
  void aPartitionWhoseFirstEpochIsLaterThanThePrimarysServesAtOnce() {
    cluster = new Cluster(world, TWO_PARTITIONS);
    SimulatedGroup early = cluster.partition(0);
    early.machines().forEach(Machine::start);
    cluster.await("a node claims the first epoch", () -> early.roster().candidate() != null);
    cluster.machine(early.roster().candidate()).restart();
    cluster.await("it has a builder", () -> early.roster().primary().isPresent());
    assertThat(early.leader().store().log().epochAt(LogPosition.START.next()).value())
        .isGreaterThan(1);
    cluster.runFor(ofSeconds(1));

    cluster.machines().forEach(Machine::start);
    cluster.runFor(ofSeconds(8));

    assertThat(cluster.machines()).allMatch(Machine::isServing);
  }

  @Test
  void writesAreBackInThreeSecondsWhenEveryLeaderLosesPower() {
    start(TWO_PARTITIONS);
    cluster.runFor(ofSeconds(3));
    Machine node = cluster.partition(1).standbys().getLast();

    cluster.groups().forEach(group -> group.leader().cutPower());
    cluster.runFor(ofMillis(2800));
    var writes = IntStream.range(0, 8).mapToObj(i -> cluster.put(node, "listing-" + i)).toList();
    cluster.runFor(ofMillis(200));

    assertThat(writes).allMatch(write -> write.getNow(null) instanceof Saved);
  }

  @Test
  void onlyLeadersAskAfterOtherGroups() {
    start(TWO_PARTITIONS);
    cluster.runFor(ofSeconds(3));

    List<Packet> questions =
        watch(
            carrying(DirectoryMessage.AskLeader.class)
                .or(carrying(DirectoryMessage.AskMembers.class)));
    cluster.runFor(ofSeconds(5));

    assertThat(questions)
        .allMatch(
            sentBy(cluster.groups().stream().map(SimulatedGroup::leader).toArray(Machine[]::new)))
        .hasSizeBetween(80, 130);
  }

  @Test
  void anyNodeListsAllGroupsAndNamesTheOneThatIsDown() {
    start(TWO_PARTITIONS);
    IntStream.range(0, 9).forEach(i -> cluster.save("listing-" + i));
    cluster.runFor(ofSeconds(3));
    Machine asked = cluster.partition(0).standbys().getFirst();

    ClusterStatus whole = statusOn(asked);
    assertThat(whole.primary()).isEqualTo(p.name());
    assertThat(whole.canFailOver()).isTrue();
    assertThat(whole.listings()).isEqualTo(10);

    List<Machine> down = cluster.partition(1).machines();
    down.forEach(Machine::kill);
    IntStream.range(0, 9)
        .forEach(
            i -> {
              var _ = cluster.put(p, "later-" + i);
            });
    cluster.runFor(ofSeconds(90));

    ClusterStatus broken = statusOn(asked);
    assertThat(broken.nodes()).hasSize(9);
    assertThat(broken.listings()).isNull();
    assertThat(broken.canFailOver()).isFalse();
    assertThat(broken.cannotFailOverBecause()).contains("partition 1");
    assertThat(broken.waitingFor()).map(cluster::machine).isEqualTo(down);
  }

  @Test
  void aHandoverGoesToItsSuccessorsGroup() {
    start(TWO_PARTITIONS);
    cluster.runFor(ofSeconds(3));
    Machine asked = cluster.partition(0).leader();
    Machine successor = cluster.partition(1).standbys().getLast();

    cluster.await(asked.call(service -> service.handOver(successor.name(), Caller.PATIENT)));
    assertThat(cluster.groups()).map(SimulatedGroup::leader).containsExactly(p, asked, successor);

    String next = cluster.await(asked.call(service -> service.handOver(null, Caller.PATIENT)));
    assertThat(cluster.primary()).isIn(s1, s2).isEqualTo(cluster.machine(next));
    assertThat(cluster.partition(0).leader()).isEqualTo(asked);
  }

  @Test
  void recoveriesAreRefusedByName() {
    start(TWO_PARTITIONS);

    assertThatThrownBy(
            () -> cluster.await(p.call(service -> service.forceRecovery(Set.of(), Caller.PATIENT))))
        .hasMessageContaining("is not waiting for any node");
    assertThatThrownBy(
            () ->
                cluster.await(
                    p.call(service -> service.foundCluster(Set.of(), Set.of(), Caller.PATIENT))))
        .hasMessageContaining("the cluster is not waiting");
  }

  private ClusterStatus statusOn(Machine node) {
    return cluster.await(node.call(Service::cluster));
  }
}
