package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.cluster.env.RoundMessage.Voted;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.Machine.Loss;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome.Saved;

/**
 * With two nodes in each group, one that is lost leaves its group unable to commit. Reads go on.
 */
class TwoRowsTest extends PartitionScenario {
  private static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, ofSeconds(1));

  enum Victim {
    BUILDER,
    BUILDERS_STANDBY,
    PRIMARY,
    PRIMARYS_STANDBY
  }

  private Machine standby;

  static Stream<Arguments> losses() {
    return Stream.of(Victim.values())
        .flatMap(
            victim ->
                Stream.of(Loss.NONE, Loss.OLD, Loss.EMPTY).map(disk -> Arguments.of(victim, disk)));
  }

  @ParameterizedTest
  @MethodSource("losses")
  void readsGoOnWithoutAnyOneNode(Victim victim, Loss disk) {
    start();
    Machine lost =
        switch (victim) {
          case BUILDER -> builder;
          case BUILDERS_STANDBY -> standby;
          case PRIMARY -> p;
          case PRIMARYS_STANDBY -> s1;
        };
    var oldDisk = lost.backup();
    sellAndLose(lost);
    long stockOfB = 4;
    for (; stockOfB > 0 && cluster.groupOf(lost).id().holdsListings(); stockOfB--) {
      save(sell(B));
      assertNoGapInReads(ofMillis(1_400));
    }
    assertNoGapInReads(limits().maxPinAge().plus(limits().maxLag()));
    assertAllRead(FRESH, 4, stockOfB);
    if (disk == Loss.OLD) {
      lost.rollBack(oldDisk);
    } else if (disk == Loss.EMPTY) {
      lost.wipe();
    }
    recover();
    assertAllRead(FRESH, 4, stockOfB);
  }

  @Test
  void aRoundThatALonePrimaryCannotCommitStopsNoRead() {
    start();
    sellAndLose(s1);
    var sale = write(sell(A), sell(B));
    assertNoGapInReads(A_WHILE);
    assertThat(cluster.await(sale)).isNotInstanceOf(Saved.class);
    assertAllRead(FRESH, 4, 4);
  }

  @Test
  void aLoneBuilderShowsEachRoundAtItsOwnSeq() {
    start();
    Token first = sellAndLose(standby);
    Token second = save(sell(B));
    save(sell(B));
    assertNoGapInReads(A_WHILE);
    assertAllRead(at(first), 4, 4);
    assertAllRead(at(second), 4, 3);
    assertAllRead(FRESH, 4, 2);
  }

  @Test
  void itNeverShowsAnAttemptThatWasGivenUp() {
    start();
    drop(carrying(Voted.class).and(packet -> packet.from().equals(builder.name())));
    var sale = write(sell(A));
    cluster.await("it is prepared", () -> builder.store().rounds().preparedAttempt().isPresent());
    standby.cutPower();
    assertThat(cluster.await(sale)).isNotInstanceOf(Saved.class);
    save(sell(B));
    assertNoGapInReads(A_WHILE);
    assertAllRead(FRESH, 5, 4);
  }

  @Test
  void whatItShowedOutlivesItsDisk() {
    showASaleThatOnlyTheBuilderHasPublished();
    builder.wipe();
    recover();
    assertAllRead(FRESH, 4, 2);
  }

  @Test
  void whatASealedBuilderShowedOutlivesItsPowerCut() {
    start();
    sellAndLose(builder);
    save(sell(B));
    assertNoGapInReads(A_WHILE);
    standby.cutPower();
    boot(builder);
    cluster.runFor(A_WHILE);
    assertThat(builder.isServing()).as("whether a log from before the seal serves").isFalse();
    recover();
    assertAllRead(FRESH, 4, 3);
  }

  @Test
  void aReaderKeepsItsSnapshotWhenTheBuildersEpochEnds() {
    showASaleThatOnlyTheBuilderHasPublished();
    try (Snapshot snapshot = cluster.read(builder, FRESH)) {
      Epoch led = builder.store().identity().promised();
      drop(logTo(standby));
      boot(standby);
      urge(standby);
      cluster.await("it is fenced", () -> builder.store().identity().promised().isAfter(led));
      standby.cutPower();
      assertThat(snapshot.isRevoked()).isFalse();
      assertThat(new Reader().get(snapshot.index(), A2)).as("a deleted listing").isEmpty();
    }
    cluster.await("it is sealed", () -> cluster.partition(0).roster().seal().isPresent());
    cluster.runFor(ofSeconds(1));
    assertAllRead(FRESH, 4, 2);
    recover();
    assertAllRead(FRESH, 4, 2);
  }

  @Test
  void aReaderKeepsItsSnapshotWhenTheStandbyIsBack() {
    showASaleThatOnlyTheBuilderHasPublished();
    try (Snapshot snapshot = cluster.read(builder, FRESH)) {
      recover();
      writeFor(limits().pinLease().multipliedBy(3));
      assertThat(snapshot.isRevoked()).as("whether its pin is revoked").isFalse();
      assertThat(new Reader().get(snapshot.index(), A2)).isEmpty();
      writeFor(limits().maxPinAge());
      assertThat(snapshot.isRevoked()).as("whether the age limit holds").isTrue();
    }
  }

  @Test
  void aLoneBuilderSwitchesToTheNextSchemaWithTheOthers() {
    start();
    var theSwitch =
        drop(delivering(round -> round.config() != null && round.config().nextSchema() == null));
    var _ = cluster.addFields(p, "{\"colour\":{\"type\":\"keyword\"}}");
    cluster.await("the primary has switched", () -> theSwitch.caught() > 0);
    standby.cutPower();
    theSwitch.lift();
    assertNoGapInReads(A_WHILE);
    try (Snapshot snapshot = cluster.read(builder, FRESH)) {
      assertThat(snapshot.config().schema()).contains("colour");
    }
    assertAllRead(FRESH, 5, 5);
    recover();
    assertAllRead(FRESH, 5, 5);
  }

  @Test
  void aLoneBuilderObeysALagLimitThatItCouldNotCommit() {
    start();
    sellAndLose(standby);
    var lower = new Limits(ofSeconds(2), limits().pinLease(), limits().maxPinAge(), 0, 1);
    var _ = cluster.setLimits(p, lower);
    assertNoGapInReads(A_WHILE);
    drop(around(builder));
    cluster.runFor(lower.maxLag().plus(A_MOMENT));
    assertThat(builder.isServing()).as("whether it serves past the new limit").isFalse();
  }

  @Test
  void aLoneBuilderIsFreeOfAPendingLagLimitThatWasReplaced() {
    start();
    var _ = cluster.setLimits(p, limits().withMaxLag(ofSeconds(1)));
    cluster.await(
        "the builder has it", () -> builder.store().config().orElseThrow().pendingLag() != null);
    standby.cutPower();
    var _ = cluster.setLimits(p, limits().withMaxLag(ofSeconds(4)));
    cluster.runFor(ofSeconds(2));
    drop(around(builder));
    save(sell(B));
    cluster.runFor(ofSeconds(2));
    assertThat(builder.isServing()).isTrue();
    cluster.runFor(ofSeconds(2));
    assertThat(builder.isServing()).isFalse();
  }

  @Override
  void start() {
    start(Layout.of(2).withPartitions(2));
    builder = cluster.partition(0).leader();
    standby = cluster.partition(0).standbys().getFirst();
    save(put(A, 5), put(A2, 5), put(B, 5));
    cluster.runFor(A_MOMENT);
  }

  /** The sale is acknowledged, and no builder has heard of that when the node goes. */
  private Token sellAndLose(Machine lost) {
    var rounds = drop(carrying(Deliver.class));
    Token token = save(sell(A), sell(B), "{'delete':{'id':'%s'}}".formatted(A2));
    lost.cutPower();
    rounds.lift();
    return token;
  }

  private void showASaleThatOnlyTheBuilderHasPublished() {
    start();
    sellAndLose(standby);
    cluster.runFor(ofSeconds(1));
    save(sell(B));
    save(sell(B));
    assertAllRead(FRESH, 4, 2);
  }

  private void assertNoGapInReads(Duration time) {
    assertThat(world.runUntil(() -> !cluster.running().stream().allMatch(Machine::isServing), time))
        .as("a gap in reads")
        .isFalse();
  }

  private void assertAllRead(ReadConsistency terms, long ofA, long ofB) {
    for (Machine node : cluster.running()) {
      try (Snapshot snapshot = cluster.read(node, terms)) {
        var reader =
            new CatalogueReader(new Reader(), node.service(), snapshot, terms.at().isPresent());
        assertThat(Stream.of(A, B).map(id -> cluster.await(node.call(_ -> reader.get(id)))))
            .map(listing -> listing.orElseThrow().path("stock").longValue())
            .as("the stock on %s", node)
            .containsExactly(ofA, ofB);
      }
    }
  }
}
