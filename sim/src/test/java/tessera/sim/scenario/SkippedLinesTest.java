package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.index.Refusal;
import tessera.index.listing.RejectedLine;
import tessera.index.listing.WriteMode;
import tessera.index.memory.AllocationMeter;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.World;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Oracle;
import tessera.verify.random.RandomBatches;

/** A batch that skips its invalid lines is answered as the oracle answers its valid ones. */
class SkippedLinesTest {
  private static final List<byte[]> ODD_LINES =
      List.of(
          new byte[] {'{', (byte) 0xC3, '}'},
          "{\"delete_where\":{}}".getBytes(UTF_8),
          "{\"delete\":{\"id\":\"a0\"},\"if\":{\"colour_of_sky\":1}}".getBytes(UTF_8),
          "{\"delete\":{\"id\":\"a0\"},\"or_equal\":true}".getBytes(UTF_8),
          "{\"\\ud800\":{}}".getBytes(UTF_8));

  private record Spoilt(String key, byte[] body, byte[] valid, List<Integer> invalidLines) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 16})
  void alsoWhenItIsRepeatedAfterATakeover(int partitions) {
    Random random = new Random(partitions + Long.getLong("seed", 0));
    RandomBatches batches =
        new RandomBatches(random, 12)
            .withVersions(0.7)
            .withOrEqual()
            .withDependentLines(0.1, true, _ -> true);
    try (World world = new World(partitions)) {
      Cluster cluster = Cluster.running(world, Layout.of(3).withPartitions(partitions));
      Oracle oracle = new Oracle(cluster.layout().schema());
      Map<Spoilt, WriteOutcome> outcomes = new LinkedHashMap<>();
      for (int i = 0; i < 150; i++) {
        Spoilt batch = spoil("key-" + i, batches, random, i % 10 == 0 ? 60 : 5);
        WriteOutcome outcome = send(cluster, batch, WriteMode.SKIP);
        outcomes.put(batch, outcome);
        check(batch, outcome, oracle);
      }
      assertThat(outcomes.values()).hasAtLeastOneElementOfType(WriteOutcome.Refused.class);
      assertThat(outcomes.keySet()).anyMatch(batch -> batch.valid.length == 0);

      Machine first = cluster.primary();
      first.kill();
      cluster.awaitPrimaryOtherThan(first);
      first.start();
      cluster.awaitHealthy();
      outcomes.forEach(
          (batch, outcome) -> {
            assertThat(send(cluster, batch, WriteMode.SKIP)).isEqualTo(outcome);
            assertThat(send(cluster, batch, WriteMode.REFUSE))
                .hasFieldOrPropertyWithValue("code", Refusal.Code.KEY_REUSED);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLongAnswerIsNotReadForAnotherBodyWithItsKey(int partitions) {
    try (World world = new World(partitions)) {
      Cluster cluster = Cluster.running(world, Layout.of(3).withPartitions(partitions));
      String absent =
          IntStream.range(0, 10_000)
              .mapToObj("{\"delete\":{\"id\":\"%0250d\"}}"::formatted)
              .collect(Collectors.joining("\n"));
      Function<String, WriteOutcome> write =
          body ->
              cluster.await(
                  cluster.primary().call(node -> node.write(body.getBytes(UTF_8), "key")));
      assertThat(write.apply(absent)).isInstanceOf(WriteOutcome.Saved.class);
      cluster.runFor(Duration.ofSeconds(5));
      for (String other : List.of("{\"delete\":{\"id\":1}}", "invalid")) {
        var meter = AllocationMeter.started();
        WriteOutcome outcome = write.apply(other);
        assertThat(meter.bytes()).isLessThan(absent.length());
        assertThat(outcome).hasFieldOrPropertyWithValue("code", Refusal.Code.KEY_REUSED);
      }
    }
  }

  private static void check(Spoilt batch, WriteOutcome outcome, Oracle oracle) {
    if (oracle.refuses(oracle.prepare(batch.valid))) {
      assertThat(outcome).isInstanceOf(WriteOutcome.Refused.class);
      return;
    }
    assertThat(outcome).isInstanceOf(WriteOutcome.Saved.class);
    var saved = (WriteOutcome.Saved) outcome;
    assertThat(new Oracle.Outcome(saved.missing(), saved.stale(), saved.matched(), saved.spared()))
        .isEqualTo(oracle.apply(batch.valid));
    assertThat(saved.rejected()).map(RejectedLine::line).isEqualTo(batch.invalidLines);
  }

  private static WriteOutcome send(Cluster cluster, Spoilt batch, WriteMode mode) {
    Machine node = cluster.standbys().getFirst();
    return cluster.await(node.call(to -> to.write(batch.body, batch.key, mode, Caller.PATIENT)));
  }

  private static Spoilt spoil(String key, RandomBatches batches, Random random, int mostLines) {
    var body = new ByteArrayOutputStream();
    var valid = new ByteArrayOutputStream();
    List<Integer> invalid = new ArrayList<>();
    for (int left = 1 + random.nextInt(mostLines), line = 1; left > 0; left--, line++) {
      if (random.nextInt(8) == 0) {
        body.writeBytes(" \r\n".getBytes(UTF_8));
        line++;
      }
      if (random.nextInt(3) == 0) {
        invalid.add(line);
        body.writeBytes(
            random.nextBoolean()
                ? batches.invalidLine().getBytes(UTF_8)
                : ODD_LINES.get(random.nextInt(ODD_LINES.size())));
        body.write('\n');
      } else {
        byte[] operation = batches.batch(1);
        body.writeBytes(operation);
        valid.writeBytes(operation);
      }
    }
    return new Spoilt(key, body.toByteArray(), valid.toByteArray(), invalid);
  }
}
