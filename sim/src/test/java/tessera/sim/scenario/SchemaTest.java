package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LogMessage.Ack;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** A field comes into force at one snapshot, and no answer changes before. */
class SchemaTest extends SchemaScenario {
  private static final String COLOUR = "{\"colour\":{\"type\":\"text\"}}";
  private static final String WEIGHT = "{\"weight\":{\"type\":\"integer\"}}";
  private static final String RED = "{\"q\":\"red\"}";

  @Test
  void wordsOfANewFieldAreFoundFromOneSnapshotOnAndNotBefore() {
    start(5);
    writeFor(ofSeconds(1));
    write("old", "{'put':{'id':'old','colour':'red'}}");
    // One large segment cannot be copied, so all the others get their second edition first.
    var chunks = drop(carrying(Chunk.class));
    cluster.await(cluster.addFields(r, COLOUR));
    Token before = ((Saved) write("new", "{'put':{'id':'new','colour':'red'}}")).token();
    cluster.runFor(ofSeconds(1));
    assertThat(chunks.caught()).isPositive();
    assertThat(config().nextSchema()).as("the schema that waits for a segment").isNotNull();

    chunks.lift();
    cluster.awaitHealthy();

    assertThat(config().schemaSince()).isEqualTo(before.seq() + 1);
    for (Machine machine : cluster.machines()) {
      assertThat(ids(machine, at(before), RED)).isEmpty();
      assertThat(ids(machine, ReadConsistency.NEWEST, RED)).containsExactly("new", "old");
    }
  }

  @Test
  void aValueThatDoesNotFitStaysStoredAndCountsAsAbsent() {
    start(3);
    write("a", "{'put':{'id':'a','weight':'heavy','stock':1}}\n{'put':{'id':'b','weight':7}}");
    cluster.await(cluster.addFields(p, WEIGHT));
    cluster.awaitHealthy();

    write("patch", "{'patch':{'id':'a','title':'anvil'}}\n{'patch':{'id':'b','weight':8}}");
    cluster.awaitHealthy();

    assertThat(ids(s1, ReadConsistency.NEWEST, "{\"filter\":{\"weight\":{\"gt\":7}}}"))
        .containsExactly("b");
    try (Snapshot newest = cluster.read(s1, ReadConsistency.NEWEST)) {
      assertThat(new Reader().get(newest.index(), "a").orElseThrow().path("weight").stringValue())
          .isEqualTo("heavy");
    }
    assertThat(refusalOf(write("again", "{'put':{'id':'c','weight':'light'}}")))
        .isEqualTo(Code.INVALID_REQUEST);
  }

  @Test
  void aMergeThatSpansTheChangeCarriesPatchesOfTheNewField() {
    start(3);
    writeFor(ofSeconds(1));
    cluster.runFor(A_WHILE);
    // The field waits for a large segment's copy, while small segments begin to merge.
    var chunks = drop(carrying(Chunk.class));
    cluster.await(cluster.addFields(p, WEIGHT));
    cluster.runFor(ofSeconds(1));
    p.loop().stall(Lane.MERGE);
    IntStream.range(0, 8)
        .forEach(n -> write("put" + n, "{'put':{'id':'w%d','weight':7}}".formatted(n)));
    chunks.lift();
    cluster.await("the field comes", () -> config().schemaSince() > 0);
    IntStream.range(0, 8)
        .forEach(n -> write("patch" + n, "{'patch':{'id':'w%d','weight':8}}".formatted(n)));

    recover();
    cluster.runFor(A_WHILE);

    assertThat(ids(s1, ReadConsistency.NEWEST, "{\"filter\":{\"weight\":8}}"))
        .as("the patched listings")
        .hasSize(8);
  }

  @Test
  void aPatchOfAMemberThatIsBeingIndexedIsIndexedToo() {
    start(3);
    var chunks = indexAllButALargeSegment();
    write("patch", "{'patch':{'id':'new','colour':'blue'}}");
    chunks.lift();

    assertOnlyBlueIsFound();
  }

  @Test
  void anEditionOfAFieldThatWasCancelledMissesNoPatchWhenItIsAddedAgain() {
    start(3);
    write("old", "{'put':{'id':'old'}}");
    p.loop().stall(Lane.MERGE);
    cluster.await(cluster.addFields(p, COLOUR));
    write("new", "{'put':{'id':'new','colour':'red'}}");
    // The last edition is made while another change is uncommitted, which keeps the field waiting.
    Rule acks = drop(carrying(Ack.class));
    var _ =
        p.call(
            service ->
                service.reconfigure(
                    new ConfigChange.SetLimits(null, null, ofMinutes(9), null, null)));
    cluster.runFor(ofMillis(50));
    p.loop().unstall(Lane.MERGE);
    cluster.runFor(ofMillis(50));
    p.loop().stall(Lane.MERGE);
    var _ = p.call(service -> service.reconfigure(new ConfigChange.CancelFields()));
    var _ = send("patch", "{'patch':{'id':'new','colour':'blue'}}");
    cluster.runFor(ofMillis(50));
    var _ = cluster.addFields(p, COLOUR);
    cluster.runFor(ofMillis(50));
    acks.lift();
    cluster.runFor(ofSeconds(1));
    p.loop().unstall(Lane.MERGE);

    assertOnlyBlueIsFound();
  }

  @Test
  void aMemberThatAnEditionHasIndexedIsNotCarriedOverItWithALaterPatch() {
    start(3);
    write("new", "{'put':{'id':'new','colour':'red'}}");
    write("patch", "{'patch':{'id':'new','colour':'blue'}}");
    p.loop().stall(Lane.MERGE);
    cluster.await(cluster.addFields(p, COLOUR));
    write("stock", "{'patch':{'id':'new','stock':1}}");
    p.loop().unstall(Lane.MERGE);

    assertOnlyBlueIsFound();
  }

  @Test
  void aMergeThatIndexesAFieldWhichIsCancelledMeanwhileIsGivenUp() {
    start(3);
    write("new", "{'put':{'id':'new','colour':'red'}}");
    p.loop().stall(Lane.MERGE);
    cluster.await(cluster.addFields(p, COLOUR));
    cancelFields();
    write("patch", "{'patch':{'id':'new','colour':'blue'}}");
    cluster.await(cluster.addFields(p, COLOUR));
    p.loop().unstall(Lane.MERGE);

    assertOnlyBlueIsFound();
  }

  @Test
  void aRepeatOfABatchThatNoLongerFitsGetsItsFirstAnswer() {
    start(3);
    String batch = "{'put':{'id':'a','weight':'heavy'}}";
    WriteOutcome first = write("key", batch);
    cluster.await(cluster.addFields(p, WEIGHT));
    cluster.awaitHealthy();

    assertThat(write("key", batch)).as("the answer to a repeat").isEqualTo(first);
  }

  @Test
  void aBatchThatWasParsedForTheOldSchemaIsParsedAgain() {
    start(3);
    p.loop().stall(Lane.PARSE);
    CompletableFuture<WriteOutcome> fitting = send("one", "{'put':{'id':'a','weight':7}}");
    CompletableFuture<WriteOutcome> misfit = send("two", "{'put':{'id':'b','weight':'heavy'}}");
    cluster.await(cluster.addFields(p, WEIGHT));
    cluster.awaitHealthy();

    p.loop().unstall(Lane.PARSE);

    assertThat(cluster.await(fitting)).isInstanceOf(Saved.class);
    assertThat(refusalOf(cluster.await(misfit))).isEqualTo(Code.INVALID_REQUEST);
    assertThat(ids(p, ReadConsistency.NEWEST, "{\"filter\":{\"weight\":7}}")).containsExactly("a");
  }

  @Test
  void theWorkGoesOnAfterEveryNodeHasLostPowerAndLeavesNoSecondEditions() {
    start(3);
    writeFor(ofSeconds(2));
    write("old", "{'put':{'id':'old','colour':'red'}}");
    cluster.runFor(A_WHILE);
    long bytes = largeBytes();
    p.loop().stall(Lane.MERGE);
    cluster.await(cluster.addFields(p, COLOUR));
    write("new", "{'put':{'id':'new','colour':'red'}}");

    cluster.machines().forEach(Machine::cutPower);
    recover();
    cluster.runFor(A_WHILE);

    assertThat(ids(s2, ReadConsistency.NEWEST, RED)).containsExactly("new", "old");
    assertThat(largeBytes()).isLessThan(bytes * 3 / 2);
  }

  @Test
  void aFieldThatIsCancelledNeverComesAndOneInForceCannotChange() {
    start(3);
    p.loop().stall(Lane.MERGE);
    cluster.await(cluster.addFields(p, COLOUR));
    write("new", "{'put':{'id':'new','colour':'red'}}");

    cancelFields();
    recover();

    assertThat(ids(s1, ReadConsistency.NEWEST, RED)).isEmpty();
    assertThat(config().schemaSince()).isZero();
    assertThat(
            ((Refused) cluster.await(cluster.addFields(s1, "{\"stock\":{\"type\":\"text\"}}")))
                .detail())
        .contains("stock", "cannot be changed");
  }

  /** Leaves a red listing with an edition for its colour, and the field waiting for a copy. */
  private Rule indexAllButALargeSegment() {
    writeFor(ofSeconds(1));
    cluster.runFor(A_WHILE);
    Rule chunks = drop(carrying(Chunk.class));
    cluster.await(cluster.addFields(p, COLOUR));
    write("new", "{'put':{'id':'new','colour':'red'}}");
    assertThat(config().nextSchema()).as("the schema that waits for a segment").isNotNull();
    return chunks;
  }

  private void assertOnlyBlueIsFound() {
    cluster.await("the field comes", () -> config().schemaSince() > 0);
    cluster.awaitHealthy();
    assertThat(ids(s1, ReadConsistency.NEWEST, RED)).as("the red listings").isEmpty();
    assertThat(ids(s1, ReadConsistency.NEWEST, "{\"q\":\"blue\"}")).containsExactly("new");
  }

  private long largeBytes() {
    return s1.store().images().largeBlobs().stream().mapToLong(Blob::lengthBytes).sum();
  }
}
