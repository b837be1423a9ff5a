package tessera.bench.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.bench.workload.Workload;
import tessera.client.Reply;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** OpenSearch with one shard and segment replication, a node for each copy. */
public record OpenSearchEngine(Http http, Server primary, List<Server> replicas) implements Engine {
  static final String INDEX = "/listings";

  /**
   * Starts a new cluster.
   *
   * @param prefixLetters starts of words up to so long are indexed as terms; 0 for none
   * @param schema the default one, perhaps with more times
   */
  public static Engine start(
      Http http,
      Site site,
      Path checkout,
      int replicas,
      int prefixLetters,
      String javaOptions,
      Schema schema)
      throws IOException, InterruptedException {
    int firstPort = site.ports(2 * (replicas + 1));
    List<Server> nodes = new ArrayList<>();
    for (int i = 0; i <= replicas; i++) {
      int port = firstPort + 2 * i;
      List<String> command =
          List.of(
              checkout.resolve("bin/tessera-peer").toString(),
              "opensearch",
              "node.name=node-" + i,
              "path.home=" + site.data("node-" + i),
              "http.port=" + port,
              "transport.port=" + (port + 1),
              "discovery.seed_hosts=" + Site.loopback(firstPort + 1),
              "cluster.initial_cluster_manager_nodes=node-0");
      nodes.add(
          new Server(
              Site.loopback(port), OptionalLong.of(site.startServer(i, javaOptions, command))));
    }
    var engine = new OpenSearchEngine(http, nodes.getFirst(), nodes.subList(1, nodes.size()));
    site.await("the nodes to join", () -> engine.isHealthy("wait_for_nodes=" + nodes.size()));
    // The primary is placed by making it alone, on the node that the index names.
    engine.put(INDEX, index(prefixLetters, schema).toString());
    engine.put(
        INDEX + "/_settings",
        "{\"index.routing.allocation.require._name\":null,\"index.number_of_replicas\":%d}"
            .formatted(replicas));
    site.await("the replicas to start", () -> engine.isHealthy("wait_for_status=green"));
    return engine;
  }

  private static JsonNode index(int prefixLetters, Schema schema) throws IOException {
    JsonNode index;
    try (InputStream file = OpenSearchEngine.class.getResourceAsStream("opensearch-index.json")) {
      index = Json.parse(new String(requireNonNull(file).readAllBytes(), UTF_8));
    }
    ArrayNode rules = index.withArray("/settings/analysis/filter/rules/synonyms");
    Workload.synonyms().forEach(words -> rules.add(String.join(",", words)));
    for (Field field : schema.fields()) {
      if (field.type() == FieldType.TIME) {
        index.withObject("/mappings/properties/" + field.name()).put("type", "date");
      }
    }
    if (prefixLetters > 0) {
      for (String field : List.of("head", "all")) {
        index
            .withObject("/mappings/properties/" + field + "/index_prefixes")
            .put("min_chars", 1)
            .put("max_chars", prefixLetters);
      }
    }
    return index;
  }

  private boolean isHealthy(String condition) {
    return http.send(primary.http(), Request.get("/_cluster/health?" + condition)).join().isOk();
  }

  private void put(String target, String body) {
    http.call(primary.http(), new Request("PUT", target, body));
  }

  @Override
  public void loaded() {
    put(INDEX + "/_settings", "{\"index.refresh_interval\":\"1s\"}");
  }

  @Override
  public boolean hasSnapshots() {
    return false;
  }

  @Override
  public int saturatingUpdates() {
    return 12_000;
  }

  /** OpenSearch has no idempotency keys, so it is spared them. */
  @Override
  public CompletableFuture<Ack> write(List<Update> updates, String idempotencyKey) {
    String body = updates.stream().map(OpenSearchEngine::bulkLines).collect(joining());
    Request bulk = Request.post(INDEX + "/_bulk?filter_path=errors,items.*.error.type", body);
    return http.send(primary.http(), bulk).thenApply(OpenSearchEngine::ack);
  }

  private static String bulkLines(Update update) {
    String id = "{\"_id\":\"" + update.id() + "\"";
    return switch (update.verb()) {
      case "put" -> "{\"index\":" + id + "}}\n" + update.object() + "\n";
      case "patch" ->
          "{\"update\":" + id + ",\"retry_on_conflict\":50}}\n{\"doc\":" + update.object() + "}\n";
      default -> "{\"delete\":" + id + "}}\n";
    };
  }

  private static Ack ack(Reply reply) {
    boolean saved =
        reply.isOk()
            && reply.json().findValuesAsString("type").stream()
                .allMatch("document_missing_exception"::equals);
    return Ack.of(saved ? Outcome.SAVED : Outcome.UNKNOWN);
  }

  @Override
  public CompletableFuture<Answer> read(Server server, Query query) {
    if (query.isGets()) {
      String target = INDEX + "/_mget?realtime=false&preference=_only_local";
      return http.send(server.http(), Request.post(target, query.argument()))
          .thenApply(reply -> new Answer(reply.isOk(), () -> listings(reply)));
    }
    if (!query.isGet()) {
      return new OpenSearchSearch(http, server, Json.parse(query.argument())).send();
    }
    String target = INDEX + "/_doc/" + query.argument() + "?realtime=false&preference=_only_local";
    return http.send(server.http(), Request.get(target))
        .thenApply(
            reply -> new Answer(reply.isOk() || reply.status() == 404, () -> listing(reply)));
  }

  private static JsonNode listings(Reply reply) {
    ObjectNode answer = Json.object();
    answer.putArray("listings").addAll(reply.json().path("docs").findValues("_source"));
    return answer;
  }

  private static JsonNode listing(Reply reply) {
    return reply.isOk() ? Json.object().set("listing", reply.json().get("_source")) : Json.object();
  }

  @Override
  public Scan export(Server server, String request) throws IOException {
    return new OpenSearchScan(http, server, Json.parse(request));
  }

  @Override
  public Stats stats(Server server) {
    Request request =
        Request.get(
            "/_nodes/_local/stats/indices,transport/store,segments,docs,translog"
                + "?include_segment_file_sizes=true");
    JsonNode node = http.call(server.http(), request).json().required("nodes").iterator().next();
    double live = node.requiredAt("/indices/docs/count").asDouble();
    double dead = node.requiredAt("/indices/docs/deleted").asDouble();
    return new Stats(
        Double.NaN,
        Double.NaN,
        Double.NaN,
        node.requiredAt("/transport/rx_size_in_bytes").asDouble(),
        node.requiredAt("/indices/segments/count").asDouble(),
        live,
        dead / (live + dead),
        node.requiredAt("/indices/segments/file_sizes")
            .valueStream()
            .mapToDouble(kind -> kind.required("size_in_bytes").asDouble())
            .sum(),
        node.requiredAt("/indices/store/size_in_bytes").asDouble()
            + node.requiredAt("/indices/translog/size_in_bytes").asDouble(),
        Double.NaN,
        Double.NaN);
  }
}
