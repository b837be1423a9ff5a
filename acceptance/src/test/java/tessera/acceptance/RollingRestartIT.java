package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;
import tessera.client.Query;
import tessera.client.Session;
import tessera.client.Tessera;
import tessera.client.Writer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Every node is stopped with SIGTERM and started again, under load, and no application notices. */
class RollingRestartIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private final AtomicBoolean running = new AtomicBoolean(true);

  @Test
  void aRollingRestartFailsNoRequest() throws Exception {
    try (var cluster = LocalCluster.create(directory, 2, Testbed.limits(5, 300, 0));
        Tessera tessera = Tessera.connect(cluster.nodes().getFirst().address().http());
        var threads = Executors.newCachedThreadPool()) {
      List<Future<Integer>> shoppers =
          IntStream.range(0, 4)
              .mapToObj(n -> threads.submit(() -> shop(tessera.session(), "order" + n)))
              .toList();
      Future<Integer> feed = threads.submit(() -> feed(tessera));
      LocalProcess first =
          cluster.nodes().stream()
              .filter(node -> roleOf(node).equals("primary"))
              .findAny()
              .orElseThrow();
      try {
        restart(first);
        for (LocalProcess node : cluster.nodes()) {
          if (!node.equals(first)) {
            restart(node);
          }
        }
      } finally {
        running.set(false);
      }

      for (Future<Integer> shopper : shoppers) {
        assertThat(shopper.get()).isPositive();
      }
      int fed = feed.get();
      assertThat(tessera.search(Query.all().where("tags", "fed").countAll()).total().value())
          .isEqualTo(fed);
      assertThat(Files.readString(first.log()))
          .containsSubsequence("is draining", "Handing over to", "has stopped");
    }
  }

  /** Paced as the deployment guide says. */
  private static void restart(LocalProcess node) throws IOException, InterruptedException {
    node.stop();
    node.start();
    Launcher.tessera(
        0, "status", "--to", node.address().http(), "--wait", PATIENCE.toSeconds() + "s");
  }

  /** A delete that was applied twice would find its listing missing. */
  private int shop(Session session, String id) {
    int orders = 0;
    for (; running.get(); orders++) {
      session.put(Map.of("id", id, "title", "kettle", "stock", orders));
      assertThat(session.search(Query.of("kettle").where("id", id)).hits()).hasSize(1);
      assertThat(session.delete(id).missing()).isEmpty();
      assertThat(session.get(id)).isEmpty();
    }
    return orders;
  }

  private int feed(Tessera tessera) throws InterruptedException {
    int fed = 0;
    try (Writer writer = tessera.writer(Writer.Options.DEFAULT)) {
      while (running.get()) {
        for (int i = 0; i < 20; i++) {
          writer.put(Map.of("id", "f" + fed++, "tags", "fed"));
        }
        Thread.sleep(Duration.ofMillis(10));
      }
    }
    return fed;
  }

  private static String roleOf(LocalProcess node) {
    return ask(node, "/v1/status").path("role").asString("");
  }

  private static JsonNode ask(LocalProcess node, String path) {
    try (var client = new NodeClient(node.address().http())) {
      return client.send("GET", path, "").json();
    } catch (IOException starting) {
      return MissingNode.getInstance();
    }
  }
}
