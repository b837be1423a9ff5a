package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.store.config.ConfigChange;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** What the cluster remembers of refusals and deletes holds through its faults. */
class OutcomesTest extends Scenario {
  private static final String DELETE_IF_THERE = "{'delete':{'id':'w'},'if':{'id':{'exists':true}}}";

  @Test
  void aRefusalOutlivesItsPrimary() {
    start(3);
    WriteOutcome first = cluster.await(write(s2, DELETE_IF_THERE, "order"));
    assertThat(refusalOf(first)).isEqualTo(Code.PRECONDITION_FAILED);
    p.cutPower();
    takeOver(s1);
    cluster.save(W);

    assertThat(cluster.await(write(s1, DELETE_IF_THERE, "order")))
        .as("the answer to a repeat")
        .isEqualTo(first);
    assertRecoversWith(W);
  }

  @Test
  void aRefusalIsNotSentBeforeAStandbyHasIt() {
    start(3);
    var inFlight = hold(logTo(s1, s2));
    CompletableFuture<WriteOutcome> outcome = write(p, DELETE_IF_THERE, "order");
    cluster.runFor(ofSeconds(1).dividedBy(2));

    assertThat(outcome).as("a refusal that no standby has").isNotDone();
    inFlight.lift();
    assertThat(refusalOf(cluster.await(outcome))).isEqualTo(Code.PRECONDITION_FAILED);
  }

  @Test
  void theLossOfAnIdlePrimarysStandbyAgesNoDelete() {
    start(2);
    deleteAndRest();

    s1.kill();
    cluster.runFor(ofSeconds(60));

    assertTheDeleteStillHolds();
  }

  @Test
  void aFullDiskAgesNoDelete() {
    start(2);
    deleteAndRest();

    p.disk().fill(0);
    cluster.runFor(ofSeconds(60));
    p.disk().makeRoom();

    assertTheDeleteStillHolds();
  }

  private void deleteAndRest() {
    var keep = new ConfigChange.SetLimits(null, null, null, null, ofSeconds(50));
    cluster.await(p.call(node -> node.reconfigure(keep)));
    cluster.await(write(p, "{'delete':{'id':'w'},'version':5}", null));
    cluster.runFor(ofSeconds(25));
  }

  private void assertTheDeleteStillHolds() {
    recover();
    WriteOutcome late =
        cluster.await(write(cluster.primary(), "{'put':{'id':'w'},'version':3}", null));
    assertThat(((Saved) late).stale()).containsExactly("w");
  }

  private static CompletableFuture<WriteOutcome> write(
      Machine through, String line, @Nullable String key) {
    return through.call(node -> node.write(line.replace('\'', '"').getBytes(UTF_8), key));
  }
}
