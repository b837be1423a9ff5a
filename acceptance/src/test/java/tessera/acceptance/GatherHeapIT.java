package tessera.acceptance;

import static java.net.http.HttpResponse.BodyHandlers.discarding;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;

/** A gatherer with the smallest heap refuses the partitions' replies that it cannot hold. */
@Timeout(300)
class GatherHeapIT {
  private static final int NODES = 6;
  private static final int NO_ANSWER = 0;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void manyReadsOfLargeListingsEndNoNode() throws Exception {
    try (var sites = new TwoSites(directory)) {
      sites.init(Release.THIS, "--partitions=2");
      for (int node = 1; node <= NODES; node++) {
        String group = "--partition=" + (node <= 2 ? "primary" : node % 2);
        sites.start(TwoSites.Site.NEAR, node, Release.THIS, List.of(), group);
      }
      sites.awaitHealth(NODES);
      String base = "http://" + sites.http(NODES);
      for (int i = 0; i < 30; i++) {
        String put =
            "{\"put\":{\"id\":\"k%d\",\"blob\":\"%s\"}}".formatted(i, "ab".repeat(450_000));
        Await.until(
            "a put",
            Testbed.PATIENCE,
            () -> sendTogether(1, base + "/v1/writes", put).contains(200));
      }
      String searches = "{\"searches\":" + Collections.nCopies(32, "{\"limit\":20}") + "}";
      for (int round = 0; round < 4; round++) {
        for (int clients : List.of(1, 4, 16)) {
          assertThat(sendTogether(clients, base + "/v1/searches", searches))
              .isSubsetOf(413, 429, 503);
        }
      }
      // One that is cut for lack of memory has no whole answer.
      assertThat(sendTogether(60, base + "/v1/export", "{}")).isSubsetOf(200, 429, 503, NO_ANSWER);
      for (int node = 1; node <= NODES; node++) {
        sites.awaitHealth(node);
      }
      for (String target : List.of("/v1/search", "/v1/export")) {
        Eventually.holds(() -> assertThat(sendTogether(1, base + target, "{}")).containsOnly(200));
      }
    }
  }

  private static List<Integer> sendTogether(int clients, String url, String body) {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString(body))
            .build();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return Stream.generate(() -> http.sendAsync(request, discarding()))
          .limit(clients)
          .map(sent -> sent.handle((reply, _) -> reply == null ? NO_ANSWER : reply.statusCode()))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }
}
