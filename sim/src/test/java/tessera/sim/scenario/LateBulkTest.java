package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Other writes overtake a batch with a filter, so it commits only while a client waits for it. */
class LateBulkTest extends Scenario {
  private static final String RENAME =
      "{'patch_where':{'id':{'exists':true}},'set':{'title':'renamed'},'add':{'stock':1}}";

  @Test
  void aSlowBatchWhoseClientHasLeftIsNotApplied() {
    CompletableFuture<WriteOutcome> outcome = abandonARename();
    p.loop().unstall(Lane.MERGE);

    assertThat(cluster.await(outcome)).isNotInstanceOf(Saved.class);
    assertThat(renamedOnce()).isZero();
  }

  @Test
  void aSlowParseAndAShortWaitTogetherOutlastTheSightingOfAClient() {
    start(5);
    cluster.await(cluster.put(r, "brings a recent stamp"));
    p.loop().stall(Lane.FLUSH);
    var _ = write(p, "{'delete_where':{'stock':99}}", "first", Caller.PATIENT);
    cluster.runFor(Duration.ofMillis(20));
    p.loop().stall(Lane.PARSE);
    var outcome = write(r, RENAME, "key", leavingAfter(Duration.ofMillis(10)));
    cluster.runFor(Duration.ofMillis(180));
    p.loop().unstall(Lane.PARSE);
    cluster.runFor(Duration.ofMillis(200));
    p.loop().unstall(Lane.FLUSH);

    assertThat(cluster.await(outcome)).isNotInstanceOf(Saved.class);
  }

  @Test
  void aRepeatKeepsTheWorkOfATryWhoseClientHasLeft() {
    CompletableFuture<WriteOutcome> first = abandonARename();
    CompletableFuture<WriteOutcome> repeat = write(s1, RENAME, "key", Caller.PATIENT);
    cluster.runFor(ofSeconds(2));
    p.loop().unstall(Lane.MERGE);

    assertThat(cluster.await(repeat)).isInstanceOf(Saved.class).isEqualTo(cluster.await(first));
    assertThat(renamedOnce()).isEqualTo(1_001);
  }

  @Test
  void anotherBodyUnderItsKeyDoesNotKeepATryWhoseClientHasLeft() {
    CompletableFuture<WriteOutcome> first = abandonARename();
    var other = write(s1, RENAME.replace("'stock':1", "'stock':2"), "key", Caller.PATIENT);
    cluster.runFor(ofSeconds(2));
    p.loop().unstall(Lane.MERGE);

    assertThat(cluster.await(first)).isNotInstanceOf(Saved.class);
    assertThat(cluster.await(other)).isInstanceOf(Saved.class);
    assertThat(renamedOnce()).isZero();
  }

  @Test
  void theBatchesOfANodeThatHasDiedLetOthersPass() {
    start(5);
    saveBatch();
    cluster.runFor(ofSeconds(5));
    p.loop().stall(Lane.FLUSH);
    for (int i = 0; i < 20; i++) {
      var _ = write(r, RENAME, "key" + i, Caller.PATIENT);
    }
    cluster.runFor(Duration.ofMillis(400));
    r.kill();
    p.loop().unstall(Lane.FLUSH);
    long startNanos = world.nanos();

    var deleted = write(p, "{'delete_where':{'stock':99}}", "mine", Caller.PATIENT);

    assertThat(cluster.await(deleted)).isInstanceOf(Saved.class);
    assertThat(Duration.ofNanos(world.nanos() - startNanos)).isLessThan(ofSeconds(1));
  }

  @Test
  void aSenderThatAnswersSlowlyIsNotShutOutByOthers() {
    start(5);
    saveBatch();
    cluster.runFor(ofSeconds(5));
    p.loop().stall(Lane.FLUSH);
    var _ = write(p, RENAME, "first", Caller.PATIENT);
    Caller slow = (waiting, _) -> r.loop().schedule(Duration.ofMillis(400), waiting);
    var outcome = write(r, RENAME, "slow", slow);
    cluster.runFor(ofSeconds(2));
    p.loop().unstall(Lane.FLUSH);

    for (int i = 0; !outcome.isDone(); i++) {
      assertThat(i).as("batches that passed it").isLessThan(2_000);
      cluster.await(write(p, "{'delete_where':{'stock':99}}", "other" + i, Caller.PATIENT));
    }
    assertThat(outcome.join()).isInstanceOf(Saved.class);
  }

  private CompletableFuture<WriteOutcome> abandonARename() {
    start(5);
    for (int i = 0; i < 10; i++) {
      saveBatch();
    }
    cluster.runFor(ofSeconds(5));
    p.loop().stall(Lane.MERGE);
    CompletableFuture<WriteOutcome> outcome = write(r, RENAME, "key", leavingAfter(ofSeconds(1)));
    cluster.runFor(ofSeconds(2));
    return outcome;
  }

  private Caller leavingAfter(Duration patience) {
    long leavesAt = world.nanos() + patience.toNanos();
    return (waiting, gone) -> {
      if (world.nanos() < leavesAt) {
        waiting.run();
      } else {
        gone.accept(Code.UNAVAILABLE.because("the client has left"));
      }
    };
  }

  private long renamedOnce() {
    var deleted = write(r, "{'delete_where':{'stock':1}}", "count", Caller.PATIENT);
    return ((Saved) cluster.await(deleted)).matched().getFirst();
  }

  private static CompletableFuture<WriteOutcome> write(
      Machine through, String line, String key, Caller caller) {
    return through.call(node -> node.write(line.replace('\'', '"').getBytes(UTF_8), key, caller));
  }
}
