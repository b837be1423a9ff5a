package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cluster.api.PromotionTerms.ACCEPT_DATA_LOSS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.FollowMessage;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.write.WriteOutcome;

/** A source cannot tell a follower that has stopped from one that has gone on without it. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class SilentFollowerTest extends FollowerScenario {
  @Test
  void aRegionThatReturnsBehindACutVouchesForNoTry() {
    startAndSettleIn();
    cluster.machines().forEach(Machine::cutPower);
    drop(link);
    force();
    cluster.await(cluster.put(cluster.primary(), "sale"));

    follower.machines().forEach(Machine::start);
    follower.awaitHealthy();
    timeToSave(p, "late");

    assertThat(vouchesFor(follower, "sale")).as("word that it was never applied").isFalse();
  }

  @Test
  void aLeaseEndsBeforeAFollowerThatStillAnswersIsForced() {
    startAndSettleIn();
    drop(across(FollowMessage.AskTurn.class).or(across(FollowMessage.Depose.class)));
    force();
    cluster.await(cluster.put(cluster.primary(), "sale"));

    assertThat(vouchesFor(follower, "sale")).as("word that it was never applied").isFalse();
  }

  @Test
  void aLateAnswerGivesNoLease() {
    startAndSettleIn();
    var late = hold(across(FollowMessage.Account.class));
    drop(across(FollowMessage.AskTurn.class).or(across(FollowMessage.Depose.class)));
    cluster.runFor(ofSeconds(2));
    force();
    cluster.await(cluster.put(cluster.primary(), "sale"));

    late.lift();
    cluster.runFor(ofMillis(200));

    assertThat(vouchesFor(follower, "sale")).as("word that it was never applied").isFalse();
  }

  @Test
  void bothSidesOfAPlannedPromotionGoOnVouching() {
    startAndSettleIn();
    assertThat(vouchesFor(cluster, "a")).isTrue();

    promote();

    assertThat(vouchesFor(cluster, "b")).isTrue();
    assertThat(vouchesFor(follower, "c")).isTrue();
  }

  @Test
  void aRegionThatRestartsHearsOfItsDeposingBeforeItsFirstWrite() {
    startAndSettleIn();
    cluster.machines().forEach(Machine::cutPower);
    force();
    cluster.network().slow(link, ofMillis(1_200));

    follower.machines().forEach(Machine::start);

    assertTakesNoWrite(follower);
  }

  @Test
  void soDoesOneThatWakes() {
    startAndSettleIn();
    var cut = drop(link);
    cluster.machines().forEach(Machine::pause);
    force();
    cut.lift();
    cluster.network().slow(link, ofMillis(1_200));

    follower.machines().forEach(Machine::resume);

    assertTakesNoWrite(follower);
  }

  @Test
  void aNodeThatHasHeardOfItsDeposingKnowsItAfterARestart() {
    startAndSettleIn();
    cluster.machines().forEach(Machine::cutPower);
    force();
    p.start();
    cluster.runFor(ofSeconds(2));
    drop(link);
    p.cutPower();

    follower.machines().forEach(Machine::start);

    assertTakesNoWrite(follower);
  }

  @Test
  void newDisksLearnOfASilentFollowerUntilAnOperatorRemovesIt() {
    start(Layout.of(3).withPartitions(partitions));
    startFollower();
    cluster.runFor(ofSeconds(3));
    long id = follower.primary().store().identity().clusterId();
    Machine asked = cluster.machines().getLast();
    assertThatThrownBy(() -> cluster.await(asked.call(node -> node.removeCluster(id))))
        .hasMessageContaining("stop it first");
    follower.machines().forEach(Machine::cutPower);
    for (Machine node : cluster.primaryGroup().machines()) {
      node.wipe();
      node.start();
      cluster.awaitHealthy();
      cluster.runFor(A_WHILE);
    }
    assertThat(vouchesFor(cluster, "a")).as("word that it was never applied").isFalse();

    cluster.await(asked.call(node -> node.removeCluster(id)));
    cluster.runFor(ofSeconds(2));
    cluster.primary().restart();
    cluster.awaitHealthy();
    assertThat(vouchesFor(cluster, "b")).isTrue();

    follower.machines().forEach(Machine::start);
    assertLevel();
    cluster.runFor(ofSeconds(2));
    drop(link);
    var _ = follower.primary().call(node -> node.promote(ACCEPT_DATA_LOSS));
    cluster.expectForcedPromotion();
    cluster.runFor(ofSeconds(5));
    assertThat(vouchesFor(cluster, "c")).as("the same, once it has been back").isFalse();
  }

  private void startAndSettleIn() {
    startBoth();
    cluster.save(W);
    assertLevel();
    cluster.runFor(ofSeconds(3));
  }

  private void assertTakesNoWrite(Cluster side) {
    List<CompletableFuture<WriteOutcome>> writes = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      side.runFor(ofMillis(100));
      writes.add(side.put(p, "late" + i));
    }
    assertThat(writes.stream().map(side::await).toList())
        .as("the old region's answers")
        .noneMatch(WriteOutcome.Saved.class::isInstance);
  }

  private static boolean vouchesFor(Cluster side, String key) {
    var refusal = (WriteOutcome.Refused) side.await(side.primary().call(node -> node.settle(key)));
    assertThat(refusal.remembered()).isTrue();
    return refusal.keysKeptMillis() == null || refusal.keysKeptMillis() > 0;
  }
}
