package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Market;
import tessera.client.NodeClient;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Searches by words, in a scope that no write touches. The oracle knows only this release, so an
 * answer during an upgrade is compared with those of the cluster before it and after it.
 */
final class FixedSearches implements AutoCloseable {
  private static final int LISTINGS = 2000;
  private static final int MARKET_SEARCHES = 60;

  /** Releases have matched or ordered these differently. Each is in several partitions. */
  private static final List<String> TITLES =
      List.of(
          "Stone bird bath",
          "Stone Birdbath",
          "Summer dress -NEW-",
          "Pipe 1-1/2 in",
          "Pipe 1/2 in",
          "Lens +2.50",
          "Lens -2.50",
          "Rain jacket",
          "Rainjacket");

  private static final List<String> QUERIES =
      List.of(
          "stone bird bath",
          "Summer dress -NEW-",
          "pipe 1/2",
          "lens -2.50",
          "rainjacket",
          "rain jacket",
          "sumer dres");

  private static final JsonNode SOLD_OUT =
      Json.parse("[{\"filter\": {\"stock\": 0}, \"points\": -80}]");

  /** 0.6.0 lists no value for it, and so it tells the releases apart. */
  private static final String IN_A_FACET =
      "{\"q\": \"stone\", \"facets\": [{\"field\": \"brand\", \"q\": \"longhi\"}]}";

  private record Seen(String node, int search, JsonNode page, boolean mustBeOld) {}

  private final MixedCluster cluster;
  private final List<String> requests;
  private final List<JsonNode> before;
  private final Map<String, NodeClient> clients = new ConcurrentHashMap<>();
  private final Queue<Seen> seen = new ConcurrentLinkedQueue<>();

  /** To be made while every node runs the previous release. */
  FixedSearches(MixedCluster cluster, Shop shop) {
    this.cluster = cluster;
    var market = new Market(2, LISTINGS);
    List<String> lines = new ArrayList<>();
    for (int n = 0; n < LISTINGS; n++) {
      ObjectNode listing = Json.parse(market.listing(n)).asObject();
      if (n < 6 * TITLES.size()) {
        listing
            .put("title", TITLES.get(n % TITLES.size()))
            .put("stock", n % 2)
            .put("brand", "De'Longhi");
      }
      lines.add("{\"put\":" + listing.put("id", "fixed-" + n).put("colour", "fixed") + "}");
    }
    shop.write("fixed", lines);
    requests =
        Stream.of(
                Stream.of(Json.parse(IN_A_FACET).asObject()),
                QUERIES.stream()
                    .map(
                        q ->
                            Json.object()
                                .put("q", q)
                                .put("preset", "shopper")
                                .put("scores", true)
                                .put("suggest", 3)
                                .set("boosts", SOLD_OUT)),
                LongStream.iterate(0, n -> n + 1)
                    .mapToObj(n -> Json.parse(market.search(n).body()).asObject())
                    .filter(search -> search.has("q"))
                    .limit(MARKET_SEARCHES))
            .flatMap(each -> each)
            .map(
                search ->
                    search
                        .put("fresh", true)
                        .put("wait_ms", 2000)
                        .set("scope", Json.object().put("colour", "fixed"))
                        .toString())
            .toList();
    before = pagesOf(cluster.nodes.getFirst());
  }

  /** Asks any node, which may be down or refuse for now. */
  boolean askAnyNode() {
    String node = Driver.anyOf(cluster.nodes);
    int search = ThreadLocalRandom.current().nextInt(requests.size());
    JsonNode page = ask(node, requests.get(search));
    return page.has("hits") && seen.add(new Seen(node, search, contentOf(page), false));
  }

  /** Has each answer them all, as either release. */
  void askEach(List<String> nodes) {
    nodes.forEach(node -> note(node, false));
  }

  void assertThePreviousReleaseAnswersFor(List<String> nodes) {
    nodes.forEach(node -> note(node, true));
  }

  void assertRefusedForNowBy(List<String> nodes) {
    for (String node : nodes) {
      JsonNode answer = ask(node, requests.getFirst());
      assertThat(answer.path("retryable").asBoolean(false)).as("%s: %s", node, answer).isTrue();
    }
  }

  /** What one node says to the cursor of another's first page. */
  JsonNode secondPage(String first, String second) {
    ObjectNode request = Json.object().put("q", "pipe").put("limit", 1);
    return answer(
        second,
        request
            .deepCopy()
            .put("after", answer(first, request.toString()).required("next").asString())
            .put("wait_ms", 2000)
            .toString());
  }

  void assertCursorsAreRefusedBetween(String old, String upgraded) throws Exception {
    Eventually.holds(
        () -> {
          assertThat(secondPage(old, upgraded).path("detail").asString(""))
              .contains("cursor of another release", "start again");
          assertThat(secondPage(upgraded, old).path("detail").asString(""))
              .contains("release", "start again");
        });
  }

  /** Call it once every node runs this release. */
  void assertOneReleaseGaveEachAnswer() {
    List<JsonNode> after = pagesOf(cluster.nodes.getFirst());
    long differing =
        IntStream.range(0, requests.size())
            .filter(i -> !before.get(i).equals(after.get(i)))
            .count();
    assertThat(differing).as("the searches that tell the releases apart").isPositive();
    for (Seen each : seen) {
      JsonNode old = before.get(each.search);
      assertThat(each.page)
          .as("%s from %s", requests.get(each.search), each.node)
          .isIn(old, each.mustBeOld ? old : after.get(each.search));
    }
    System.out.println(
        seen.size()
            + " fixed answers; the releases differ in "
            + differing
            + " of "
            + requests.size()
            + " searches");
  }

  @Override
  public void close() {
    clients.values().forEach(NodeClient::close);
  }

  private void note(String node, boolean mustBeOld) {
    List<JsonNode> pages = pagesOf(node);
    IntStream.range(0, pages.size())
        .forEach(i -> seen.add(new Seen(node, i, pages.get(i), mustBeOld)));
  }

  private List<JsonNode> pagesOf(String node) {
    return requests.stream().map(request -> contentOf(answer(node, request))).toList();
  }

  private static JsonNode contentOf(JsonNode page) {
    assertThat(page.has("hits")).as(page::toString).isTrue();
    return page.asObject().remove(List.of("snapshot", "token", "next"));
  }

  /** A page, or a final refusal. */
  private JsonNode answer(String node, String request) {
    return Eventually.first(
        "an answer from " + node,
        () ->
            Stream.of(ask(node, request))
                .filter(got -> got.has("hits") || !got.path("retryable").asBoolean(true))
                .toList());
  }

  private JsonNode ask(String node, String request) {
    try {
      return clients
          .computeIfAbsent(cluster.address(node).http(), NodeClient::new)
          .search(request)
          .json();
    } catch (IOException down) {
      return MissingNode.getInstance();
    }
  }
}
