package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.Refusal.Code;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome.Saved;

/**
 * The primary sheds writes by the work that it has before it, whatever the length of the bodies.
 */
class SheddingTest extends SchemaScenario {
  @Test
  void theBatchesOfADeadNodeTurnNobodyAway() {
    start(5);
    byte[] body =
        "{\"put\":{\"id\":\"a\",\"note\":\"%s\"}}\n"
            .formatted("x".repeat(500_000))
            .repeat(5)
            .getBytes(UTF_8);
    p.loop().stall(Lane.PARSE);
    for (int i = 0; i < 3; i++) {
      var _ = r.call(node -> node.write(body, null));
    }
    cluster.runFor(ofMillis(500));
    assertThat(refusalOf(cluster.await(cluster.put(p, W)))).isEqualTo(Code.OVERLOADED);

    r.kill();
    p.loop().unstall(Lane.PARSE);
    cluster.runFor(ofMillis(400));

    assertThat(cluster.await(cluster.put(p, W))).isInstanceOf(Saved.class);
  }

  @Test
  void shortPatchesOfLongListingsAreShedAndSmallWritesAreNot() {
    start(3);
    saveLongListings(0);
    String patches =
        IntStream.range(0, 500)
            .mapToObj("{'patch':{'id':'long0-%d','title':'lamp'}}"::formatted)
            .collect(joining("\n"));
    p.loop().stall(Lane.FLUSH);
    var burst = IntStream.range(0, 6).mapToObj(n -> send("burst" + n, patches)).toList();
    cluster.runFor(ofMillis(1_500));

    var further = send("further", patches);
    var small = send("small", "{'patch':{'id':'long0-0','title':'kettle'}}");
    cluster.runFor(ofSeconds(1));

    assertThat(further).as("the batch that is shed").isDone();
    assertThat(refusalOf(further.join())).isEqualTo(Code.OVERLOADED);
    assertThat(burst).noneMatch(CompletableFuture::isDone);
    p.loop().unstall(Lane.FLUSH);
    assertThat(cluster.await(small)).isInstanceOf(Saved.class);
  }
}
