package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.cluster.env.WriteMessage.AskWanted;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.env.WriteMessage.Reconfigure;
import tessera.cluster.env.WriteMessage.Wanted;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.store.config.ConfigChange;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A request that was held up until its client had left does not undo what the client did next. */
class LateRequestTest extends Scenario {
  private boolean left;
  private Runnable whenSeen = () -> {};

  private final Caller client =
      (waiting, gone) -> {
        if (left) {
          gone.accept(Code.UNAVAILABLE.because("the client has left"));
        } else {
          waiting.run();
          whenSeen.run();
        }
      };

  @Test
  void aBatchThatALinkHeldIsNotApplied() {
    start(5);
    cluster.await(cluster.put(r, "brings a recent stamp"));
    var link = hold(sentBy(r).and(carrying(Forward.class)));
    CompletableFuture<WriteOutcome> late = putW(r);
    leaveAndDeleteW(ofMillis(500));
    link.lift();

    assertThat(cluster.await(late)).as("the late batch").isNotInstanceOf(Saved.class);
    assertRecoversWithout(W);
  }

  @Test
  void aBatchThatItsNodeGaveUpOnIsNotApplied() {
    start(5);
    var link = hold(sentBy(r).and(carrying(Forward.class)));
    assertThat(refusalOf(cluster.await(putW(r)))).isEqualTo(Code.OUTCOME_UNKNOWN);
    link.lift();

    assertRecoversWithout(W);
  }

  @Test
  void anAnswerThatALinkHeldDoesNotVouchForTheClient() {
    start(5);
    var link = hold(sentBy(r).and(carrying(Wanted.class)));
    var _ = putW(r);
    leaveAndDeleteW(ofSeconds(1));
    assertThat(link.caught()).isOne();
    link.lift();

    assertRecoversWithout(W);
  }

  @Test
  void aReplicaThatStoodStillWithABatchDoesNotApplyIt() {
    start(5);
    pauseWithABatch(r);
  }

  @Test
  void aPrimaryThatStoodStillWithABatchDoesNotPassItOn() {
    start(5);
    pauseWithABatch(p);
  }

  @Test
  void aChangeOfLimitsThatALinkHeldIsNotApplied() {
    start(5);
    var link = hold(sentBy(r).and(carrying(Reconfigure.class)));
    var _ = r.call(service -> service.reconfigure(keepDeletes(ofSeconds(1)), client));
    cluster.runFor(ofMillis(100));
    left = true;
    cluster.await(p.call(service -> service.reconfigure(keepDeletes(Duration.ofDays(2)))));
    link.lift();
    cluster.runFor(ofSeconds(2));

    assertThat(p.store().config().orElseThrow().limits().keepDeletes()).hasDays(2);
  }

  @Test
  void aHandoverThatANodeStoodStillWithDoesNotEndALaterEpoch() {
    start(5);
    whenSeen = r::pause;
    var _ = r.call(service -> service.handOver(null, client));
    cluster.await("the pause", () -> !r.isRunning());
    cluster.await(p.call(service -> service.handOver(s1.name(), Caller.PATIENT)));
    cluster.runFor(ofSeconds(2));
    Epoch epoch = roster().epoch();
    r.resume();
    cluster.runFor(ofSeconds(5));

    assertThat(roster().epoch()).isEqualTo(epoch);
  }

  @Test
  void aClientThatWaitsIsServedOverASlowLink() {
    start(5);
    cluster.network().slow(sentBy(r).and(carrying(Forward.class)), ofSeconds(2));
    cluster.network().slow(sentTo(r).and(carrying(AskWanted.class)), ofMillis(900));

    assertThat(cluster.await(putW(r))).isInstanceOf(Saved.class);
  }

  @Test
  void aSteadyWriterIsNotAsked() {
    start(5);
    cluster.await(cluster.put(r, "brings a recent stamp"));
    var questions = watch(carrying(AskWanted.class));
    for (int i = 0; i < 100; i++) {
      assertThat(cluster.await(cluster.put(r, "w" + i))).isInstanceOf(Saved.class);
    }

    assertThat(questions).isEmpty();
  }

  private void pauseWithABatch(Machine node) {
    whenSeen = node::pause;
    var _ = putW(node);
    cluster.await("the pause", () -> !node.isRunning());
    whenSeen = () -> {};
    leaveAndDeleteW(A_WHILE);
    node.resume();
    cluster.runFor(ofSeconds(3));

    assertRecoversWithout(W);
  }

  private CompletableFuture<WriteOutcome> putW(Machine through) {
    return through.call(service -> service.write(operationOnW("put"), W, client));
  }

  private void leaveAndDeleteW(Duration patience) {
    cluster.runFor(patience);
    left = true;
    var deleted = cluster.primary().call(service -> service.write(operationOnW("delete"), null));
    assertThat(cluster.await(deleted)).isInstanceOf(Saved.class);
  }

  private static byte[] operationOnW(String verb) {
    return "{\"%s\":{\"id\":\"%s\"}}".formatted(verb, W).getBytes(UTF_8);
  }

  private static ConfigChange keepDeletes(Duration time) {
    return new ConfigChange.SetLimits(null, null, null, null, time);
  }
}
