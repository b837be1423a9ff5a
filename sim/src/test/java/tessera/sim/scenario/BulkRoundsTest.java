package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Writes by filter that the builders of two partitions must index ahead. */
class BulkRoundsTest extends PartitionScenario {
  private static final int LISTINGS = 3_001;

  private static final String RENAME =
      "{'patch_where':{'id':{'exists':true}},'set':{'title':'renamed'},'add':{'stock':1}}";

  @Test
  void oneSlowPartitionHoldsUpNoOtherWriteAndWastesNoOthersWork() {
    load();
    builder.loop().stall(Lane.MERGE);
    var outcome = writeUnder("key", RENAME);
    cluster.runFor(ofSeconds(15));
    save(put(A, 0), put(B, 0), "{'delete':{'id':'first'}}");
    save(
        IntStream.range(0, 10)
            .mapToObj("{'delete':{'id':'batch1-%d'}}"::formatted)
            .toArray(String[]::new));
    assertThat(matched(write("{'delete_where':{'id':'batch2-0'}}"))).isEqualTo(1);
    assertThat(outcome).isNotDone();

    cluster.partition(1).leader().loop().stall(Lane.MERGE);
    builder.loop().unstall(Lane.MERGE);
    assertThat(matched(outcome)).as("the listings selected").isEqualTo(LISTINGS + 2 - 12);
    assertEveryStockIs(1);
  }

  @Test
  void aDraftHearsOfTheRoundsThatPassIt() {
    load();
    builder.loop().stall(Lane.DRAFT);
    var outcome = write("{'patch_where':{'id':{'exists':true}},'add':{'stock':1}}");
    cluster.runFor(ofMillis(500));
    save(put(A, 0), put(B, 0));
    assertThat(outcome).isNotDone();
    builder.loop().unstall(Lane.DRAFT);

    assertThat(matched(outcome)).as("the listings selected").isEqualTo(LISTINGS + 2);
    assertEveryStockIs(1);
  }

  @Test
  void twoAtOnceDoNotWaitForEachOther() {
    load();
    builder.loop().stall(Lane.DRAFT);
    var first = write(RENAME);
    var second = write(RENAME.replace("renamed", "again"));
    cluster.runFor(ofSeconds(3));
    builder.loop().unstall(Lane.DRAFT);

    assertThat(List.of(matched(first), matched(second))).containsOnly(LISTINGS);
    assertEveryStockIs(2);
  }

  @Test
  void aBuildersSuccessorIndexesItAgain() {
    load();
    var outcome = write(RENAME);
    awaitSent("its file is asked for", sentTo(builder).and(carrying(AskChunk.class)));
    replaceBuilder();

    assertThat(matched(outcome)).isEqualTo(LISTINGS);
    assertEveryStockIs(1);
  }

  @Test
  void aPreparedFileOutlivesItsBuilderAndReachesAnEmptyDisk() {
    load();
    drop(roundsTo(builder).and(delivering(round -> !round.prepared().isEmpty())));
    assertThat(matched(write(RENAME))).isEqualTo(LISTINGS);
    drop(carrying(Deliver.class));
    cluster.runFor(A_WHILE);
    builder.wipe();
    cluster.await("another builds", () -> !cluster.partition(0).leader().equals(builder));
    builder.start();
    cluster.runFor(A_WHILE);
    cluster.partition(0).machines().forEach(Machine::cutPower);

    assertEveryStockIs(1);
  }

  @Test
  void theWorkForOneThatIsRefusedElsewhereLeavesEveryDisk() {
    load();
    builder.loop().stall(Lane.MERGE);
    List<Packet> asked = watch(carrying(AskChunk.class));
    var outcome = write(RENAME.replace("'add'", "'if':{'brand':{'exists':false}},'add'"));
    cluster.await("its file is asked for", () -> !asked.isEmpty());
    String file = ((AskChunk) asked.getFirst().message()).blob().name();
    save("{'put':{'id':'%s','brand':'b','stock':0}}".formatted(A));
    builder.loop().unstall(Lane.MERGE);

    assertThat(refusalOf(cluster.await(outcome))).isEqualTo(Code.PRECONDITION_FAILED);
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.partition(1).machines())
        .as("the holders of its file")
        .noneMatch(each -> each.disk().list().contains(file));
    assertThat(matched(write("{'delete_where':{'stock':1}}"))).isZero();
  }

  @Test
  void aHandoverOfThePrimaryTakesItAlong() {
    load();
    builder.loop().stall(Lane.MERGE);
    var outcome = write(RENAME);
    cluster.runFor(ofSeconds(3));
    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    awaitPrimary(s1);
    builder.loop().unstall(Lane.MERGE);

    assertThat(matched(outcome)).isEqualTo(LISTINGS);
    assertEveryStockIs(1);
  }

  private void load() {
    start();
    for (int i = 0; i < LISTINGS / 100; i++) {
      saveBatch();
    }
    cluster.runFor(ofSeconds(5));
  }

  private int matched(CompletableFuture<WriteOutcome> outcome) {
    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
    return ((Saved) outcome.join()).matched().getFirst();
  }

  private void assertEveryStockIs(int stock) {
    recover();
    // Recovering has saved a batch of listings without a stock.
    assertThat(matched(write("{'delete_where':{'stock':{'exists':false}}}"))).isEqualTo(100);
    save("{'patch_where':{'id':{'exists':true}},'set':{},'if':{'stock':%d}}".formatted(stock));
  }
}
