package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.cluster.env.Message;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Token;
import tessera.store.read.StorageReport;
import tessera.store.write.WriteOutcome.Saved;

/** A partition gives up a piece, and the cluster goes on under its id with all the rest. */
class PartitionSalvageTest extends LostSegmentScenario {
  private Token earlier;
  private LostSegment lost;

  enum Victims {
    PRIMARY,
    PRIMARYS_GROUP,
    SALVAGED_BUILDER,
    SALVAGED_GROUP,
    OTHER_GROUP,
    ALL
  }

  @BeforeEach
  void saveABatchInBoth() {
    start();
    earlier = ((Saved) cluster.await(writeUnder("key", put(A, 1), put(B, 1)))).token();
  }

  @Test
  void oneRecoveryIsEnough() {
    lost = loseASegment();

    giveItUp();

    assertGoesOn();
    assertThat(refusalOf(cluster.await(writeUnder("key", put(A, 1), put(B, 1)))))
        .isEqualTo(Code.WRITE_LOST);
  }

  @Test
  void soItIsIfAPowerCutHasLeftNoPrimary() {
    lost = loseASegment();
    restart(cluster.machines());
    cluster.runFor(A_WHILE);

    giveItUp();

    assertGoesOn();
  }

  @ParameterizedTest
  @MethodSource("victimsAndTimes")
  void aPowerCutInTheMidstCostsNothingMore(Victims victims, int millis) {
    lost = loseASegment();
    var reports = drop(carrying(Message.Progress.class));
    giveItUp();
    cluster.runFor(A_WHILE);
    reports.lift();
    cluster.runFor(ofMillis(millis));

    restart(
        switch (victims) {
          case PRIMARY -> List.of(p);
          case PRIMARYS_GROUP -> cluster.primaryGroup().machines();
          case SALVAGED_BUILDER -> List.of(builder);
          case SALVAGED_GROUP -> groupOf(A).machines();
          case OTHER_GROUP -> groupOf(B).machines();
          case ALL -> cluster.machines();
        });

    assertGoesOn();
  }

  static Stream<Arguments> victimsAndTimes() {
    return Stream.of(Victims.values())
        .flatMap(each -> IntStream.of(0, 80, 180).mapToObj(millis -> Arguments.of(each, millis)));
  }

  @Test
  void anotherPartitionFirstPublishesWhatWasAcknowledged() {
    lost = loseASegment();
    var undelivered = drop(to(groupOf(B), Message.Deliver.class));
    earlier = save(put(B, 7));
    giveItUp();
    cluster.runFor(A_WHILE);

    undelivered.lift();

    cluster.awaitHealthy();
    assertThat(stock(B)).contains(7L);
    assertGoesOn();
  }

  @Test
  void anotherThatHasLostWritesIsNotAlignedUnasked() {
    var oldDisks = imagesOf(groupOf(B));
    lost = loseASegment();
    var alignments = drop(to(groupOf(B), Message.Align.class));
    giveItUp();
    cluster.await("the primary has aligned its group", () -> alignments.caught() > 0);
    agreeInThePrimarysPlace();
    goBackTo(groupOf(B), oldDisks);

    cluster.heal();

    cluster.runFor(A_WHILE);
    assertThat(cluster.machines()).as("the nodes that serve").noneMatch(Machine::isServing);
  }

  @Test
  void aSecondLossDisownsTheTokensSinceTheFirst() {
    lost = loseASegment();
    giveItUp();
    cluster.awaitHealthy();
    earlier = save(put(A, 2));
    lost = loseASegment();

    giveItUp();

    assertGoesOn();
  }

  private static Predicate<Packet> to(SimulatedGroup group, Class<? extends Message> kind) {
    return sentTo(group.machines().toArray(Machine[]::new)).and(carrying(kind));
  }

  private void giveItUp() {
    cluster.await(builder.call(service -> service.forceRecovery(Set.of(lost.name()))));
  }

  private static void restart(List<Machine> machines) {
    machines.forEach(Machine::cutPower);
    machines.forEach(Machine::start);
  }

  private void assertGoesOn() {
    assertGoesOnWith(lost.listingsLeft());
    assertThat(cluster.machines()).allMatch(each -> each.store().clusterId() == earlier.clusterId());
    assertEveryNode(earlier, Optional.of(Code.WRITE_LOST));
  }
}
