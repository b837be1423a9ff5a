package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.env.AdminMessage.AskHandOver;
import tessera.cluster.env.LinkMessage.Ping;
import tessera.cluster.env.LinkMessage.Via;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** One link or one machine's network fails. Reads and writes come back while the fault lasts. */
class SickLinkTest extends PartitionScenario {
  private static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, ofSeconds(1));

  enum End {
    PRIMARY,
    PRIMARYS_STANDBY,
    BUILDER,
    BUILDERS_STANDBY
  }

  enum Fault {
    CUT,
    ONE_WAY_CUT,
    LARGE_PACKETS_LOST
  }

  private final Random random = new Random(1);

  static Stream<Arguments> links() {
    return Stream.of(Fault.values())
        .flatMap(fault -> Stream.of(End.values()).flatMap(from -> linksOf(from, fault)));
  }

  private static Stream<Arguments> linksOf(End from, Fault fault) {
    return Stream.of(End.values())
        .filter(to -> fault == Fault.CUT ? from.compareTo(to) < 0 : from != to)
        .map(to -> Arguments.of(fault, from, to));
  }

  @ParameterizedTest
  @MethodSource("links")
  void everyNodeReadsAndWritesPastOneLink(Fault fault, End from, End to) {
    start();
    strike(fault, machine(from), machine(to));
    loadFor(ofSeconds(8));
    assertAllWork(cluster.running());

    recover();
    cluster.runFor(ofSeconds(2));
    var leftovers = watch(carrying(Via.class).or(carrying(Ping.class)));
    assertAllWork(cluster.running());
    assertThat(leftovers).as("detours and pings, once the link is back").isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aStandbyOfOnePartitionWorksPastItsLinkToThePrimary(Fault fault) {
    start(3);
    strike(fault, s1, p);
    loadFor(ofSeconds(8));
    assertAllWork(cluster.running());
    for (Machine asked : cluster.running()) {
      assertThat(statusAt(asked).tolerance().nodes()).as("what %s could lose", asked).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void theOthersWorkWhenANodeGetsNoLargePackets(End end) {
    start();
    Machine sick = machine(end);
    cluster.network().loseLarge(sentTo(sick));
    loadFor(A_WHILE);
    assertAllWork(allBut(sick));
  }

  @ParameterizedTest
  @EnumSource
  void theOthersWorkWhenANodeSendsNoLargePackets(End end) {
    start();
    Machine sick = machine(end);
    cluster.network().loseLarge(sentBy(sick));
    loadFor(ofSeconds(30));
    assertAllWork(allBut(sick));
  }

  @Test
  void thePrimaryOfThreeNodesHandsOverWhenItGetsNoLargePackets() {
    start(3);
    cluster.network().loseLarge(sentTo(p));
    loadFor(A_WHILE);
    assertAllWork(allBut(p));
  }

  @Test
  void twoNodesWhoseLargePacketsReachOnlyEachOtherLeaveThePrimaryBe() {
    start(4);
    cluster.network().loseLarge(sentBy(s2).or(sentBy(s3)).and(sentTo(p).or(sentTo(s1))));
    var asks = watch(carrying(AskHandOver.class));
    loadFor(ofSeconds(30));
    assertThat(asks).isEmpty();
    assertAllWork(List.of(p, s1));
  }

  @Test
  void theRolesComeToRestWhenAllLinksLoseLargePackets() {
    start();
    cluster.network().loseLarge(_ -> true);
    loadFor(ofSeconds(40));
    List<Epoch> before = epochs();
    loadFor(ofSeconds(40));
    assertThat(epochs()).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource
  void aLinkThatFlapsKeepsItsDetourUntilItIsSteady(Fault fault) {
    start();
    for (int flap = 0; flap < 8; flap++) {
      var down = strike(fault, p, builder);
      if (flap >= 2) {
        assertAllWork(List.of(p, builder));
      }
      loadFor(ofSeconds(5));
      down.lift();
      cluster.runFor(ofSeconds(2));
    }

    cluster.runFor(ofSeconds(20));
    var leftovers = watch(carrying(Via.class).or(carrying(Ping.class)));
    assertAllWork(cluster.running());
    assertThat(leftovers).as("detours and pings, once the link is steady").isEmpty();
  }

  @Test
  void aLinkThatIsNeverDownLongEnoughToEndAConnectionGetsADetour() {
    start();
    for (int flap = 0; flap < 6; flap++) {
      var down = cluster.network().hold(around(p).and(around(builder)));
      var outcome = writeThrough(p);
      cluster.runFor(ofMillis(500));
      if (flap >= 2) {
        assertThat(outcome.getNow(null)).as("a write in flap %d", flap).isInstanceOf(Saved.class);
      }
      cluster.runFor(ofMillis(1300));
      down.lift();
      cluster.runFor(ofMillis(300));
    }
  }

  @Test
  void aLinkThatFlapsSlowlyEarnsALongerTrialAndIsNamed() {
    start();
    for (int flap = 0; flap < 3; flap++) {
      var down = strike(Fault.CUT, p, builder);
      loadFor(ofSeconds(5));
      down.lift();
      cluster.runFor(ofSeconds(20));
    }
    assertThat(statusAt(s1).nodes())
        .filteredOn(node -> node.name().equals(p.name()))
        .singleElement()
        .satisfies(
            node ->
                assertThat(node.trouble()).contains("has a flapping link to " + builder.name()));

    strike(Fault.CUT, p, builder);

    assertAllWork(List.of(p, builder));
  }

  @Test
  void aDetourIsNamedAndIsReplacedWhenItsNodeIsLost() {
    start();
    strike(Fault.CUT, p, builder);
    loadFor(ofSeconds(5));
    assertAllWork(cluster.running());
    var detoured = watch(sentBy(p).and(carrying(Via.class)));
    cluster.runFor(A_MOMENT);
    assertThat(detoured).isNotEmpty();
    Machine relay = cluster.machine(detoured.getFirst().to());
    assertThat(statusAt(s1).nodes())
        .filteredOn(node -> node.name().equals(p.name()))
        .extracting(ClusterStatus.Entry::trouble)
        .containsExactly(
            "has no link to %s (reached by way of %s)".formatted(builder.name(), relay.name()));

    relay.cutPower();
    loadFor(ofSeconds(4));
    assertAllWork(cluster.running());
  }

  @Test
  void aLinkThatHealsIsUsedAgainThoughItsOnlyRelayIsLost() {
    start(3);
    var down = strike(Fault.CUT, s1, p);
    loadFor(ofSeconds(8));
    assertAllWork(cluster.running());

    s2.cutPower();
    down.lift();

    loadFor(A_WHILE);
    assertAllWork(cluster.running());
  }

  @Test
  void aLinkBetweenGroupsThatHealsIsUsedAgainThoughEveryDetourIsCut() {
    start();
    var down = strike(Fault.CUT, p, builder);
    loadFor(ofSeconds(8));
    assertAllWork(cluster.running());

    drop(carrying(Via.class));
    down.lift();

    loadFor(ofSeconds(4));
    assertAllWork(cluster.running());
  }

  @Test
  void aStandbyThatReachesOnlyTheCoordinatorsDeposesNobody() {
    assertNobodyIsDeposedBy(standby -> around(standby));
  }

  @Test
  void aStandbyThatOnlyTheCoordinatorsReachDeposesNobody() {
    assertNobodyIsDeposedBy(standby -> sentTo(standby));
  }

  private void assertNobodyIsDeposedBy(Function<Machine, Predicate<Packet>> isolation) {
    start(Layout.of(2).withPartitions(2));
    for (Machine isolated : List.of(machine(End.BUILDERS_STANDBY), s1)) {
      List<Epoch> before = epochs();
      drop(isolation.apply(isolated));
      cluster.runFor(A_WHILE);
      assertThat(epochs()).as("the epochs, under working leaders").isEqualTo(before);
      assertThat(allBut(isolated)).allMatch(Machine::isServing);
      recover();
    }
  }

  private Machine machine(End end) {
    return switch (end) {
      case PRIMARY -> p;
      case PRIMARYS_STANDBY -> s1;
      case BUILDER -> builder;
      case BUILDERS_STANDBY -> cluster.partition(0).standbys().getFirst();
    };
  }

  private SimulatedNetwork.Rule strike(Fault fault, Machine from, Machine to) {
    return switch (fault) {
      case CUT -> drop(around(from).and(around(to)));
      case ONE_WAY_CUT -> drop(sentBy(from).and(sentTo(to)));
      case LARGE_PACKETS_LOST -> cluster.network().loseLarge(sentBy(from).and(sentTo(to)));
    };
  }

  private void loadFor(Duration time) {
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      for (Machine node : cluster.running()) {
        var _ = writeThrough(node);
        cluster.runFor(ofMillis(100));
      }
    }
  }

  private void assertAllWork(List<Machine> nodes) {
    for (Machine node : nodes) {
      var outcome = writeThrough(node);
      cluster.runFor(ofMillis(500));
      assertThat(outcome.getNow(null)).as("a write through %s", node).isInstanceOf(Saved.class);
      assertThat(refusalOf(node, FRESH)).as("the refusal of a read on %s", node).isEmpty();
    }
  }

  /** A listing for each partition, which no compression fits into one packet. */
  private CompletableFuture<WriteOutcome> writeThrough(Machine node) {
    byte[] noise = new byte[2_000];
    random.nextBytes(noise);
    String picture = HexFormat.of().formatHex(noise);
    String body =
        Stream.of(A, B)
            .map(id -> "{\"put\":{\"id\":\"%s\",\"picture\":\"%s\"}}".formatted(id, picture))
            .collect(joining("\n"));
    return node.call(service -> service.write(body.getBytes(UTF_8), null));
  }

  private ClusterStatus statusAt(Machine asked) {
    return cluster.await(asked.call(Service::cluster));
  }

  private List<Epoch> epochs() {
    return List.of(roster().epoch(), cluster.partition(0).roster().epoch());
  }

  private List<Machine> allBut(Machine sick) {
    return cluster.running().stream().filter(node -> !node.equals(sick)).toList();
  }
}
