package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.cluster.api.Caller;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** One slow machine is soon left out of every write's way, and several alike move nothing. */
class SlowMachineTest extends PartitionScenario {
  private static final Duration NOTICED = ofSeconds(11);
  private static final Duration QUICK = ofMillis(100);

  private int stock;

  enum Slowness {
    CPU,
    SYNCS,
    LINK;

    void strike(Cluster cluster, Machine machine) {
      switch (this) {
        case CPU -> machine.loop().starve(ofMillis(60));
        case SYNCS -> machine.delaySyncs(ofMillis(100));
        case LINK -> cluster.network().slow(around(machine), ofMillis(60));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"CPU, 1", "SYNCS, 1", "LINK, 1", "CPU, 2", "SYNCS, 2", "LINK, 2"})
  void aSlowPrimaryHandsOver(Slowness slowness, int partitions) {
    settle(3, partitions);

    slowness.strike(cluster, p);

    assertHandsOver(cluster.groupOf(p));
  }

  @ParameterizedTest
  @EnumSource(names = {"CPU", "SYNCS"})
  void soDoesASlowBuilder(Slowness slowness) {
    settle(3, 2);

    slowness.strike(cluster, groupOf(A).leader());

    assertHandsOver(groupOf(A));
  }

  @Test
  void soDoesABuilderWithASlowLink() {
    soDoesASlowBuilder(Slowness.LINK);
  }

  @Test
  void aLeaderThatHardlyGetsACoreHandsOverSooner() {
    settle(3, 1);

    p.loop().starve(ofMillis(200));
    cluster.runFor(ofSeconds(6));

    assertThat(cluster.primary()).as("the primary").isNotEqualTo(p);
  }

  @Test
  void aLeaderWhoseFlushHangsIsReplaced() {
    settle(3, 1);

    p.loop().hangFlushes();
    var _ = write(put(A, 1));
    cluster.runFor(ofSeconds(18));

    assertThat(cluster.primary()).as("the primary").isNotEqualTo(p);
  }

  @Test
  void theSuccessorIsNoSlowStandby() {
    settle(4, 1);
    Slowness.SYNCS.strike(cluster, s1);
    putFor(ofSeconds(4));

    cluster.await(p.call(service -> service.handOver(null, Caller.PATIENT)));

    assertThat(cluster.primary()).as("the primary").isNotIn(p, s1);
  }

  @Test
  void norDoesOneTakeOverFromADeadPrimary() {
    settle(4, 1);
    Machine slow =
        cluster.standbys().stream().min(Comparator.comparing(Machine::name)).orElseThrow();
    Slowness.SYNCS.strike(cluster, slow);
    putFor(ofSeconds(4));

    p.kill();
    cluster.awaitPrimaryOtherThan(p);

    assertThat(cluster.primary()).as("the primary").isNotEqualTo(slow);
  }

  @Test
  void norIfItIsBackInTheRotationSinceTheOthersAreStrained() {
    settle(4, 1);
    Machine slow =
        cluster.standbys().stream().min(Comparator.comparing(Machine::name)).orElseThrow();
    Slowness.SYNCS.strike(cluster, slow);
    putFor(ofSeconds(4));
    cluster.machines().forEach(each -> each.service().watch(FakeFront.shedding()));
    putFor(ofSeconds(4));
    assertThat(slow.service().unready()).isEmpty();

    p.kill();
    cluster.awaitPrimaryOtherThan(p);

    assertThat(cluster.primary()).as("the primary").isNotEqualTo(slow);
  }

  @Test
  void whenAllDisksAreSlowNobodyMoves() {
    norWhenAllAreSlowInAnotherWay(Slowness.SYNCS);
  }

  @ParameterizedTest
  @EnumSource(names = {"CPU", "LINK"})
  void norWhenAllAreSlowInAnotherWay(Slowness slowness) {
    settle(4, 1);

    cluster.machines().forEach(each -> slowness.strike(cluster, each));

    assertNobodyHandsOver();
    assertThat(cluster.machines())
        .as("the nodes")
        .allMatch(each -> each.service().unready().isEmpty());
  }

  @Test
  void slowDisksEverywhereTakeNoStandbyOutThoughReplicasSeldomSync() {
    settle(13, 1);

    cluster.machines().forEach(each -> Slowness.SYNCS.strike(cluster, each));

    for (int i = 0; i < 24; i++) {
      putFor(ofMillis(250));
      assertThat(cluster.machines())
          .as("the nodes")
          .allMatch(each -> each.service().unready().isEmpty());
    }
  }

  @Test
  void aLeaderThatItsOwnWorkKeepsBusyStays() {
    settle(3, 1);

    p.loop().overload(ofMillis(60));

    assertNobodyHandsOver();
  }

  @Test
  void soDoesOneThatHasTheMostWorkOnACrowdedHost() {
    settle(3, 1);

    cluster.standbys().forEach(each -> each.loop().starve(ofMillis(16)));
    p.loop().starve(ofMillis(150));

    assertNobodyHandsOver();
  }

  @Test
  void aLeaderThatIsOnlyALittleSlowStays() {
    settle(3, 1);

    p.delaySyncs(ofMillis(40));

    assertNobodyHandsOver();
  }

  @Test
  void spellsOfAFewSecondsCostNoRole() {
    settle(3, 1);

    for (int second = 0; second < 30; second += 8) {
      world.after(ofSeconds(second), () -> p.delaySyncs(ofMillis(200)));
      world.after(ofSeconds(second + 4), () -> p.delaySyncs(Duration.ZERO));
    }

    assertNobodyHandsOver();
  }

  @Test
  void slownessThatMovesWithTheRoleMovesItOnlyOnce() {
    settle(3, 1);
    Epoch before = roster().epoch();

    for (int i = 0; i < 240; i++) {
      cluster
          .machines()
          .forEach(
              each ->
                  each.delaySyncs(
                      roster().primary().filter(each::is).isPresent()
                          ? ofMillis(150)
                          : Duration.ZERO));
      var _ = cluster.put(s1, "k" + i);
      cluster.runFor(ofMillis(250));
    }

    assertThat(roster().epoch().value() - before.value()).as("handovers").isEqualTo(1);
  }

  @Test
  void aStandbyWithASlowDiskLeavesTheGroupAndTheRotationUntilItRecovers() {
    assertAStandbyWithdraws(Slowness.SYNCS);
  }

  @Test
  void soDoesAStarvedOne() {
    assertAStandbyWithdraws(Slowness.CPU);
  }

  private void assertAStandbyWithdraws(Slowness slowness) {
    settle(5, 1);

    slowness.strike(cluster, s1);
    putFor(ofSeconds(5));

    assertThat(cluster.standbys()).as("the standbys").hasSize(3).doesNotContain(s1);
    for (int i = 0; i < 10; i++) {
      assertThat(putFor(ofSeconds(1))).allMatch(took -> took.compareTo(QUICK) < 0);
      assertThat(s1.service().unready()).as("why it is not ready").isPresent();
    }

    s1.loop().starve(Duration.ZERO);
    s1.delaySyncs(Duration.ZERO);
    putFor(ofSeconds(5));
    assertThat(s1.service().unready()).isEmpty();
  }

  @Test
  void aStarvedNodeStaysOutWhileTheOthersStruggleWithItsShare() {
    settle(4, 1);
    Slowness.CPU.strike(cluster, s1);
    putFor(ofSeconds(4));

    List.of(p, s2, s3).forEach(each -> each.service().watch(FakeFront.shedding()));

    for (int i = 0; i < 20; i++) {
      putFor(ofMillis(250));
      assertThat(s1.service().unready()).as("why it is not ready").contains("is short of CPU");
    }
  }

  @Test
  void butItComesBackIfNoOtherIsReady() {
    settle(4, 1);
    Slowness.CPU.strike(cluster, s1);
    putFor(ofSeconds(4));
    var cold = new FakeFront();
    cold.warm = false;

    List.of(p, s2, s3).forEach(each -> each.service().watch(cold));
    putFor(ofSeconds(2));

    assertThat(s1.service().unready()).as("why it is not ready").isEmpty();
  }

  @Test
  void aSlowRelayLosesItsChildren() {
    settle(13, 1);
    Machine relay = parentOf(leaf());

    Slowness.CPU.strike(cluster, relay);
    putFor(ofSeconds(8));

    assertThat(parents().values()).as("the parents").doesNotContain(relay.name());
  }

  private void settle(int nodes, int partitions) {
    start(Layout.of(nodes).withPartitions(partitions));
    putFor(NOTICED);
  }

  private void assertHandsOver(SimulatedGroup group) {
    Machine slow = group.leader();
    Machine through = cluster.standbys().getFirst();

    List<Duration> meanwhile = putFor(NOTICED, through);

    assertThat(group.leader()).as("the leader").isNotEqualTo(slow);
    assertThat(meanwhile).allMatch(took -> took.toMillis() < 2000);
    Epoch next = group.roster().epoch();
    assertThat(putFor(A_WHILE).stream().sorted().toList().get(40)).isLessThan(QUICK);
    assertThat(group.roster().epoch()).isEqualTo(next);
  }

  private void assertNobodyHandsOver() {
    Epoch before = roster().epoch();

    putFor(ofSeconds(30));

    assertThat(roster().epoch()).as("the epoch").isEqualTo(before);
  }

  private List<Duration> putFor(Duration time) {
    return putFor(time, cluster.primary());
  }

  /** Puts a listing four times a second, and gives the time that each took to be saved. */
  private List<Duration> putFor(Duration time, Machine through) {
    List<CompletableFuture<WriteOutcome>> outcomes = new ArrayList<>();
    List<Duration> times = new ArrayList<>();
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      long sent = world.nanos();
      byte[] body = put(A, ++stock).replace('\'', '"').getBytes(UTF_8);
      outcomes.add(
          through
              .call(service -> service.write(body, null))
              .whenComplete((_, _) -> times.add(Duration.ofNanos(world.nanos() - sent))));
      cluster.runFor(ofMillis(250));
    }
    assertThat(outcomes.stream().map(cluster::await))
        .as("the outcomes")
        .allMatch(Saved.class::isInstance);
    return times;
  }
}
