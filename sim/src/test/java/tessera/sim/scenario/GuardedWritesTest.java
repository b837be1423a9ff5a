package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.index.listing.WriteMode;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Oracle;
import tessera.verify.random.RandomBatches;

/** A dry run foretells its batch's answer, and {@code at_most} refuses what the oracle refuses. */
class GuardedWritesTest extends Scenario {
  @Test
  void withOnePartition() {
    run(1);
  }

  @Test
  void withPartitions() {
    run(4);
  }

  private void run(int partitions) {
    RandomBatches batches =
        new RandomBatches(new Random(partitions), 16)
            .withVersions(0.3)
            .withDependentLines(0.4, true, _ -> true);
    cluster = Cluster.running(world, Layout.of(3).withPartitions(partitions));
    Oracle oracle = new Oracle(cluster.layout().schema());
    long seq = 0;
    int guarded = 0;
    for (int i = 0; i < 250; i++) {
      String key = "key-" + i;
      byte[] batch = batches.batch(4);
      WriteOutcome foretold = cluster.await(submit(batch, key, WriteMode.DRY_RUN));
      if (foretold instanceof WriteOutcome.Saved preview) {
        assertThat(preview.token().seq()).as("a dry run takes no seq").isEqualTo(seq);
      }

      // Others share its flush or its round.
      List<CompletableFuture<WriteOutcome>> beside =
          Stream.generate(() -> submit(batches.batch(4), key, WriteMode.DRY_RUN)).limit(2).toList();
      WriteOutcome outcome = cluster.await(submit(batch, key, WriteMode.REFUSE));
      beside.forEach(cluster::await);

      if (oracle.refuses(oracle.prepare(batch))) {
        assertThat(List.of(foretold, outcome))
            .as("%s is refused by the oracle", new String(batch, UTF_8))
            .hasOnlyElementsOfType(WriteOutcome.Refused.class);
        guarded += ((WriteOutcome.Refused) outcome).detail().contains("at_most") ? 1 : 0;
      } else {
        assertThat(List.of(foretold, outcome))
            .map(GuardedWritesTest::effects)
            .containsOnly(oracle.apply(batch));
        assertThat(((WriteOutcome.Saved) outcome).token().seq())
            .as("a dry run takes no seq")
            .isEqualTo(++seq);
      }
    }
    assertThat(guarded).isPositive();
  }

  private static Oracle.Outcome effects(WriteOutcome outcome) {
    assertThat(outcome).isInstanceOf(WriteOutcome.Saved.class);
    var saved = (WriteOutcome.Saved) outcome;
    return new Oracle.Outcome(saved.missing(), saved.stale(), saved.matched(), saved.spared());
  }

  private CompletableFuture<WriteOutcome> submit(byte[] batch, String key, WriteMode mode) {
    return cluster.standbys().getFirst().call(to -> to.write(batch, key, mode, Caller.PATIENT));
  }
}
