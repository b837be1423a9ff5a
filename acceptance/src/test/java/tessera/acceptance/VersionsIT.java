package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tools.jackson.databind.JsonNode;

/** Only a primary reads versions, so a standby's are first put to use when it takes over. */
class VersionsIT {
  private static final int FILLER_BATCHES = 100;

  @Test
  void lateUpdatesStayStaleThroughMergesAndATakeover(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(15, 300, 0))) {
      Await.until("two standbys", PATIENCE, () -> bed.driver.nodesWithRole("standby").size() == 2);
      bed.commit(
          """
          {"put": {"id": "kettle", "price": 19.99, "stock": 3}, "version": 1}
          {"patch": {"id": "kettle", "stock": 2}, "version": 3}
          {"put": {"id": "gone"}, "version": 1}
          {"delete": {"id": "gone"}, "version": 5}""");
      String first = bed.primary();
      for (int n = 0; n < FILLER_BATCHES; n++) {
        bed.commit("{\"put\": {\"id\": \"filler-%d\"}, \"version\": 1}".formatted(n));
      }
      Await.until("merges", PATIENCE, () -> bed.status(first, "segments") == 1);
      bed.kill(first);

      JsonNode late =
          bed.commit(
                  """
                  {"put": {"id": "gone"}, "version": 4}
                  {"patch": {"id": "kettle", "price": 17.5, "stock": 9}, "version": 2}
                  {"delete": {"id": "filler-0"}, "version": 1}""")
              .json();

      assertThat(late.path("stale").valueStream().map(JsonNode::asString))
          .containsExactly("gone", "filler-0");
      bed.cluster.node(first).start();
      for (String node : bed.driver.nodes()) {
        bed.newestSnapshot(node);
        JsonNode kettle = bed.driver.get(node, "kettle", Testbed.fresh()).json().path("listing");
        assertThat(kettle.toString()).isEqualTo("{\"id\":\"kettle\",\"price\":17.5,\"stock\":2}");
        assertThat(bed.driver.get(node, "gone", Testbed.fresh()).code()).isEqualTo("not_found");
      }
      bed.assertPromisesKept();
    }
  }
}
