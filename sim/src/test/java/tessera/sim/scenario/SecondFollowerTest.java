package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cluster.api.PromotionTerms.ACCEPT_DATA_LOSS;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Promoted;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.api.Service;
import tessera.cluster.env.FollowMessage.Account;
import tessera.cluster.env.FollowMessage.AskIfDeposed;
import tessera.cluster.env.FollowMessage.KnownClusters;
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
  void aFollowerThatKnowsOfAnHeirIsNotForcedUnlessThatIsGivenUp() {
    startAll();
    promote();
    first.save(W);
    source.machines().forEach(Machine::cutPower);
    second.runFor(ofSeconds(2));
    var cut = drop(around(second));
    second.machines().forEach(Machine::cutPower);
    second.machines().forEach(Machine::start);
    second.runFor(A_WHILE);

    for (Machine node : second.machines()) {
      assertThat(requireNonNull(second.await(node.call(Service::status)).following()).heirId())
          .as("the heir")
          .isEqualTo(idOf(first));
      assertThatThrownBy(() -> second.await(node.call(it -> it.promote(ACCEPT_DATA_LOSS))))
          .hasMessageContaining("--give-up " + idOf(first));
    }

    second.await(
        second.primary().call(it -> it.promote(ACCEPT_DATA_LOSS, OptionalLong.of(idOf(first)))));
    cut.lift();
    awaitRole(first, Role.DEPOSED);
  }

  @Test
  void itsPrimaryRefusesThoughTheAskedNodeKnowsOfNoHeir() {
    startAll();
    Machine unaware = second.standbys().getFirst();
    drop(
        Cluster.sentTo(unaware)
            .and(across(Account.class).or(Cluster.carrying(KnownClusters.class))));
    promote();

    var asked = unaware.call(it -> it.promote(ACCEPT_DATA_LOSS));
    second.await("the command has ended", asked::isDone);

    assertThat(lineageOf(second).role()).as("the second's role").isEqualTo(Role.FOLLOWING);
  }

  @Test
  void aFollowerThatMissedThePromotionStillDeposesTheHeir() {
    startAll();
    var cut = drop(around(second));
    promote();
    source.machines().forEach(Machine::cutPower);
    force(second);
    drop(across(AskIfDeposed.class));

    cut.lift();
    second.runFor(ofSeconds(3));

    assertThat(first.isDeposed()).as("the heir is deposed").isTrue();
  }

  @Test
  void twoThatAreForcedMeetThoughBothHaveCalledAllOthersGone() {
    startAll();
    source.machines().forEach(Machine::cutPower);
    var cut = drop(around(second));
    for (Cluster side : List.of(first, second)) {
      force(side);
      ask(side, PromotionTerms.SOURCE_IS_GONE);
    }

    cut.lift();
    second.runFor(ofSeconds(5));

    assertThat(List.of(first.isDeposed(), second.isDeposed()))
        .as("who is deposed")
        .containsExactlyInAnyOrder(true, false);
  }

  @Test
  void anHeirVouchesForNothingWhileAnotherFollowerOfItsSourceIsSilent() {
    startAll();
    drop(around(second));
    promote();
    force(second);

    assertThat(second.await(second.put(second.primary(), "a")))
        .isInstanceOf(WriteOutcome.Saved.class);
    assertThat(keptMillisOf(first, "a")).as("the time vouched for").isZero();
  }

  @Test
  void theDeposingFollowsTheWritesToTheHeir() {
    startAllAsStrangers();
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
    startAllAsStrangers();
    source.machines().forEach(Machine::cutPower);
    force(first);
    force(second);

    source.machines().forEach(Machine::start);

    assertJustOneStays();
  }

  @Test
  void aSourceThatWasForcedAfterItsReleaseStillNamesItsHeir() {
    startAllAsStrangers();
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
    startAllAsStrangers();
    promote();
    assertLevel();
    promote();
    first.machines().forEach(Machine::cutPower);
    var cut = drop(around(second));
    force(second);

    cut.lift();

    second.await("the second has no rival", () -> hasNoRival(second));
  }

  /** The followers never hear of each other, as if one had been cut off before the other began. */
  private void startAllAsStrangers() {
    startBoth();
    drop(across(Account.class));
    startSecond();
  }

  private static long idOf(Cluster side) {
    return side.primary().store().identity().clusterId();
  }

  private void startAll() {
    startBoth();
    startSecond();
    second.runFor(ofSeconds(3));
  }

  private void startSecond() {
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
