package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal.Code;
import tessera.index.memory.HeapPool;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Each step of a write draws its heap from the pool, and gives it back. */
class HeapPoolTest extends Scenario {
  private static final String PROSE = "kettle with a long spout ".repeat(200);

  @ParameterizedTest
  @ValueSource(strings = {"put", "patch", "delete_where"})
  void aLargeBatchIsRefusedOnlyWhileOthersHaveTheHeap(String verb) {
    start(3);
    assertThat(write(lines("put", "description", PROSE), "stock")).isInstanceOf(Saved.class);
    for (int i = 0; verb.equals("delete_where") && i < 100; i++) {
      saveBatch();
    }
    String batch =
        switch (verb) {
          case "put" -> lines(verb, "title", PROSE);
          case "patch" -> lines(verb, "brand", "new");
          default -> "{\"delete_where\":{\"id\":{\"exists\":true}}}";
        };
    HeapPool pool = p.loop().heap();
    try (HeapPool.Account others = pool.open()) {
      while (others.add(2 << 20)) {}

      assertThat(refusalOf(write(batch, "key"))).isEqualTo(Code.OVERLOADED);
      cluster.save("small");
    }

    assertThat(write(batch, "key")).isInstanceOf(Saved.class);
    cluster.runFor(ofSeconds(1));
    assertThat(pool.takenBytes()).isZero();
  }

  @Test
  void batchesThatFitABuildersHeapOnlyOneAtATimeTakeTurns() {
    start(Layout.of(3).withPartitions(2));
    Machine builder = cluster.partition(0).leader();
    HeapPool pool = builder.loop().heap();
    byte[] batch = lines("put", "description", PROSE.repeat(4)).getBytes(UTF_8);
    builder.loop().stall(Lane.FLUSH);
    var first = p.call(node -> node.write(batch, null));
    cluster.runFor(ofMillis(100));
    assertThat(pool.takenBytes()).as("what one batch takes").isGreaterThan(4 << 20);
    try (HeapPool.Account others = pool.open()) {
      while (others.add(2 << 20)) {}
      var _ = others.add(-(2 << 20));
      var later = Stream.generate(() -> p.call(node -> node.write(batch, null))).limit(3).toList();
      cluster.runFor(ofMillis(100));
      builder.loop().unstall(Lane.FLUSH);

      assertThat(cluster.await(first)).isInstanceOf(Saved.class);
      assertThat(later.stream().map(cluster::await).toList()).allMatch(Saved.class::isInstance);
    }
    cluster.runFor(ofSeconds(1));
    assertThat(pool.takenBytes()).isZero();
  }

  @Test
  void aLongAnswerIsSettledOnlyWhileTheHeapHasRoom() {
    start(3);
    String absent =
        IntStream.range(0, 10_000)
            .mapToObj("{\"delete\":{\"id\":\"%0250d\"}}"::formatted)
            .collect(Collectors.joining("\n"));
    WriteOutcome first = write(absent, "long");
    Saved small = cluster.save("small");
    HeapPool pool = p.loop().heap();
    try (HeapPool.Account others = pool.open()) {
      while (others.add(2 << 20)) {}

      assertThat(refusalOf(cluster.await(p.call(node -> node.settle("long")))))
          .isEqualTo(Code.OVERLOADED);
      WriteOutcome settled = cluster.await(p.call(node -> node.settle("small")));
      assertThat(settled).isEqualTo(small);
    }

    var settles = Stream.generate(() -> p.call(node -> node.settle("long"))).limit(7).toList();
    assertThat(settles.stream().map(cluster::await).toList()).containsOnly(first);
    cluster.runFor(ofSeconds(1));
    assertThat(pool.takenBytes()).isZero();
  }

  private WriteOutcome write(String batch, String key) {
    return cluster.await(s1.call(node -> node.write(batch.getBytes(UTF_8), key)));
  }

  private static String lines(String verb, String field, String value) {
    return IntStream.range(0, 60)
        .mapToObj(id -> "{\"%s\":{\"id\":%d,\"%s\":\"%s\"}}".formatted(verb, id, field, value))
        .collect(Collectors.joining("\n"));
  }
}
