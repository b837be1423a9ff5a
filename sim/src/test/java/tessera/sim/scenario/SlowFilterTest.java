package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.index.Refusal.Code;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A filter that has to read every listing does so while the cluster goes on with all else. */
class SlowFilterTest extends SchemaScenario {
  private static final String UNTITLED =
      "{\"delete_where\":{\"$or\":[{\"title\":{\"exists\":false}},{\"stock\":77}]}}";

  private boolean left;
  private final Caller client =
      (waiting, gone) -> {
        if (left) {
          gone.accept(Code.UNAVAILABLE.because("the client has left"));
        } else {
          waiting.run();
        }
      };

  @Test
  void itActsOnTheListingsAsTheWritesThatPassedItLeftThem() {
    CompletableFuture<WriteOutcome> outcome = startAScan();
    write("a", "{'put':{'id':'comes'}}\n{'patch':{'id':'spared','title':'kettle'}}");
    writeFor(ofSeconds(5));
    p.loop().unstall(Lane.DRAFT);

    assertThat(((Saved) cluster.await(outcome)).matched())
        .as("the matches, which leave out the listing that got a title")
        .containsExactly(2);
    assertThat(cluster.holds(p, "spared")).isTrue();
    assertThat(cluster.holds(p, "comes")).isFalse();
    assertRecoversWithout("stays");
  }

  @Test
  void aFieldIsAddedMeanwhile() {
    CompletableFuture<WriteOutcome> outcome = startAScan();
    cluster.await(cluster.addFields(p, "{\"weight\":{\"type\":\"integer\"}}"));
    cluster.await("the field comes", () -> config().schemaSince() > 0);
    p.loop().unstall(Lane.DRAFT);

    assertThat(((Saved) cluster.await(outcome)).matched()).containsExactly(2);
  }

  @Test
  void itIsGivenUpOnceItsClientHasLeft() {
    var _ = startAScan();
    assertThat(p.loop().heap().takenBytes()).isPositive();
    left = true;
    cluster.runFor(ofSeconds(11));

    assertThat(p.loop().heap().takenBytes()).as("the heap that the batch holds").isZero();
    p.loop().unstall(Lane.DRAFT);
    assertRecoversWith("stays");
  }

  @Test
  void aHandoverTakesItAlong() {
    CompletableFuture<WriteOutcome> outcome = startAScan();

    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    awaitPrimary(s1);

    assertThat(((Saved) cluster.await(outcome)).matched()).containsExactly(2);
  }

  private CompletableFuture<WriteOutcome> startAScan() {
    start(5);
    write("bare", "{'delete':{'id':'first'}}\n{'put':{'id':'stays'}}\n{'put':{'id':'spared'}}");
    for (int i = 0; i < 10; i++) {
      saveBatch();
    }
    p.loop().stall(Lane.DRAFT);
    var outcome = r.call(node -> node.write(UNTITLED.getBytes(UTF_8), "scan", client));
    cluster.runFor(ofSeconds(1));
    assertThat(outcome).as("the scan, which is held up beside the flushes").isNotDone();
    assertThat(write("quick", "{'delete_where':{'seller':'nobody'}}")).isInstanceOf(Saved.class);
    return outcome;
  }
}
