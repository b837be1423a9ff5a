package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** The checker cannot follow a history through a forced recovery, so this one is checked here. */
class RecoveryIT {
  @Test
  void waitsForTheGroupUntilForcedAndThenReportsWhatWasLost(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (Testbed bed = new Testbed(directory, 4, Testbed.limits(15, 300, 0))) {
      Await.until(
          "three standbys", PATIENCE, () -> bed.driver.nodesWithRole("standby").size() == 3);
      List<String> group = bed.driver.nodesWithRole("primary", "standby");
      String standby = bed.driver.nodesWithRole("standby").getFirst();
      List<String> gone = group.stream().filter(node -> !node.equals(standby)).toList();
      List<String> survivors =
          bed.driver.nodes().stream().filter(node -> !gone.contains(node)).toList();
      Answer kept = bed.driver.commit(put("kept"), group);
      for (String node : survivors) {
        bed.newestSnapshot(node);
      }
      // Or the primary would drop the standby, and leave no member to recover with.
      for (LocalProcess coordinator : bed.cluster.coordinators()) {
        coordinator.pause();
      }
      for (String node : survivors) {
        bed.kill(node);
      }
      Answer lost = bed.driver.commit(put("lost"), gone);
      for (String node : gone) {
        bed.kill(node);
      }
      for (LocalProcess coordinator : bed.cluster.coordinators()) {
        coordinator.resume();
      }
      start(bed, survivors);

      String survivor = survivors.getFirst();
      try (NodeClient operator = new NodeClient(bed.cluster.node(survivor).address().http())) {
        Await.until("word of whom it waits for", PATIENCE, () -> waitingFor(operator).equals(gone));
        assertThat(bed.driver.search(survivor, Json.object()).code()).isEqualTo("lagging");
        assertThat(bed.driver.write(survivor, put("refused")).code()).isEqualTo("unavailable");
        Await.until("the recovery", PATIENCE, () -> recovers(operator));
      }
      Answer after = bed.driver.commit(put("after"), survivors);
      assertThat(after.seq()).isGreaterThan(1L << 40);

      start(bed, gone);
      for (String node : bed.driver.nodes()) {
        bed.newestSnapshot(node);
        JsonNode hits = bed.driver.search(node, Testbed.fresh()).json().path("hits");
        assertThat(hits.findValuesAsString("id")).as(node).containsExactly("after", "kept");
        assertThat(bed.driver.get(node, "kept", token(kept)).isOk()).as(node).isTrue();
        assertThat(bed.driver.get(node, "lost", token(lost)).code()).isEqualTo("write_lost");
      }
    }
  }

  private static void start(Testbed bed, List<String> nodes) throws IOException {
    for (String node : nodes) {
      bed.cluster.node(node).start();
    }
  }

  private static List<String> waitingFor(NodeClient operator) {
    try {
      JsonNode names = operator.cluster().json().path("waiting_for");
      return names.valueStream().map(JsonNode::asString).sorted().toList();
    } catch (IOException notListeningYet) {
      return List.of();
    }
  }

  /** It is refused until the other survivor is up, to be the standby. */
  private static boolean recovers(NodeClient operator) {
    try {
      return operator.recover().isOk();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static SentBatch put(String id) {
    return SentBatch.of(id, ("{\"put\":{\"id\":\"" + id + "\"}}").getBytes(UTF_8));
  }

  private static JsonNode token(Answer write) {
    return Json.object().put("token", write.token());
  }
}
