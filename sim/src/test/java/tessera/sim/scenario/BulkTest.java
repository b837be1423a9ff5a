package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LogMessage.Ack;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A {@code patch_where} that is indexed ahead, and a precondition, when primaries change. */
class BulkTest extends Scenario {
  private static final String RENAME =
      "{'patch_where':{'id':{'exists':true}},'set':{'title':'renamed'},'add':{'stock':1}}";

  /** It holds just if the rename has been applied to every listing, once. */
  private static final String CHECK =
      "{'patch_where':{'id':{'exists':true}},'set':{},'if':{'stock':1}}";

  @Test
  void aSlowBatchIsAnsweredAndHoldsUpNoOther() {
    load();
    p.loop().stall(Lane.MERGE);
    CompletableFuture<WriteOutcome> outcome = write(r, RENAME, "key");
    cluster.runFor(ofSeconds(25));
    cluster.save(W);
    assertThat(outcome).isNotDone();

    p.loop().unstall(Lane.MERGE);

    assertThat(((Saved) cluster.await(outcome)).matched()).containsExactly(1_002);
    assertThat(cluster.await(write(r, CHECK, null))).isInstanceOf(Saved.class);
  }

  @Test
  void aTakeoverWhileItIsCopiedLeavesNoneOfIt() {
    load();
    var chunks = hold(carrying(Chunk.class));
    CompletableFuture<WriteOutcome> outcome = write(r, RENAME, "key");
    awaitSent("its file is asked for", carrying(AskChunk.class));

    p.kill();
    chunks.lift();
    cluster.runFor(A_WHILE);

    assertThat(refusalOf(cluster.await(outcome))).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(((Saved) cluster.await(write(r, "{'delete_where':{'stock':1}}", null))).matched())
        .containsExactly(0);
    assertIsAppliedOnceByARepeat();
  }

  @Test
  void aTakeoverAfterItIsLoggedFindsAllOfIt() {
    load();
    CompletableFuture<WriteOutcome> outcome = write(r, RENAME, "key");
    awaitSent("its file is asked for", carrying(AskChunk.class));
    cluster.await("it is logged", this::hasLoggedAFile);
    drop(carrying(Ack.class));
    LogPosition position = p.store().log().last().position();
    cluster.await("the standbys have it", () -> hasSynced(s1, position) && hasSynced(s2, position));

    p.kill();
    cluster.heal();
    cluster.runFor(A_WHILE);

    assertThat(refusalOf(cluster.await(outcome))).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(cluster.await(write(r, CHECK, null))).isInstanceOf(Saved.class);
    assertIsAppliedOnceByARepeat();
  }

  @Test
  void aHandoverTakesASlowBatchAlong() {
    load();
    p.loop().stall(Lane.MERGE);
    CompletableFuture<WriteOutcome> outcome = write(r, RENAME, null);
    cluster.runFor(ofSeconds(20));

    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    awaitPrimary(s1);
    p.loop().unstall(Lane.MERGE);

    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
    assertThat(cluster.await(write(r, CHECK, null))).isInstanceOf(Saved.class);
  }

  @Test
  void aDeposedPrimaryFailsNoPreconditionOnWhatItHas() {
    start(5);
    drop(sentTo(p).or(sentBy(p)));
    cutFromCoordinator(p);
    CompletableFuture<WriteOutcome> outcome =
        write(p, "{'delete':{'id':'w'},'if':{'id':{'exists':true}}}", null);

    assertThat(refusalOf(cluster.await(outcome)))
        .as("the refusal of a primary that no standby follows")
        .isNotEqualTo(Code.PRECONDITION_FAILED);
  }

  @Test
  void theFileOfOneThatIsRefusedAfterItsCopyLeavesEveryNode() {
    load();
    var chunks = hold(carrying(Chunk.class));
    List<Packet> asked = watch(carrying(AskChunk.class));
    CompletableFuture<WriteOutcome> outcome =
        write(r, RENAME.replace("'add'", "'if':{'brand':{'exists':false}},'add'"), null);
    cluster.await("its file is asked for", () -> !asked.isEmpty());
    String file = ((AskChunk) asked.getFirst().message()).blob().name();
    cluster.await(write(r, "{'put':{'id':'branded','brand':'b'}}", null));
    chunks.lift();
    assertThat(refusalOf(cluster.await(outcome))).isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(r.disk().list()).contains(file);

    cluster.runFor(ofSeconds(5));

    assertThat(cluster.machines()).noneMatch(each -> each.disk().list().contains(file));
  }

  @Test
  void theFileOfOneThatIsSlowToCommitIsCopiedOnce() {
    load();
    CompletableFuture<WriteOutcome> outcome = write(p, RENAME, null);
    awaitSent("its file is asked for", carrying(AskChunk.class));
    p.loop().stall(Lane.FLUSH);
    cluster.runFor(ofSeconds(1));
    List<Packet> again = watch(carrying(AskChunk.class));
    cluster.runFor(ofSeconds(3));
    p.loop().stall(Lane.MERGE);
    p.loop().unstall(Lane.FLUSH);

    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
    cluster.awaitHealthy();
    assertThat(again).isEmpty();
  }

  private void load() {
    start(5);
    for (int i = 0; i < 10; i++) {
      saveBatch();
    }
    cluster.runFor(ofSeconds(5));
  }

  private boolean hasLoggedAFile() {
    LogRecord last = p.store().log().read(p.store().log().last().position());
    return last.edit() instanceof Edit.Commit && !last.needs().isEmpty();
  }

  private void assertIsAppliedOnceByARepeat() {
    assertThat(((Saved) cluster.await(write(r, RENAME, "key"))).matched()).containsExactly(1_001);
    assertThat(cluster.await(write(r, CHECK, null))).isInstanceOf(Saved.class);
    recover();
  }

  private static CompletableFuture<WriteOutcome> write(
      Machine through, String line, @Nullable String key) {
    byte[] body = line.replace('\'', '"').getBytes(UTF_8);
    return through.call(node -> node.write(body, key));
  }
}
