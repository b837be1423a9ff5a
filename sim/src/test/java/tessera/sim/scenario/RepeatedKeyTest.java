package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.LogMessage.Ack;
import tessera.index.Refusal.Code;
import tessera.store.id.LogPosition;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A batch that is repeated with its key is applied once, and every try gets the same answer. */
class RepeatedKeyTest extends Scenario {
  @Test
  void aRepeatOfABatchInFlightWaitsForIt() {
    start(3);
    var inFlight = hold(logTo(s1, s2));
    Pending first = log(W);
    CompletableFuture<WriteOutcome> repeat = cluster.put(s1, W);
    cluster.runFor(ofMillis(300));

    assertThat(repeat).isNotDone();
    inFlight.lift();
    assertThat(cluster.await(repeat))
        .as("the answer to a repeat")
        .isInstanceOf(Saved.class)
        .isEqualTo(cluster.await(first.outcome()));
  }

  @Test
  void aLoggedBatchIsNotCalledUnavailableWhenNewOnesAre() {
    start(3);
    var inFlight = hold(logTo(s1, s2));
    Pending first = log(W);
    p.disk().fill(0);
    cluster.runFor(ofMillis(500));
    CompletableFuture<WriteOutcome> repeat = cluster.put(p, W);

    assertThat(refusalOf(cluster.await(cluster.put(p, "new")))).isEqualTo(Code.UNAVAILABLE);
    cluster.runFor(ofMillis(200));
    inFlight.lift();
    assertThat(cluster.await(repeat))
        .as("the answer to a repeat")
        .isInstanceOf(Saved.class)
        .isEqualTo(cluster.await(first.outcome()));
  }

  @Test
  void aRepeatJustAfterATakeoverFindsTheInheritedBatch() {
    start(3);
    long seq = p.store().snapshots().newestSeq() + 1;
    drop(sentTo(p).and(carrying(Ack.class)));
    Pending first = log(W);
    awaitAck(s1, first.position());
    p.cutPower();
    takeOver(s1);

    assertThat(first.isSaved()).isFalse();
    assertThat(cluster.save(W).token().seq()).as("the seq of a repeat").isEqualTo(seq);
  }

  @Test
  void aRepeatFindsItsKeyOnANodeThatCopiedAnImage() {
    start(3);
    s1.wipe();
    Saved first = cluster.save(W);
    LogPosition position = p.store().log().last().position();
    writeFor(limits().maxLag().plusSeconds(8));
    assertThat(p.store().log().retainedAfter()).isGreaterThan(position);
    recover();
    takeOver(s1);

    assertThat(cluster.save(W)).as("the answer to a repeat").isEqualTo(first);
  }
}
