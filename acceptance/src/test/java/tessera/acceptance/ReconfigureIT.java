package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.traffic.Driver;
import tessera.client.NodeClient;
import tessera.index.schema.Schema;
import tessera.verify.history.Answer;
import tessera.verify.history.History;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@code tessera set} and {@code tessera schema add}, on a cluster that is being written and read.
 */
class ReconfigureIT {
  private static final String TESSERA = Path.of("../bin/tessera").toAbsolutePath().toString();
  private static final List<String> COLOURS = List.of("crimson", "teal", "ochre");
  private static final int LISTINGS = 30_000;

  private final AtomicBoolean running = new AtomicBoolean(true);

  @Test
  void fieldsComeAtOneSnapshotThroughTheLossOfThePrimary(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(15, 300, 0));
        var threads = Executors.newCachedThreadPool()) {
      for (int from = 0; from < LISTINGS; from += 1000) {
        bed.commit(
            IntStream.range(from, from + 1000).mapToObj(ReconfigureIT::put).collect(joining("\n")));
      }
      String primary = bed.primary();
      String survivor = bed.replicas().getFirst();
      String to = bed.cluster.node(survivor).address().http();
      assertThat(tessera(to, "set", "--pin-lease", "1m")).contains("--pin-lease is now 1m");
      long before = bed.newestSnapshot(survivor);
      Future<?> writes = threads.submit(() -> keepWriting(bed));
      Future<?> reads = threads.submit(() -> keepReading(bed));
      try (var operator = new NodeClient(to)) {
        assertThat(
                operator
                    .addFields(
                        "{\"fields\":{\"colour\":{\"type\":\"text\"},\"weight\":{\"type\":\"integer\"}}}")
                    .isOk())
            .isTrue();
        bed.kill(primary);
        Await.until(
            "a new primary", PATIENCE, () -> !bed.driver.nodesWithRole("primary").isEmpty());
        bed.cluster.node(primary).start();

        String said = tessera(to, "schema", "add", "weight", "--type", "integer");
        JsonNode config = operator.config().json();
        long since = config.path("schema_since").asLong();
        assertThat(said).contains("weight can be queried from snapshot " + since);
        assertThat(config.at("/limits/pin_lease_ms").asLong()).isEqualTo(60_000);
        bed.driver
            .history()
            .add(new History.SchemaChange(since, Schema.parse(tessera(to, "schema", "show"))));
      } finally {
        running.set(false);
      }
      writes.get();
      reads.get();

      assertThat(total(bed.driver.search(survivor, coloured().put("at", before)))).isZero();
      for (String node : bed.driver.nodes()) {
        bed.newestSnapshot(node);
        assertThat(total(bed.driver.search(node, coloured()))).isGreaterThan(LISTINGS / 4);
        assertThat(bed.driver.search(node, Json.object().put("sort", "weight:asc")).isOk())
            .isTrue();
      }
      bed.assertPromisesKept();
    }
  }

  /** One weight in ten is no integer. */
  private static String put(int n) {
    return "{\"put\":{\"id\":\"k%d\",\"title\":\"kettle %d\",\"stock\":5,\"colour\":\"%s\",\"weight\":%s}}"
        .formatted(n, n, COLOURS.get(n % 3), n % 10 == 0 ? "\"heavy\"" : n % 977);
  }

  private boolean keepWriting(Testbed bed) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(1);
    while (running.get()) {
      bed.commit(
          """
          {"patch":{"id":"k%d","stock":%d}}
          {"patch":{"id":"k%d","weight":%d}}
          {"patch":{"id":"k%d","colour":"teal"}}
          """
              .formatted(
                  random.nextInt(LISTINGS),
                  random.nextInt(9),
                  random.nextInt(LISTINGS),
                  random.nextInt(977),
                  random.nextInt(LISTINGS)));
    }
    return true;
  }

  private boolean keepReading(Testbed bed) throws InterruptedException {
    while (running.get()) {
      bed.driver.search(Driver.anyOf(bed.driver.nodes()), coloured());
      Thread.sleep(Duration.ofMillis(20));
    }
    return true;
  }

  private static ObjectNode coloured() {
    return Json.object().put("q", "teal").put("count_up_to", "all");
  }

  private static long total(Answer search) {
    return search.json().required("total").required("value").asLong();
  }

  private static String tessera(String to, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(TESSERA));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--to", to));
    Process process = new ProcessBuilder(command).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(errors).isZero();
    return output;
  }
}
