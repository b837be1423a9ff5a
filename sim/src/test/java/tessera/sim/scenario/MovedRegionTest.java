package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cluster.api.PromotionTerms.SOURCE_IS_GONE;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.FollowMessage.AskIfDeposed;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Lineage.Role;
import tessera.store.write.WriteOutcome;

/** An old region that the new owner does not call learns of its deposing by asking. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class MovedRegionTest extends FollowerScenario {
  private static final Layout THREE = Layout.of(3);

  /** The machine at a new address for each of the source's. */
  private final Map<Machine, Machine> spares = new LinkedHashMap<>();

  @Test
  void itComesBackWithOnlyNewAddresses() {
    startWithSpares();
    spares.keySet().forEach(Machine::cutPower);
    force();

    comeBackElsewhere();

    follower.await("the old region is deposed", follower::isDeposed);
    awaitDeposed();
    for (Machine node : spares.values()) {
      assertThat(refusalOf(follower.await(follower.put(node, W)))).isEqualTo(Code.UNAVAILABLE);
    }
  }

  @Test
  void anyNodeOfTheNewOwnerWillDo() {
    startWithSpares();
    spares.keySet().forEach(Machine::cutPower);
    force();
    drop(across(AskIfDeposed.class).and(Cluster.sentTo(cluster.primary())));

    comeBackElsewhere();

    follower.await("the old region is deposed", follower::isDeposed);
  }

  @Test
  void itIsDeposedThoughAnOperatorCalledItGone() {
    startBoth();
    var cut = drop(link);
    force();
    ask(cluster, SOURCE_IS_GONE);

    cut.lift();
    cluster.runFor(ofSeconds(3));

    assertThat(follower.isDeposed()).as("the old region is deposed").isTrue();
  }

  @Test
  void anHeirAsksItsFormerSourceThoughThatNeverSpokeAsAFollower() {
    startBoth();
    drop(across(FollowMessage.Follower.class));
    promote();
    var cut = drop(link);
    force();
    ask(cluster, SOURCE_IS_GONE);

    cut.lift();
    cluster.runFor(ofSeconds(3));

    assertThat(follower.isDeposed()).as("the old region is deposed").isTrue();
  }

  @Test
  void anHeirThatWasNotForcedDeposesNobody() {
    startBoth();
    promote();
    List<Packet> asks = watch(across(AskIfDeposed.class));
    List<Packet> answers = watch(across(FollowMessage.Depose.class));

    cluster.runFor(ofSeconds(5));

    assertThat(asks).isNotEmpty();
    assertThat(answers).as("the answers").isEmpty();
  }

  @Test
  void aSourceWritesWithoutAFollowerThatItCannotReach() {
    startBoth();
    List<Packet> asks = watch(across(AskIfDeposed.class).and(Cluster.sentBy(p)));

    follower.machines().forEach(Machine::cutPower);
    cluster.machines().forEach(Machine::restart);
    cluster.awaitHealthy();

    assertThat(cluster.await(cluster.put(p, W))).isInstanceOf(WriteOutcome.Saved.class);
    assertThat(asks).isNotEmpty();
  }

  @Test
  void aNewClusterOnTheOldRegionsDisksAsksNobody() {
    startBoth();
    var cut = drop(link);
    force();
    cut.lift();
    awaitDeposed();

    follower.leaveFaultModel();
    Set<String> names = follower.machines().stream().map(Machine::name).collect(Collectors.toSet());
    cluster.await(p.call(node -> node.foundCluster(names, Set.of())));
    List<Packet> asks = watch(across(AskIfDeposed.class).and(Cluster.sentBy(p)));
    cluster.runFor(ofSeconds(3));

    assertThat(asks).as("the new cluster's questions").isEmpty();
    assertThat(p.store().lineage().role()).as("the new cluster's role").isEqualTo(Role.OPEN);
    assertThat(p.isServing()).isTrue();
  }

  private void startWithSpares() {
    cluster = new Cluster(world, Layout.of(6).withPartitions(partitions));
    for (SimulatedGroup group : cluster.groups()) {
      for (int i = 0; i < 3; i++) {
        spares.put(group.machines().get(i), group.machines().get(i + 3));
      }
    }
    spares.keySet().forEach(Machine::start);
    cluster.awaitHealthy();
    cluster.save("first");
    startFollower(THREE.withPartitions(partitions));
    cluster.runFor(ofSeconds(1));
  }

  private void comeBackElsewhere() {
    spares.forEach((old, spare) -> spare.becomeCopyOf(old));
    spares.values().forEach(Machine::start);
  }
}
