package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cluster.api.PromotionTerms.ACCEPT_DATA_LOSS;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Promoted;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Lineage.Role;
import tessera.store.write.WriteOutcome;

/** A follower is forced, whose source has meanwhile lost the writes to another follower. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class SecondFollowerTest extends FollowerScenario {
  private Cluster source;
  private Cluster first;
  private Cluster second;

  @Test
  void theDeposingFollowsTheWritesToTheHeir() {
    startAll();
    promote();
    var cut = drop(link);

    Promoted.Loss loss = force(second);
    awaitRole(source, Role.DEPOSED);
    source.machines().forEach(Machine::restart);
    second.primary().restart();
    second.awaitHealthy();
    second.runFor(ofSeconds(5));

    assertThat(first.await(first.put(first.primary(), "a"))).isInstanceOf(WriteOutcome.Saved.class);
    assertThat(keptMillisOf(second, "a")).as("the time vouched for").isZero();
    assertThat(loss.isSourceDeposed()).as("word that the old writes have stopped").isFalse();
    cut.lift();
    assertJustOneStays();
    assertThat(lineageOf(second).role()).isEqualTo(Role.OPEN);
    assertThat(keptMillisOf(second, "b")).isPositive();
  }

  @Test
  void twoThatAreForcedLearnOfEachOtherFromTheSource() {
    startAll();
    source.machines().forEach(Machine::cutPower);
    force(first);
    force(second);

    source.machines().forEach(Machine::start);

    assertJustOneStays();
  }

  @Test
  void aSourceThatWasForcedAfterItsReleaseStillNamesItsHeir() {
    startAll();
    promote();
    var cut = drop(link);
    force(source);
    var _ = second.primary().call(node -> node.promote(ACCEPT_DATA_LOSS));
    second.runFor(ofSeconds(10));

    cut.lift();

    assertJustOneStays();
  }

  @Test
  void aSourceThatHasTakenTheWritesBackNamesNoHeir() {
    startAll();
    promote();
    assertLevel();
    promote();
    first.machines().forEach(Machine::cutPower);
    var cut = drop(around(second));
    force(second);

    cut.lift();

    second.await("the second has no rival", () -> hasNoRival(second));
  }

  private void startAll() {
    startBoth();
    source = cluster;
    first = follower;
    second = source.newSecondFollower(source.layout());
    second.machines().forEach(Machine::start);
    second.awaitHealthy();
    first.expectForcedPromotion();
    second.expectForcedPromotion();
  }

  private void assertJustOneStays() {
    second.runFor(ofSeconds(10));
    List<Cluster> left = Stream.of(source, first, second).filter(it -> !it.isDeposed()).toList();
    assertThat(left.size()).as("the clusters that are not deposed").isOne();
    assertThat(hasNoRival(left.getFirst())).as("the last has heard that it is alone").isTrue();
  }

  private static Promoted.Loss force(Cluster side) {
    return requireNonNull(ask(side, ACCEPT_DATA_LOSS).loss());
  }

  private static boolean hasNoRival(Cluster side) {
    return lineageOf(side).succession().rivals().isEmpty();
  }

  private static Predicate<Packet> around(Cluster side) {
    return Cluster.around(side.machines().toArray(Machine[]::new));
  }
}
