package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.probe.Reader;
import tessera.sim.world.World;
import tessera.store.config.ConfigChange;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;

/**
 * The same writes get the same answers, and leave the same listings, in any number of partitions.
 */
class AnyPartitionsTest {
  private record Write(byte[] body, @Nullable String key) {}

  /** Its writes are admitted in order, so fast that they share rounds. The floor rises first. */
  private record Wave(long versionFloor, List<Write> writes) {}

  @ParameterizedTest
  @CsvSource({"1, 6, 4, 60", "2, 60, 12, 40", "3, 3000, 300, 12"})
  void randomBatches(long seed, int ids, int mostLines, int waveCount) {
    List<Wave> waves = draw(seed + Long.getLong("seed", 0), ids, mostLines, waveCount);
    List<String> ofOne = play(waves, 1);
    assertThat(String.join("\n", ofOne))
        .contains("saved", "PRECONDITION_FAILED", "INVALID_REQUEST", "KEY_REUSED", "\"id\"");
    assertThat(play(waves, 3)).containsExactlyElementsOf(ofOne);
    assertThat(play(waves, 16)).containsExactlyElementsOf(ofOne);
  }

  @ParameterizedTest
  @CsvSource({"30", "3000"})
  void aRefusalNamesTheSameOfManySelectedListings(int listings) {
    String puts =
        IntStream.range(0, listings)
            .mapToObj(id -> "{\"put\":{\"id\":\"a%d\",\"popularity\":%d}}\n".formatted(id, id % 7))
            .collect(Collectors.joining());
    String refused = "{\"delete_where\":{\"id\":{\"exists\":true}},\"if\":{\"popularity\":0}}";
    List<Wave> waves =
        Stream.of(puts, refused)
            .map(body -> new Wave(0, List.of(new Write(body.getBytes(UTF_8), null))))
            .toList();
    for (int partitions = 1; partitions <= 3; partitions++) {
      assertThat(play(waves, partitions).get(1)).contains("line 1: listing \"a1\"");
    }
  }

  private static List<Wave> draw(long seed, int ids, int mostLines, int count) {
    Random random = new Random(seed);
    RandomBatches plain = new RandomBatches(random, ids).withVersions(0.4).withRestores();
    RandomBatches dependent =
        new RandomBatches(random, ids).withDependentLines(0.5, true, _ -> true);
    List<Wave> waves = new ArrayList<>();
    for (int wave = 0; wave < count; wave++) {
      List<Write> writes = new ArrayList<>();
      while (writes.size() < 12) {
        String key = random.nextBoolean() ? null : wave + "-" + writes.size();
        Write write =
            switch (random.nextInt(10)) {
              case 0 -> new Write(spoil(plain, mostLines), key);
              case 1 -> new Write(plain.batch(2), (wave - 1) + "-" + random.nextInt(12));
              case 2, 3 -> new Write(dependent.batch(3), key);
              case 4, 5, 6 -> new Write(checkout(random), key);
              default -> new Write(plain.batch(mostLines), key);
            };
        if (!new String(write.body, UTF_8).contains("_where")) {
          writes.add(write);
        }
      }
      writes.add(writes.get(random.nextInt(writes.size())));
      // Later batches would pass one with a filter that takes more than one turn.
      writes.add(new Write(dependent.batch(4), wave + "-last"));
      waves.add(new Wave(plain.newestVersion() / 2, writes));
    }
    return waves;
  }

  /** Valid lines, among which two are not. */
  private static byte[] spoil(RandomBatches batches, int mostLines) {
    var body = new ByteArrayOutputStream();
    for (int i = 0; i < 2; i++) {
      body.writeBytes(batches.batch(mostLines));
      body.write('\n');
      body.writeBytes(batches.invalidBatch());
      body.write('\n');
    }
    return body.toByteArray();
  }

  /** A few sales and restocks of eight hot listings. */
  private static byte[] checkout(Random random) {
    String restock = "{'put':{'id':'hot%d','stock':2}}";
    String sale = "{'patch':{'id':'hot%d'},'add':{'stock':-1},'if':{'stock':{'gt':0}}}";
    return random
        .ints(1 + random.nextInt(3), 0, 8)
        .mapToObj(id -> (random.nextInt(3) == 0 ? restock : sale).formatted(id))
        .collect(Collectors.joining("\n"))
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  /** Every answer, and then every listing. */
  private static List<String> play(List<Wave> waves, int partitions) {
    try (World world = new World(partitions)) {
      Cluster cluster = Cluster.running(world, Layout.of(2).withPartitions(partitions));
      cluster.save("first");
      cluster.machines().forEach(each -> each.setJobTime(ofMillis(2)));
      cluster.primary().setJobTime(Duration.ofNanos(1_000));
      List<String> seen = new ArrayList<>();
      waves.forEach(wave -> seen.addAll(play(wave, cluster)));
      cluster.awaitHealthy();
      cluster.groups().stream()
          .flatMap(group -> listingsOf(group).stream())
          .sorted()
          .forEach(seen::add);
      return seen;
    }
  }

  private static List<String> play(Wave wave, Cluster cluster) {
    var rise = ConfigChange.SetLimits.ofFloor(wave.versionFloor, null);
    WriteOutcome risen = cluster.await(cluster.primary().call(node -> node.reconfigure(rise)));
    assertThat(risen).isInstanceOf(WriteOutcome.Saved.class);
    List<CompletableFuture<String>> answers = new ArrayList<>();
    for (Write write : wave.writes) {
      answers.add(
          cluster
              .primary()
              .call(node -> node.write(write.body, write.key))
              .thenApply(AnyPartitionsTest::describe));
      cluster.runFor(ofMillis(1));
    }
    return answers.stream().map(cluster::await).toList();
  }

  private static List<String> listingsOf(SimulatedGroup group) {
    try (Snapshot newest = group.standbys().getFirst().store().snapshots().newest()) {
      return Reader.take(Reader.export(newest.index(), Json.object(), null), Integer.MAX_VALUE)
          .stream()
          .map(Object::toString)
          .toList();
    }
  }

  /** Seqs are left out, since a batch may pass one with which it shares no listing. */
  private static String describe(WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Saved saved -> "saved " + saved.missing() + saved.stale() + saved.matched();
      default -> outcome.toString();
    };
  }
}
