package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;

class LagIT {
  private static final Duration MAX_LAG = Duration.ofSeconds(2);
  private static final ClusterLimits LIMITS =
      new ClusterLimits(MAX_LAG, Duration.ofSeconds(15), Duration.ofMinutes(5), 0);

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void aNodeThatWakesNeverShowsAListingDeletedWhileItSlept() throws Exception {
    try (Testbed bed = new Testbed(directory, 2, LIMITS)) {
      for (String node : List.of(bed.replicas().getFirst(), bed.primary())) {
        bed.commit("{\"put\":{\"id\":\"sold\"}}");
        bed.newestSnapshot(node);
        bed.pause(node);
        bed.commit("{\"delete\":{\"id\":\"sold\"}}");
        Thread.sleep(MAX_LAG.plusMillis(100));

        // The read waits in the node's socket, beside heartbeats from before the delete.
        var read = CompletableFuture.supplyAsync(() -> get(bed, node));
        Thread.sleep(Duration.ofMillis(200));
        bed.cluster.node(node).resume();
        assertThat(read.get().code()).isIn("lagging", "not_found");
        bed.newestSnapshot(node);
        Await.until(
            "two standbys", PATIENCE, () -> bed.driver.nodesWithRole("standby").size() == 2);
      }
      bed.assertPromisesKept();
    }
  }

  @Test
  void aReplicaThatHearsNothingStopsServingUntilItDoes() throws Exception {
    try (Testbed bed = new Testbed(directory, 1, LIMITS)) {
      String primary = bed.primary();
      String replica = bed.replicas().getFirst();
      Answer written = bed.commit("{\"put\":{\"id\":\"sold\"}}");
      bed.newestSnapshot(replica);
      // With them, it would take over and serve alone.
      for (LocalProcess coordinator : bed.cluster.coordinators()) {
        coordinator.pause();
      }
      bed.pause(primary);
      Thread.sleep(MAX_LAG.plusMillis(100));

      try (NodeClient client = new NodeClient(bed.cluster.node(replica).address().http())) {
        assertThat(get(bed, replica).code()).isEqualTo("lagging");
        assertThat(bed.driver.search(replica, Json.object().put("token", written.token())).code())
            .isEqualTo("lagging");
        assertThat(client.ready().isOk()).isFalse();

        bed.cluster.node(primary).resume();
        for (LocalProcess coordinator : bed.cluster.coordinators()) {
          coordinator.resume();
        }
        Await.until("the replica to serve", PATIENCE, () -> get(bed, replica).isOk());
        Eventually.holds(() -> assertThat(client.ready().isOk()).isTrue());
      }
      bed.assertPromisesKept();
    }
  }

  @Test
  void eitherOfTwoNodesServesReadsAloneAndTakesNoWrites() throws Exception {
    try (Testbed bed = new Testbed(directory, 1, LIMITS)) {
      bed.commit("{\"put\":{\"id\":\"sold\"}}");
      for (boolean losesPrimary : List.of(false, true)) {
        String lost = losesPrimary ? bed.primary() : bed.replicas().getFirst();
        String left = losesPrimary ? bed.replicas().getFirst() : bed.primary();
        bed.kill(lost);
        Thread.sleep(MAX_LAG.plusSeconds(4));

        assertThat(get(bed, left).isOk()).isTrue();
        assertThat(bed.driver.get(left, "sold", Testbed.fresh()).isOk()).isTrue();
        byte[] delete = "{\"delete\":{\"id\":\"sold\"}}".getBytes(UTF_8);
        assertThat(bed.driver.write(left, SentBatch.of("on-" + left, delete)).code())
            .isEqualTo("unavailable");

        bed.cluster.node(lost).start();
        bed.commit("{\"put\":{\"id\":\"after\"}}");
        bed.newestSnapshot(lost);
      }
      bed.assertPromisesKept();
    }
  }

  @Test
  void aLoweredLimitBindsAReplicaThatIsCutOffOnceTheCommandReturns() throws Exception {
    try (var sites = new TwoSites(directory)) {
      sites.init(Release.THIS, "--max-lag=30s");
      sites.start(TwoSites.Site.NEAR, 1, 2, 3, 5);
      sites.awaitHealth(1, 2, 3, 5);
      sites.start(TwoSites.Site.FAR, 4);
      sites.save(1, "recalled");
      assertThat(sites.ids(4)).containsExactly("recalled");
      sites.cut();

      String said = Release.THIS.run("set", "--to", sites.http(1), "--max-lag=1s");

      try (var connected = new NodeClient(sites.http(1));
          var cutOff = new NodeClient(sites.http(4))) {
        assertThat(connected.write("{\"delete\":{\"id\":\"recalled\"}}").isOk()).isTrue();
        assertThat(cutOff.search("{}").json().path("code").asString("")).isEqualTo("lagging");
      }
      assertThat(said).containsSubsequence("is pending", "--max-lag is now 1s");
    }
  }

  private static Answer get(Testbed bed, String node) {
    return bed.driver.get(node, "sold", Json.object());
  }
}
