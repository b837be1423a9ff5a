package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.PromotionTerms;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.id.Lineage.Role;
import tessera.store.id.Token;

/** A forced recovery on either side, of clusters with one partition, which can lose anything. */
class FollowerRecoveryTest extends FollowerScenario {
  FollowerRecoveryTest() {
    partitions = 1;
  }

  @Test
  void whatTheSourceGivesUpLeavesTheFollowerToo() {
    startBoth();
    Token kept = saveBatch();
    assertLevel();
    var old = backUp(cluster);
    Token lost = saveBatch();
    assertLevel();

    forceBackTo(cluster, old);
    for (int batch = 0; batch < 5; batch++) {
      timeToSave(cluster.primary(), "later" + batch);
    }
    assertLevel();

    assertThat(refusalOf(follower.primary(), after(kept))).isEmpty();
    assertThat(refusalOf(follower.primary(), after(lost))).contains(Code.WRITE_LOST);
    assertThat(refusalOf(follower.primary(), at(lost)))
        .as("the snapshot that was given up")
        .contains(Code.WRITE_LOST);
  }

  @Test
  void aForcedRecoveryOfTheFollowerMovesNoSeq() {
    startBoth();
    var old = backUp(follower);
    Token token = saveBatch();
    assertLevel();

    forceBackTo(follower, old);
    assertLevel();

    assertThat(seqOf(follower.primary())).as("the follower's seq").isEqualTo(token.seq());
  }

  @Test
  void aForcedRecoveryThatLosesTheReleaseTakesNoWrites() {
    startBoth();
    Map<Machine, Backup> old = backUp(cluster);
    promote();
    saveBatch();

    forceBackTo(follower, old);

    assertThat(lineageOf(follower).follows()).as("the old owner follows").isTrue();
    saveBatch();
    assertLevel();
  }

  @Test
  void aForcedRecoveryThatLosesTheTakeIssuesNoTokenAgain() {
    startBoth();
    Token kept = saveBatch();
    var late = fenceAndHoldReady();
    cluster.runFor(ofMillis(300));
    Map<Machine, Backup> old = backUp(follower);
    late.lift();
    awaitRole(follower, Role.OPEN);
    swap();
    Token lost = saveBatch();
    assertLevel();

    forceBackTo(cluster, old);
    awaitRole(cluster, Role.OPEN);

    assertThat(saveBatch().seq()).as("the next seq").isGreaterThan(lost.seq());
    assertLevel();
    assertHonouredEverywhere(List.of(kept));
    assertThat(refusalOf(follower.primary(), after(lost))).contains(Code.WRITE_LOST);
  }

  @Test
  void aLaterPromotionOfAFollowerThatWasForcedMovesNoSeq() {
    startBoth();
    forceBackTo(follower, backUp(follower));
    Token before = saveBatch();
    assertLevel();
    cluster.runFor(ofSeconds(2));

    promote();

    assertThat(saveBatch().seq()).isEqualTo(before.seq() + 1);
  }

  @Test
  void aForcedRecoveryThatLosesTheDeposingTakesNoWrites() {
    startBoth();
    Map<Machine, Backup> old = backUp(cluster);
    var cut = drop(link);
    force();
    cut.lift();
    awaitDeposed();
    drop(link);

    forceBackTo(follower, old);

    assertThat(lineageOf(follower).role()).as("the old region's role").isEqualTo(Role.DEPOSED);
  }

  @Test
  void aForcedRecoveryThatLosesAForcedTakeLeadsToAnotherHistory() {
    startBoth();
    Token kept = saveBatch();
    assertLevel();
    Map<Machine, Backup> old = backUp(follower);
    drop(link);
    force();
    Token lost = saveBatch();

    forceBackTo(cluster, old);
    ask(cluster, PromotionTerms.ACCEPT_DATA_LOSS);

    assertThat(saveBatch().clusterId()).isNotIn(kept.clusterId(), lost.clusterId());
    assertThat(refusalOf(cluster.primary(), after(kept))).isEmpty();
    assertThat(refusalOf(cluster.primary(), after(lost))).contains(Code.WRITE_LOST);
  }
}
