package tessera.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Every node of three partitions sends the text that one partition does, but for its tokens. */
@Timeout(300)
@TestInstance(PER_CLASS)
class PartitionedAnswersIT {
  private static final int LISTINGS = 9000;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Testbed> beds = new ArrayList<>();

  @BeforeAll
  void load(@TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    for (int partitions : List.of(1, 3)) {
      var bed =
          new Testbed(
              directory.resolve("p" + partitions), partitions, 1, Testbed.limits(15, 300, 0));
      beds.add(bed);
      commit(bed, lines(1, PartitionedAnswersIT::put));

      commit(
          bed,
          lines(3, "{\"delete\": {\"id\": \"k%d\"}, \"version\": 6}"::formatted)
              + lines(
                  900,
                  "{\"patch\": {\"id\": \"early%d\", \"stock\": 1}, \"version\": 9}"::formatted));

      commit(bed, lines(100, "{\"delete\": {\"id\": \"later%d\"}, \"version\": 7}"::formatted));
      String node = bed.driver.nodes().getFirst();
      send(bed, node, "/v1/config/schema", "{\"fields\": {\"weight\": {\"type\": \"integer\"}}}");
      Eventually.holds(
          () ->
              assertThat(
                      Json.parse(send(bed, node, "/v1/config", ""))
                          .at("/schema/fields")
                          .has("weight"))
                  .isTrue());
      for (String each : bed.driver.nodes()) {
        bed.newestSnapshot(each);
      }
    }
  }

  @AfterAll
  void close() {
    beds.forEach(Testbed::close);
    http.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "title"             | /v1/listings/k1             | ''
          "price"             | /v1/listings/k2?fields=price | ''
          not_found           | /v1/listings/k3             | ''
          "has_versions":true | /v1/config                  | ''
          "missing":["k3"]    | /v1/gets     | {"ids": ["k5", "k3", "k1", "k2", "k4"], "fields": ["brand"]}
          "next"              | /v1/search   | {"q": "ketle", "preset": "shopper", "facets": ["brand"]}
          "next"              | /v1/search   | {"limit": 1000, "sort": "price:asc", "count_up_to": "all"}
          invalid_request     | /v1/search   | {"sort": "nothing:asc"}
          "results":[]        | /v1/searches | {"searches": []}
          toaster             | /v1/searches | {"searches": [{"q": "red"}, {"q": "toster", "typos": true}, {}]}
          toaster             | /v1/searches | {"searches": [{"limit": 900, "count_up_to": "all"}, {"q": "toaster"}]}
          searches[1]         | /v1/searches | {"searches": [{"count_up_to": "all"}, {"limit": -1}]}
          invalid_request     | /v1/export   | {"misfits": "nothing"}
          """)
  void readsAreTheSame(String expected, String target, String body) {
    String one = withoutTokens(send(beds.getFirst(), "node-1", target, body));
    assertThat(one).contains(expected);
    for (String node : beds.getLast().driver.nodes()) {
      assertThat(withoutTokens(send(beds.getLast(), node, target, body))).as(node).isEqualTo(one);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{\"versions\": true, \"deleted\": true}",
        "{\"deleted\": true, \"part\": [1, 6], \"fields\": [\"price\"]}",
        "{\"q\": \"kettle\", \"typos\": true, \"filter\": {\"price\": {\"lt\": 50}}}",
        "{\"q\": \"kettel\", \"typos\": true}",
        "{\"q\": \"red toaster\", \"match\": \"most\"}"
      })
  void exportsAreTheSameAndGoOnFromAnyCursorOnAnyNode(String request) {
    List<String> lines = export(beds.getLast(), 0, request);
    assertThat(lines).hasSizeGreaterThan(2).last().asString().startsWith("{\"done\":true");
    assertThat(lines.stream().map(PartitionedAnswersIT::withoutTokens).toList())
        .isEqualTo(
            export(beds.getFirst(), 0, request).stream()
                .map(PartitionedAnswersIT::withoutTokens)
                .toList());
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).startsWith("{\"cursor\"")) {
        var rest =
            ((ObjectNode) Json.parse(request)).set("after", Json.parse(lines.get(i)).get("cursor"));
        assertThat(listingsIn(export(beds.getLast(), i, rest.toString())))
            .isEqualTo(listingsIn(lines.subList(i + 1, lines.size())));
      }
    }
  }

  /** Each partition marks its own progress, so the cursors between them lie elsewhere. */
  @Test
  void soAreMisfits() {
    String request = "{\"misfits\": \"weight\"}";
    assertThat(listingsIn(export(beds.getLast(), 0, request)))
        .isNotEmpty()
        .isEqualTo(listingsIn(export(beds.getFirst(), 0, request)));
  }

  private static String titleOf(int n) {
    return n == 1
        ? "kettel"
        : (n % 2 == 0 ? "red " : "blue ") + (n % 1000 == 1 ? "toaster" : "kettle");
  }

  private static String put(int n) {
    return """
        {"put": {"id": "k%1$d", "title": "%2$s", "brand": "b%3$d", "price": %4$d.50, \
        "popularity": %4$d, "weight": %5$s}, "version": 5}"""
        .formatted(n, titleOf(n), n % 40, n % 97, n % 2999 == 1 ? "\"heavy\"" : n);
  }

  private static String lines(int step, IntFunction<String> line) {
    return IntStream.iterate(0, n -> n < LISTINGS, n -> n + step)
        .mapToObj(line)
        .collect(joining("\n", "", "\n"));
  }

  private static void commit(Testbed bed, String batch) throws InterruptedException {
    assertThat(bed.commit(batch).isOk()).isTrue();
  }

  private List<String> export(Testbed bed, int turn, String request) {
    List<String> nodes = bed.driver.nodes();
    return send(bed, nodes.get(turn % nodes.size()), "/v1/export", request).lines().toList();
  }

  private static List<String> listingsIn(List<String> lines) {
    return lines.stream().filter(line -> line.contains("\"listing\":")).toList();
  }

  private String send(Testbed bed, String node, String target, String body) {
    var request =
        HttpRequest.newBuilder(
            URI.create("http://" + bed.cluster.node(node).address().http() + target));
    if (!body.isEmpty()) {
      request
          .header("Content-Type", "application/json")
          .method(
              target.startsWith("/v1/config") ? "PATCH" : "POST", BodyPublishers.ofString(body));
    }
    return http.sendAsync(request.build(), BodyHandlers.ofString()).join().body();
  }

  private static String withoutTokens(String text) {
    return text.replaceAll("\"(token|next|cursor)\":\"[^\"]*\"", "\"$1\"");
  }
}
