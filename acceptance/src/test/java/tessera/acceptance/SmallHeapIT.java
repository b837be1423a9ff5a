package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;
import tessera.client.Reply;

/** Batches within the limits on size, which a heap of 512 MiB cannot index, or not at once. */
class SmallHeapIT {
  /** Each character is indexed alone and in a pair, and hardly any of those repeat. */
  private static final String SWELLING =
      new Random(1)
          .ints(330_000, 0x4e00, 0x9f00)
          .mapToObj(Character::toString)
          .collect(Collectors.joining());

  @Test
  void aBatchThatWouldExhaustTheHeapIsRefused(@TempDir Path directory) throws Exception {
    assertSwellingIsRefused(directory, 3, SWELLING);
  }

  /** One character that folds into six, of which analysis 2 indexes every repeat. */
  @Test
  void soIsOneThatSwellsOnlyUnderTheEarlierAnalysis(@TempDir Path directory) throws Exception {
    assertSwellingIsRefused(directory, 2, "㌖".repeat(100_000));
  }

  private static void assertSwellingIsRefused(Path directory, int analysis, String text)
      throws Exception {
    try (var cluster = LocalCluster.create(directory, 1, Testbed.limits(30, 300, 0));
        NodeClient client = cluster.addresses().getFirst().client(Duration.ofMinutes(1))) {
      Await.until("analysis " + analysis, Duration.ofMinutes(2), () -> movesTo(analysis, client));
      restartWithSmallHeaps(cluster, client);

      assertRefused(client.write(lines("put", 30, "title", text)));
      for (int id = 0; id < 4; id++) {
        assertThat(client.write(line("put", id, "title", text)).status()).isEqualTo(200);
      }
      assertRefused(client.write(lines("patch", 4, "brand", "short")));

      assertThat(client.get("3", Map.of("fresh", true, "wait_ms", 20_000)).text())
          .contains(text)
          .doesNotContain("short");
      assertThat(cluster.nodes()).allMatch(LocalProcess::isAlive);
    }
  }

  @Test
  void batchesThatFitOnlyOneByOneEndNoNode(@TempDir Path directory) throws Exception {
    var random = new Random(1);
    byte[] noise = new byte[500_000];
    var batch = new StringBuilder();
    for (int id = 0; id < 32; id++) {
      random.nextBytes(noise);
      batch.append(line("put", id, "picture", HexFormat.of().formatHex(noise)));
    }
    byte[] body = batch.toString().getBytes(UTF_8);
    try (var cluster = LocalCluster.create(directory, 2, Testbed.limits(30, 300, 0));
        NodeClient client = cluster.addresses().getFirst().client(Duration.ofMinutes(1));
        var writers = Executors.newVirtualThreadPerTaskExecutor()) {
      restartWithSmallHeaps(cluster, client);
      var saved = new AtomicInteger();
      Callable<Boolean> isOver =
          () -> saved.get() >= 6 || !cluster.nodes().stream().allMatch(LocalProcess::isAlive);
      List<Callable<Boolean>> tasks = new ArrayList<>();
      for (int writer = 0; writer < 6; writer++) {
        var address = cluster.addresses().get(writer % 3);
        tasks.add(
            () -> {
              while (!isOver.call()) {
                try (NodeClient own = address.client(Duration.ofMinutes(1))) {
                  saved.addAndGet(own.write(body, null).isOk() ? 1 : 0);
                } catch (IOException refusedBeforeItWasSent) {
                  // It is tried again.
                }
                Thread.sleep(100);
              }
              return true;
            });
      }
      writers.invokeAll(tasks, 3, TimeUnit.MINUTES);

      assertThat(cluster.nodes()).allMatch(LocalProcess::isAlive);
      assertThat(saved).hasValueGreaterThanOrEqualTo(6);
      Await.until("a write", Duration.ofMinutes(2), () -> isWritable(client));
    }
  }

  private static void restartWithSmallHeaps(LocalCluster cluster, NodeClient client)
      throws Exception {
    for (LocalProcess node : cluster.nodes()) {
      node.kill();
      node.start(List.of("env", "_JAVA_OPTIONS=-Xmx512m"));
    }
    Await.until("a write", Duration.ofMinutes(2), () -> isWritable(client));
  }

  private static boolean movesTo(int analysis, NodeClient client) {
    try {
      var _ = client.reindex("{\"analysis\": %d}".formatted(analysis));
      return client.config().json().at("/schema/analysis").asInt(0) == analysis;
    } catch (IOException starting) {
      return false;
    }
  }

  private static void assertRefused(Reply reply) {
    assertThat(reply.code()).as(reply::toString).isEqualTo("too_large");
    assertThat(reply.detail()).contains("primary's heap");
  }

  private static boolean isWritable(NodeClient client) {
    try {
      return client.write(line("put", 0, "title", "kettle")).isOk();
    } catch (IOException starting) {
      return false;
    }
  }

  private static String lines(String verb, int count, String field, String value) {
    return IntStream.range(0, count)
        .mapToObj(id -> line(verb, id, field, value))
        .collect(Collectors.joining());
  }

  private static String line(String verb, int id, String field, String value) {
    return "{\"%s\": {\"id\": %d, \"%s\": \"%s\"}}\n".formatted(verb, id, field, value);
  }
}
