package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal.Code;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Writes take effect in the order in which the primary admitted them, whatever their kind. */
class WriteOrderTest extends SchemaScenario {
  private static final String WEIGHT = "{\"weight\":{\"type\":\"integer\"}}";
  private static final String NOTHING = "{'delete':{'id':'none'}}";

  private final List<CompletableFuture<WriteOutcome>> admitted = new ArrayList<>();

  @Test
  void aWriteByFilterPassesNoQueuedBatch() {
    start(3);
    p.loop().stall(Lane.FLUSH);
    admit(NOTHING);
    admit("{'put':{'id':'w','seller':'small'}}");
    admit("{'delete_where':{'seller':'small'}}");
    admit("{'put':{'id':'later','seller':'small'}}");
    p.loop().unstall(Lane.FLUSH);

    assertThat(seqs()).as("the seqs in order of admission").isSorted();
    assertThat(ids(p, ReadConsistency.NEWEST, "{\"filter\":{\"seller\":\"small\"}}"))
        .containsExactly("later");
  }

  @Test
  void aChangeOfTheConfigurationPassesNoQueuedBatch() {
    start(3);
    p.loop().stall(Lane.FLUSH);
    admit(NOTHING);
    admit(NOTHING);
    admitted.add(cluster.setSynonyms(p, "[]", 0));
    cluster.runFor(ofMillis(20));
    admit(NOTHING);
    p.loop().unstall(Lane.FLUSH);

    assertThat(seqs()).as("the seqs in order of admission").isSorted();
  }

  @Test
  void batchesThatAreReadAgainForANewSchemaKeepTheirPlaces() {
    switchSchemaAfter(NOTHING);
    for (int i = 0; i < 10; i++) {
      admit("{'put':{'id':'w','weight':%d}}".formatted(i));
    }
    admit("{'patch_where':{'id':'w'},'set':{'weight':10}}");
    admit("{'patch':{'id':'w','weight':11}}");
    p.loop().unstall(Lane.FLUSH);

    assertThat(seqs()).as("the seqs in order of admission").isSorted();
    assertThat(config().schemaSince()).isStrictlyBetween(seqs().get(0), seqs().get(1));
    assertThat(ids(p, ReadConsistency.NEWEST, "{\"filter\":{\"weight\":11}}")).containsExactly("w");
  }

  @Test
  void aRefusedBatchGetsNoSecondTurnFromANewSchema() {
    switchSchemaAfter(
        "{'delete_where':{'id':'none'}}\n{'delete':{'id':'w'},'if':{'id':{'exists':true}}}");
    admit("{'put':{'id':'w'}}");
    p.loop().unstall(Lane.FLUSH);

    assertThat(cluster.await(admitted.getFirst()))
        .as("the batch whose turn came before the put")
        .isNotInstanceOf(Saved.class);
    assertThat(refusalOf(admitted.getFirst().join())).isEqualTo(Code.PRECONDITION_FAILED);
    assertRecoversWith(W);
  }

  /** Holds up a batch's flush, at whose end a field comes into force. */
  private void switchSchemaAfter(String batch) {
    start(3);
    p.loop().stall(Lane.MERGE);
    cluster.await(cluster.addFields(p, WEIGHT));
    p.loop().stall(Lane.FLUSH);
    admit(batch);
    p.loop().unstall(Lane.MERGE);
    cluster.runFor(ofSeconds(1));
    assertThat(config().schemaSince()).isZero();
  }

  private void admit(String lines) {
    admitted.add(send("key" + admitted.size(), lines));
    cluster.runFor(ofMillis(20));
  }

  private List<Long> seqs() {
    return admitted.stream().map(each -> ((Saved) cluster.await(each)).token().seq()).toList();
  }
}
