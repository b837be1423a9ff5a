package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;

import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.sim.cluster.Machine;

/** A disk may fail reads for a while, and then have every byte. */
class PassingReadErrorsTest extends Scenario {
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.6, 0.9, 1})
  void theNodeKeepsItsLogAndGoesOn(double failing) {
    start(3);
    writeFor(ofSeconds(2));
    long diskId = s1.store().identity().diskId();
    var random = new Random(1);

    s1.disk().failReads(_ -> random.nextDouble() < failing);
    awaitAside(s1);
    cluster.runFor(A_WHILE);
    s1.disk().failReads(_ -> false);

    cluster.await(s1 + " is back", s1::takesPart);
    assertThat(s1.store().identity().diskId()).isEqualTo(diskId);
    assertRecoversWith("batch1-0");
  }

  @Test
  void whatCanBeReadAgainNeedsNoPeer() {
    start(3);
    writeFor(ofSeconds(2));
    long diskId = s1.store().identity().diskId();
    drop(carrying(AskChunk.class));

    s1.disk().failReads(_ -> true);
    awaitAside(s1);
    cluster.runFor(ofSeconds(1));
    s1.disk().failReads(_ -> false);

    assertThat(world.runUntil(s1::takesPart, A_WHILE)).isTrue();
    assertThat(s1.store().identity().diskId()).isEqualTo(diskId);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.7})
  void aCopyThatCannotBeReadBackSpoilsNoFurtherByte(double failing) {
    start(3);
    writeFor(ofSeconds(2));
    cluster.runFor(A_WHILE);
    String file = s1.store().images().largeBlobs().getFirst().name();
    byte[] sound = s1.disk().bytes(file);
    var random = new Random(1);
    s1.disk().failReads(name -> name.startsWith("scratch-") && random.nextDouble() < failing);

    for (int time = 0; time < 10; time++) {
      s1.flipByte(file, 0);
      awaitAside(s1);
      cluster.await(
          s1 + " is mended",
          () -> {
            int end = sound.length;
            assertThat(Arrays.mismatch(s1.disk().bytes(file), 1, end, sound, 1, end)).isNegative();
            return s1.takesPart();
          });
    }
  }

  @Test
  void aDiskThatFailsEveryFifthReadDoesNotPassItsTrial() {
    start(3);
    int[] reads = {0};
    s1.disk().failReads(name -> name.startsWith("scratch-") && ++reads[0] % 5 == 0);
    var passed = new CompletableFuture<Boolean>();
    s1.loop().execute(() -> s1.store().recovery().repairs().examineAgain(passed::complete));
    cluster.await("the trial ends", passed::isDone);

    assertThat(passed).isCompletedWithValue(false);
  }

  @Test
  void noSingleReadThatFailsAtAStartCostsTheLog() {
    start(3);
    writeFor(ofSeconds(1));
    long diskId = s1.store().identity().diskId();
    int[] reads = {0};
    for (int failing = 0; failing <= reads[0]; failing++) {
      int chosen = failing;
      s1.kill();
      reads[0] = 0;
      s1.disk().failReads(_ -> reads[0]++ == chosen);
      s1.start();
      s1.disk().failReads(_ -> false);
      cluster.await(s1 + " is back", s1::takesPart);
      assertThat(s1.store().identity().diskId())
          .as("after read %d failed", chosen)
          .isEqualTo(diskId);
    }
    assertThat(reads[0]).isPositive();
    assertRecoversWith("batch1-0");
  }

  private void awaitAside(Machine machine) {
    cluster.await(machine + " meets an error", () -> !machine.takesPart());
  }
}
