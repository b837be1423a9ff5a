package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.http.Http;
import tessera.bench.http.Request;

@Timeout(300)
class StoppedPartitionIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void nodesThatRestartWithoutAPartitionNameIt() throws Exception {
    try (var sites = new TwoSites(directory);
        var http = new Http()) {
      sites.init(Release.THIS, "--partitions=2");
      start(sites, 6);
      for (int node = 1; node <= 6; node++) {
        sites.awaitHealth(node);
      }
      var put = Request.post("/v1/writes", "{\"put\":{\"id\":\"a\"}}");
      Await.until("a put", Testbed.PATIENCE, () -> http.send(sites.http(1), put).join().isOk());
      sites.kill(1, 2, 3, 4, 5, 6);
      start(sites, 4);
      var search = Request.post("/v1/search", "{}");
      Eventually.holds(
          () -> {
            assertThat(http.send(sites.http(1), search).join().text())
                .contains("lagging", "no node of partition 1 answers");
            assertThat(sites.view(1).toString())
                .contains("no node of partition 1 answers")
                .doesNotContain("warming");
          });
    }
  }

  @Test
  void aNewClusterGoesOnAfterTheRecordAndAStandbysDiskAreLost() throws Exception {
    try (var sites = new TwoSites(directory)) {
      String clusterId = sites.init(Release.THIS, "--partitions=2");
      start(sites, 6);
      List<String> ids = IntStream.range(0, 20).mapToObj(number -> "a" + number).toList();
      for (String id : ids) {
        sites.save(1, id);
      }
      int builder = Eventually.first("a builder", () -> buildersAmong(sites, 5, 6));
      sites.kill(1, 2, 3, 4, 5, 6);
      sites.lose(TwoSites.COORDINATOR, builder == 5 ? 6 : 5);
      sites.init(Release.THIS, "--partitions=2", "--cluster-id", clusterId);
      start(sites, 6);
      sites.awaitMeeting(builder, 1, 2, 3, 4, 5, 6);
      Eventually.first("the other builder", () -> buildersAmong(sites, 3, 4));
      Eventually.holds(
          () ->
              assertThat(sites.view(1).toString())
                  .contains("cannot take over: the record of partition 1 of 2 is lost"));

      assertThat(sites.recover(1, builder)).contains("record is lost", "--new-cluster");
      String all =
          IntStream.rangeClosed(1, 6).mapToObj(TwoSites::name).collect(Collectors.joining(","));
      assertThat(sites.recover(0, builder, "--new-cluster", "--nodes", all))
          .contains("is now the primary");

      assertThat(sites.ids(1)).containsExactlyInAnyOrderElementsOf(ids);
      for (String id : ids) {
        sites.save(1, id);
      }
    }
  }

  private static List<Integer> buildersAmong(TwoSites sites, int... nodes) {
    List<String> builders =
        sites
            .view(1)
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("role").asString("").equals("builder"))
            .map(node -> node.path("name").asString())
            .toList();
    return IntStream.of(nodes)
        .filter(node -> builders.contains(TwoSites.name(node)))
        .boxed()
        .toList();
  }

  private static void start(TwoSites sites, int count) throws IOException {
    for (int node = 1; node <= count; node++) {
      String group = List.of("primary", "0", "1").get((node - 1) / 2);
      sites.start(TwoSites.Site.NEAR, node, Release.THIS, List.of(), "--partition=" + group);
    }
  }
}
