package tessera.acceptance;

import static java.net.http.HttpResponse.BodyHandlers.discarding;
import static java.net.http.HttpResponse.BodyHandlers.ofString;
import static java.util.stream.Collectors.joining;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;

/** A gatherer with the smallest heap never holds more of the partitions' replies than fit. */
@Timeout(300)
class GatherHeapIT {
  private static final int NODES = 6;
  private static final int NO_ANSWER = 0;
  private static final int TAG_SETS = 600;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void manyReadsOfLargeListingsEndNoNode() throws Exception {
    try (var sites = new TwoSites(directory)) {
      String base = start(sites);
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

  /** Each partition may send 8 MiB at once, and has 12 MB of equally common tags. */
  @Test
  void aFacetThatFitsNoReplyIsAnswered() throws Exception {
    try (var sites = new TwoSites(directory);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      String base = start(sites);
      for (int first = 0; first < 4 * TAG_SETS; first += 100) {
        String batch =
            IntStream.range(first, first + 100)
                .mapToObj(GatherHeapIT::putWithTags)
                .collect(joining("\n"));
        Await.until(
            "a batch",
            Testbed.PATIENCE,
            () -> sendTogether(1, base + "/v1/writes", batch).contains(200));
      }
      HttpRequest search =
          post(
              base + "/v1/search",
              "{\"facets\":[\"tags\"],\"facet_limit\":1,\"count_up_to\":\"all\",\"limit\":0,\"fresh\":true}");
      Eventually.holds(
          () ->
              assertThat(http.sendAsync(search, ofString()).join().body())
                  .contains("[{\"value\":%s,\"count\":4}]".formatted(tag(0))));
    }
  }

  private static String putWithTags(int id) {
    List<String> tags =
        IntStream.range(0, 100).mapToObj(i -> tag(id % TAG_SETS * 100 + i)).toList();
    return "{\"put\":{\"id\":%d,\"tags\":%s}}".formatted(id, tags);
  }

  private static String tag(int number) {
    return "\"%0200d\"".formatted(number);
  }

  private static String start(TwoSites sites) throws Exception {
    sites.init(Release.THIS, "--partitions=2");
    for (int node = 1; node <= NODES; node++) {
      String group = "--partition=" + (node <= 2 ? "primary" : node % 2);
      sites.start(TwoSites.Site.NEAR, node, Release.THIS, List.of(), group);
    }
    sites.awaitHealth(NODES);
    return "http://" + sites.http(NODES);
  }

  private static HttpRequest post(String url, String body) {
    return HttpRequest.newBuilder(URI.create(url))
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofString(body))
        .build();
  }

  private static List<Integer> sendTogether(int clients, String url, String body) {
    var request = post(url, body);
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
