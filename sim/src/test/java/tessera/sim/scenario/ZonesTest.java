package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus.Tolerance;
import tessera.cluster.api.Service;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.Network;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.LogPosition;
import tessera.store.write.WriteOutcome.Saved;

/** Where the standbys stand, and how the log travels, among near and far zones. */
class ZonesTest extends Scenario {
  private final Random delays = new Random(1);
  private List<Packet> heartbeats;
  private List<String> far;
  private SimulatedNetwork.Rule distance;

  @ParameterizedTest
  @ValueSource(ints = {13, 90})
  void theLogCrossesOnceAndNeverComesBack(int nodes) {
    startWithAFarZone(nodes);
    assertOneCrossing();
    assertThat(parents().values().stream().collect(Collectors.groupingBy(name -> name)).values())
        .allMatch(children -> children.size() <= 4);
  }

  @Test
  void theStandbysAreNearSoThatLosingOneDoesNotSlowWrites() {
    startWithAFarZone(13);
    assertThat(cluster.standbys()).hasSize(3).noneMatch(this::isFar);
    cluster.standbys().getFirst().pause();
    for (int i = 0; i < 40; i++) {
      long sentNanos = world.nanos();
      cluster.save(W + i);
      assertThat(Duration.ofNanos(world.nanos() - sentNanos)).isLessThan(ofMillis(60));
      cluster.runFor(ofMillis(200));
    }
    assertThat(cluster.standbys()).hasSize(3).noneMatch(this::isFar);
  }

  @Test
  void theZoneServesThroughTheLossOfTheNodeThatBringsItTheLog() {
    startWithAFarZone(13);
    Machine gateway = cluster.machine(crossings().getFirst().getKey());
    gateway.cutPower();
    for (int i = 0; i < 30; i++) {
      writeFor(ofSeconds(1));
      assertThat(cluster.running()).allMatch(Machine::isServing);
    }
    assertOneCrossing();
  }

  @Test
  void aNewPrimaryKeepsTheTreeAndTheStandbysNear() {
    startWithAFarZone(13);
    p.kill();
    cluster.awaitPrimaryOtherThan(p);
    p.start();
    cluster.runFor(ofSeconds(1));
    assertThat(cluster.standbys()).noneMatch(this::isFar);
    cluster.runFor(ofSeconds(8));
    assertOneCrossing();
  }

  @Test
  void aFarStandbyLeavesTheTakeoverToANearOneThoughItsLogIsLonger() {
    startWithAFarStandby();
    var loss = drop(carrying(Append.class).and(packet -> !far.contains(packet.to())));
    var _ = cluster.put(p, W);
    cluster.runFor(ofMillis(300));
    p.kill();
    loss.lift();

    cluster.awaitPrimaryOtherThan(p);

    assertThat(cluster.primary().name()).isNotIn(far);
  }

  @Test
  void aFarNodeThatHadToTakeOverHandsTheRoleBack() {
    startWithAFarStandby();
    List<Machine> near = cluster.machines().stream().filter(each -> !isFar(each)).toList();
    for (Machine node : near) {
      node.kill();
      cluster.runFor(A_WHILE);
    }
    cluster.runFor(ofSeconds(60));
    assertThat(cluster.primary().name()).isIn(far);

    near.forEach(Machine::start);
    cluster.runFor(ofSeconds(30));

    assertThat(cluster.primary()).isIn(near);
    assertThat(timeToSave(cluster.primary(), W)).isLessThan(ofMillis(60));
  }

  @Test
  void theRoleStaysNearThroughRestartsAndHandoversThatNameNobody() {
    startWithAFarStandby();
    for (int round = 0; round < 3; round++) {
      Machine stopped = cluster.primary();
      cluster.await(stopped.stop());
      cluster.awaitPrimaryOtherThan(stopped);
      assertThat(cluster.primary().name()).as("after a stop").isNotIn(far);
      cluster.runFor(ofSeconds(3));
      stopped.start();
      cluster.runFor(ofSeconds(8));

      cluster.await(cluster.primary().call(service -> service.handOver(null, Caller.PATIENT)));
      assertThat(cluster.primary().name()).as("after a handover").isNotIn(far);
      cluster.runFor(ofSeconds(8));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRoleIsNearAfterAPowerCut(boolean everywhere) {
    startWithAFarStandby();
    for (int round = 0; round < 2; round++) {
      List<Machine> struck =
          cluster.machines().stream().filter(each -> everywhere || !isFar(each)).toList();
      struck.forEach(Machine::cutPower);
      cluster.runFor(ofSeconds(3));
      struck.forEach(Machine::start);
      cluster.runFor(ofSeconds(40));

      assertThat(cluster.primary().name()).isNotIn(far);
    }
  }

  @Test
  void soDoesOneThatTookOverBeforeTheDistanceWasMeasured() {
    takeOverAsTheDistanceAppears(/* named= */ false);
  }

  @Test
  void oneThatWasNamedThenKeepsIt() {
    takeOverAsTheDistanceAppears(/* named= */ true);
  }

  private void takeOverAsTheDistanceAppears(boolean named) {
    startInZones(5, 2);
    List<Machine> away =
        cluster.machines().stream()
            .filter(each -> zoneOf(each).equals(zoneOf(cluster.machines().get(1))))
            .toList();
    far = away.stream().map(Machine::name).toList();
    takeOver(cluster.standbys().stream().filter(each -> !isFar(each)).findFirst().orElseThrow());
    cluster.runFor(ofSeconds(5));
    Machine successor = cluster.standbys().stream().filter(this::isFar).findAny().orElseThrow();

    separate();
    if (named) {
      cluster.await(p.call(service -> service.handOver(successor.name(), Caller.PATIENT)));
    } else {
      takeOver(successor);
    }
    writeFor(ofSeconds(40));

    assertThat(isFar(cluster.primary())).as("whether the primary is far").isEqualTo(named);
  }

  @Test
  void aFarNodeThatAnOperatorNamesKeepsTheRole() {
    startWithAFarStandby();
    Machine named = cluster.standbys().stream().filter(this::isFar).findAny().orElseThrow();

    cluster.await(p.call(service -> service.handOver(named.name(), Caller.PATIENT)));
    cluster.runFor(ofSeconds(60));

    assertThat(cluster.primary()).isEqualTo(named);
  }

  @Test
  void aPartitionsBuilderStaysNearUnlessAFarOneIsNamed() {
    Layout usual = Layout.of(6);
    start(new Layout(6, 2, usual.limits(), usual.tuning(), usual.schema()).withPartitions(2));
    var partition = cluster.partition(0);
    Machine builder = partition.leader();
    separateFromTheZoneOf(builder);

    builder.kill();
    cluster.runFor(ofSeconds(3));
    assertThat(partition.leader().name()).isNotIn(far).isNotEqualTo(builder.name());
    builder.start();
    cluster.runFor(ofSeconds(10));
    Machine named = partition.standbys().stream().filter(this::isFar).findAny().orElseThrow();
    cluster.await(p.call(service -> service.handOver(named.name(), Caller.PATIENT)));
    cluster.runFor(ofSeconds(30));

    assertThat(partition.leader()).isEqualTo(named);
  }

  /** Three nodes are near each other, so the third standby is one of the three far ones. */
  private void startWithAFarStandby() {
    startInZones(6, 2);
    separateFromTheZoneOf(p);
  }

  private void separateFromTheZoneOf(Machine leader) {
    far =
        cluster.machines().stream()
            .filter(each -> !zoneOf(each).equals(zoneOf(leader)))
            .map(Machine::name)
            .toList();
    separate();
    writeFor(ofSeconds(25));
  }

  @Test
  void aZoneThatIsOnlyBusyIsNeverCalledFar() {
    startInZones(6, 3);
    for (int second = 0; second < 120; second++) {
      runWithTheZoneBusy(zoneOfAStandby(), 10, 190);
      assertThat(announcedFarZones()).isEmpty();
    }
  }

  @Test
  void aFarZoneIsFoundThoughItIsBusy() {
    startInZones(6, 3);
    String zone = zoneOfAStandby();
    for (int second = 0; second < 25; second++) {
      runWithTheZoneBusy(zone, 70, 60);
    }
    assertThat(announcedFarZones()).containsExactly(zone);
  }

  @Test
  void aFarNodeIsAStandbyWhenTooFewAreNear() {
    startWithAFarZone(3);
    assertThat(cluster.standbys()).hasSize(2);
    s2.kill();
    cluster.runFor(ofSeconds(4));
    cluster.save(W);
  }

  @Test
  void theZoneKeepsUpWithALogThatOneConnectionCouldNotCarry() {
    startWithAFarZone(13);
    Predicate<Packet> crossing =
        carrying(Append.class)
            .and(packet -> far.contains(packet.to()) && !far.contains(packet.from()));
    List<Packet> log = watch(crossing);
    writeFor(ofSeconds(5));
    long bytesPerSecond = log.stream().mapToLong(Packet::payloadBytes).sum() / 5;
    distance.lift();
    for (int i = 0; i < Network.STRIPES; i++) {
      int stripe = i;
      cluster
          .network()
          .throttle(crossing.and(packet -> packet.stripe() == stripe), bytesPerSecond * 3 / 4);
    }
    separate();
    List<Packet> subscriptions = watch(carrying(Follow.class));
    for (int i = 0; i < 20; i++) {
      writeFor(ofSeconds(1));
      assertThat(cluster.machines())
          .allMatch(each -> each.isServing() && each.service().unready().isEmpty());
    }
    assertThat(subscriptions).isEmpty();
  }

  @Test
  void aRecordThatIsLostOnTheWayIsAskedForAgain() {
    startWithAFarZone(13);
    Machine gateway = cluster.machine(crossings().getFirst().getKey());
    distance.lift();
    var loss = drop(logTo(gateway));
    separate();
    cluster.save(W);
    cluster.runFor(ofMillis(50));
    loss.lift();
    writeFor(ofMillis(1200));
    assertThat(cluster.holds(gateway, W)).isTrue();
  }

  @Test
  void aLargeRecordCrossesOnceThoughItLeavesTheZoneBehind() {
    startWithAFarZone(10);
    Predicate<Packet> crossing =
        carrying(Append.class)
            .and(packet -> far.contains(packet.to()) && !far.contains(packet.from()));
    distance.lift();
    cluster.network().throttle(crossing, 2 << 20);
    separate();
    List<Packet> log = watch(crossing);

    saveLongListings(1);
    LogPosition record = p.store().log().committed().position();
    cluster.await(
        "every node has it",
        () -> cluster.machines().stream().allMatch(each -> hasLogged(each, record)));

    assertThat(log.stream().filter(packet -> packet.payloadBytes() > 0).map(Packet::to).distinct())
        .hasSize(1);
  }

  @Test
  void ofTwoNearZonesThePrimarysCanBeLost() {
    loseThePrimarysZone(4);
  }

  @Test
  void itCanInALargeClusterToo() {
    loseThePrimarysZone(13);
  }

  /** For a time the other zone had only one node, so a standby stood beside the primary. */
  private void loseThePrimarysZone(int nodes) {
    startInZones(nodes, 2);
    List<Machine> away =
        cluster.machines().stream()
            .filter(each -> !zoneOf(each).equals(zoneOf(p)))
            .skip(1)
            .toList();
    away.forEach(Machine::kill);
    cluster.runFor(A_WHILE);
    assertThat(cluster.standbys()).anyMatch(each -> zoneOf(each).equals(zoneOf(p)));

    away.forEach(Machine::start);
    cluster.runFor(A_WHILE);

    assertWritesGoOnWithout(zoneOf(p));
  }

  @Test
  void soCanThatOfTwoStandbys() {
    startInZones(4, 2);
    List<Machine> elsewhere =
        cluster.standbys().stream().filter(each -> !zoneOf(each).equals(zoneOf(p))).toList();
    assertThat(elsewhere).hasSize(2);

    assertWritesGoOnWithout(zoneOf(elsewhere.getFirst()));
  }

  @Test
  void ofThreeZonesAStandbysIsLostWithNoWriteDelayed() {
    startInZones(13, 3);
    String zone = zoneOfAStandby();
    assertThat(cluster.standbys()).extracting(ZonesTest::zoneOf).doesNotHaveDuplicates();

    cluster.running().stream().filter(each -> zoneOf(each).equals(zone)).forEach(Machine::cutPower);

    assertThat(timeToSave(p, W)).isLessThan(ofMillis(60));
  }

  @Test
  void withOneNearStandbyNoCommitWaitsForAFarOne() {
    startInZones(4, 2);
    far =
        cluster.machines().stream()
            .filter(each -> !zoneOf(each).equals(zoneOf(p)))
            .map(Machine::name)
            .toList();
    separate();
    writeFor(ofSeconds(25));

    assertThat(cluster.standbys()).hasSize(2);
    assertThat(timeToSave(p, W)).isLessThan(ofMillis(60));
  }

  private void assertWritesGoOnWithout(String zone) {
    Tolerance promised = cluster.await(p.call(Service::cluster)).tolerance();
    cluster.save(W);
    cluster.running().stream().filter(each -> zoneOf(each).equals(zone)).forEach(Machine::cutPower);
    cluster.runFor(A_WHILE);

    assertThat(cluster.await(cluster.put(cluster.running().getFirst(), "after")))
        .as("a write after the loss of a zone")
        .isInstanceOf(Saved.class);
    assertThat(promised).isEqualTo(new Tolerance(2, true));
    assertRecoversWith(W);
  }

  /** For a second, what it sends is late by an amount that keeps changing. */
  private void runWithTheZoneBusy(String zone, int leastMillis, int moreMillis) {
    for (int step = 0; step < 10; step++) {
      var queue =
          cluster
              .network()
              .slow(
                  packet -> zoneOf(cluster.machine(packet.from())).equals(zone),
                  ofMillis(leastMillis + delays.nextInt(moreMillis)));
      cluster.runFor(ofMillis(100));
      queue.lift();
    }
  }

  private List<String> announcedFarZones() {
    return ((HeartbeatMessage.ProbeReply) heartbeats.getLast().message()).parentStatus().farZones();
  }

  private void separate() {
    distance =
        cluster
            .network()
            .slow(packet -> far.contains(packet.from()) != far.contains(packet.to()), ofMillis(35));
  }

  private void startInZones(int nodes, int zones) {
    Layout usual = Layout.of(nodes);
    start(new Layout(nodes, zones, usual.limits(), usual.tuning(), usual.schema()));
    cluster.runFor(ofSeconds(6));
    cast();
    heartbeats =
        watch(
            packet ->
                packet.from().equals(p.name())
                    && packet.message() instanceof HeartbeatMessage.ProbeReply);
  }

  /** One zone of three is 70 ms away. It held a standby until the distance showed. */
  private void startWithAFarZone(int nodes) {
    startInZones(nodes, 3);
    far =
        cluster.machines().stream()
            .filter(each -> zoneOf(each).equals(zoneOfAStandby()))
            .map(Machine::name)
            .toList();
    assertThat(isFar(p)).isFalse();
    separate();
    writeFor(ofSeconds(25));
  }

  /** One that is not the primary's, which has one of the three standbys too. */
  private String zoneOfAStandby() {
    return zoneOf(zoneOf(s1).equals(zoneOf(p)) ? s2 : s1);
  }

  private static String zoneOf(Machine machine) {
    return machine.self().orElseThrow().zone();
  }

  private boolean isFar(Machine machine) {
    return far.contains(machine.name());
  }

  /** The links of the tree that span the distance, from child to parent. */
  private List<Map.Entry<String, String>> crossings() {
    return parents().entrySet().stream()
        .filter(link -> far.contains(link.getKey()) != far.contains(link.getValue()))
        .toList();
  }

  private void assertOneCrossing() {
    assertThat(crossings()).hasSize(1).allMatch(link -> far.contains(link.getKey()));
  }
}
