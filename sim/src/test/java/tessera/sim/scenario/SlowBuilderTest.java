package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.env.Message.TakeOver;
import tessera.cluster.env.Message.TooSlow;
import tessera.cluster.env.Message.Voted;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome.Saved;

/** When a builder that is slow but alive loses its role. Here a window is 2.5 s. */
class SlowBuilderTest extends PartitionScenario {
  private static final Duration SLOW_JOB = ofMillis(15);
  private static final Duration UNTIL_REPLACED = ofSeconds(45);
  private static final int STOCK = 1_000_000;

  private SimulatedGroup group;
  private long firstEpoch;
  private int sold;

  @Override
  void start() {
    super.start();
    group = cluster.partition(0);
    firstEpoch = group.roster().epoch().value();
    save(put(A, STOCK), put(B, STOCK));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theQuickerStandbyTakesOverAndNoWriteIsRefused(int quicker) {
    start();
    Machine successor = group.standbys().get(quicker);
    group.standbys().get(1 - quicker).setJobTime(ofMillis(40));
    builder.setJobTime(SLOW_JOB);
    builder.loop().steadyMerges();
    Duration before = sellFor(ofSeconds(10));
    assertThat(handovers()).as("handovers of a builder that may still be warming").isZero();

    sellFor(UNTIL_REPLACED);

    assertThat(group.leader()).isEqualTo(successor);
    assertThat(handovers()).isOne();
    assertThat(sellFor(ofSeconds(10))).isLessThan(before.dividedBy(2));
    assertEverySaleCountedOnce();
  }

  @Test
  void noneIsReplacedWhenAllAreSlow() {
    start();
    cluster.network().slow(carrying(Voted.class), ofMillis(100));
    assertKeepsItsRole();
  }

  @Test
  void norOneThatHasMoreWork() {
    start();
    slowVotesOf(builder);
    String[] more = Collections.nCopies(60, put(A2, 1)).toArray(String[]::new);
    assertKeepsItsRole(more);
  }

  @Test
  void norOneThatWaitsForItsStandbys() {
    start();
    cluster.network().slow(logTo(group.standbys().toArray(Machine[]::new)), ofMillis(100));
    assertKeepsItsRole();
  }

  @Test
  void norOneThatIsInALongMerge() {
    start();
    builder.loop().stall(Lane.MERGE);
    slowVotesOf(builder);
    OF_THE_FIRST.stream().skip(1).forEach(id -> save(put(id, 1)));
    assertKeepsItsRole();
  }

  @Test
  void norOneThatIsSlowInSpells() {
    start();
    for (int spell = 0; spell < 6; spell++) {
      var slowness = slowVotesOf(builder);
      sellFor(ofSeconds(4));
      slowness.lift();
      sellFor(ofSeconds(6));
    }
    assertThat(handovers()).as("handovers").isZero();
  }

  @Test
  void norOneWhoseStandbysCouldNotTakeOver() {
    start();
    cutFromCoordinator(group.standbys().toArray(Machine[]::new));
    slowVotesOf(builder);
    List<Packet> requests = watch(carrying(TooSlow.class));
    assertKeepsItsRole();
    assertThat(requests).isNotEmpty();
  }

  @Test
  void handoversThatDoNotHelpGrowRare() {
    start();
    slowVotesOf(group.machines().toArray(Machine[]::new));
    sellFor(ofSeconds(200));
    assertThat(handovers()).as("handovers").isEqualTo(2);
    assertEverySaleCountedOnce();
  }

  @Test
  void aHandoverThatFailedIsNotTriedAgain() {
    start();
    slowVotesOf(builder);
    var lost = drop(carrying(TakeOver.class));
    for (int writes = 0; writes < 1000 && lost.caught() == 0; writes++) {
      cluster.await(write(put(A2, 1), put(B, STOCK)));
    }
    assertThat(lost.caught()).isPositive();
    cluster.runFor(ofSeconds(6));
    assertKeepsItsRole();
  }

  @Test
  void aLateRequestDoesNotEndALaterEpoch() {
    start();
    var requests = hold(carrying(TooSlow.class));
    var slowness = slowVotesOf(builder);
    sellFor(UNTIL_REPLACED);
    assertThat(requests.caught()).isPositive();
    slowness.lift();
    for (Machine next : List.of(group.standbys().getFirst(), builder)) {
      cluster.await(p.call(service -> service.handOver(next.name(), Caller.PATIENT)));
      cluster.awaitHealthy();
      cluster.runFor(ofSeconds(3));
    }

    requests.lift();
    sellFor(ofSeconds(3));
    assertThat(handovers()).as("handovers").isEqualTo(2);
  }

  private Rule slowVotesOf(Machine... builders) {
    return cluster.network().slow(sentBy(builders).and(carrying(Voted.class)), ofMillis(100));
  }

  private void assertKeepsItsRole(String... moreLines) {
    Duration median = sellFor(UNTIL_REPLACED, moreLines);
    assertThat(handovers()).as("handovers").isZero();
    assertThat(median).isGreaterThan(ofMillis(50));
  }

  private void assertEverySaleCountedOnce() {
    cluster.runFor(ofSeconds(2));
    assertThat(Stream.of(A, B).map(id -> stock(id).orElseThrow()))
        .containsOnly((long) STOCK - sold);
  }

  private long handovers() {
    return group.roster().epoch().value() - firstEpoch;
  }

  /** Each batch sells in both partitions and must be saved. Returns the median time for that. */
  private Duration sellFor(Duration time, String... moreLines) {
    String[] lines =
        Stream.concat(Stream.of(sell(A), sell(B)), Stream.of(moreLines)).toArray(String[]::new);
    List<Long> nanos = new ArrayList<>();
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; sold++) {
      long sentNanos = world.nanos();
      assertThat(cluster.await(write(lines))).as("a sale").isInstanceOf(Saved.class);
      nanos.add(world.nanos() - sentNanos);
      cluster.runFor(ofMillis(60));
    }
    Collections.sort(nanos);
    return Duration.ofNanos(nanos.get(nanos.size() / 2));
  }
}
