package tessera.bench.engine;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.client.Reply;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A Tessera cluster, or anything else that speaks its protocol. */
public record TesseraEngine(
    Http http,
    Server primary,
    List<Server> replicas,
    boolean hasSnapshots,
    int saturatingUpdates,
    List<Server> readers,
    List<Place> places,
    List<Server> writers,
    boolean ranksAsOracle)
    implements Engine {

  private static final int STATS_TIMEOUT_SECONDS = 5;

  /** An acknowledgement waits for a flush, so several flushes' worth must be on their way. */
  private static final int SATURATING_UPDATES = 32_000;

  /** With partitions each needs as many, but the primary of a few queues hardly more than this. */
  private static final int QUEUED_UPDATES = 96_000;

  private static final int QUEUED_UPDATES_PER_PARTITION = 10_000;

  /** One that has no partitions. */
  public TesseraEngine(
      Http http,
      Server primary,
      List<Server> replicas,
      boolean hasSnapshots,
      int saturatingUpdates) {
    this(
        http,
        primary,
        replicas,
        hasSnapshots,
        saturatingUpdates,
        replicas.isEmpty() ? List.of(primary) : replicas,
        List.of(),
        List.of(primary),
        hasSnapshots);
  }

  /** Finds all the nodes of a running cluster by asking one. */
  public static TesseraEngine find(Http http, String address) {
    return find(http, address, Map.of());
  }

  /** The cluster of nodes that have been started here. Without partitions the first must lead. */
  static TesseraEngine of(Http http, List<Server> nodes, int partitions) {
    return partitions == 1
        ? new TesseraEngine(
            http, nodes.getFirst(), nodes.subList(1, nodes.size()), true, SATURATING_UPDATES)
        : find(
            http,
            nodes.getFirst().http(),
            nodes.stream().collect(Collectors.toMap(Server::http, node -> node)));
  }

  private static TesseraEngine find(Http http, String address, Map<String, Server> started) {
    JsonNode cluster = http.call(address, Request.get("/v1/cluster")).json();
    int partitions = cluster.path("partitions").asInt(1);
    List<JsonNode> nodes =
        cluster
            .path("nodes")
            .valueStream()
            .sorted(
                Comparator.comparing((JsonNode node) -> !hasRole(node, "primary"))
                    .thenComparing(node -> node.path("partition").isNull()))
            .toList();
    if (nodes.stream().filter(node -> hasRole(node, "primary")).count() != 1) {
      throw new IllegalStateException("the cluster at " + address + " has no primary");
    }
    List<Server> all =
        nodes.stream()
            .map(node -> node.path("http").asString())
            .map(at -> started.getOrDefault(at, new Server(at, OptionalLong.empty())))
            .toList();
    List<Server> replicas = all.subList(1, all.size());
    if (partitions == 1) {
      return new TesseraEngine(http, all.getFirst(), replicas, true, SATURATING_UPDATES);
    }
    List<Place> places = nodes.stream().map(TesseraEngine::placeOf).toList();
    int holders = (int) places.stream().filter(place -> place.partition().isPresent()).count();
    int queued =
        Math.clamp(
            (long) QUEUED_UPDATES_PER_PARTITION * partitions, QUEUED_UPDATES, 4 * QUEUED_UPDATES);
    int saturating = Math.min(SATURATING_UPDATES * partitions, queued);
    return new TesseraEngine(
        http,
        all.getFirst(),
        replicas,
        true,
        saturating,
        replicas.subList(0, holders),
        places,
        all.subList(0, 1),
        true);
  }

  /** The same, but it sends each write to any node. */
  public TesseraEngine writingAnywhere() {
    return new TesseraEngine(
        http,
        primary,
        replicas,
        hasSnapshots,
        saturatingUpdates,
        readers,
        places,
        servers(),
        ranksAsOracle);
  }

  /** The same, known to be another build than the oracle's. */
  public TesseraEngine ofAnotherBuild() {
    return new TesseraEngine(
        http, primary, replicas, hasSnapshots, saturatingUpdates, readers, places, writers, false);
  }

  private static boolean hasRole(JsonNode node, String role) {
    return node.path("role").asString().equals(role);
  }

  private static Place placeOf(JsonNode node) {
    JsonNode partition = node.path("partition");
    return new Place(
        partition.isInt() ? OptionalInt.of(partition.intValue()) : OptionalInt.empty(),
        hasRole(node, "primary") || hasRole(node, "builder"));
  }

  /** It names no analysis, so each release takes the newest that it has. */
  static String schemaFile(Schema schema) {
    return ((ObjectNode) Json.parse(schema.toJson())).without("analysis").toString();
  }

  static boolean isReady(Http http, Server server) {
    return http.send(server.http(), Request.get("/health/ready")).join().isOk();
  }

  /** The first builds have no configuration to read, and 0.1.0 names no analysis in it. */
  @Override
  public Schema inForce(Schema asked) {
    Reply config = ask(primary, "/v1/config");
    int oldest = Analysis.OLDEST_VERSION;
    return Schema.parse(
        schemaFile(asked),
        config.isOk() ? config.json().at("/schema/analysis").asInt(oldest) : oldest);
  }

  /**
   * A lone put or patch goes to its listing's own address, as a seller's would. No such address
   * takes a delete in both 0.3.0 and this release.
   */
  @Override
  public CompletableFuture<Ack> write(List<Update> updates, String idempotencyKey) {
    Request request;
    if (updates.size() == 1 && !updates.getFirst().verb().equals("delete")) {
      Update update = updates.getFirst();
      String method = update.verb().toUpperCase(Locale.ROOT);
      String query = update.version().isEmpty() ? "" : "?version=" + update.version();
      request =
          new Request(
              method, "/v1/listings/" + update.id() + query, update.object(), idempotencyKey);
    } else {
      request = new Request("POST", "/v1/writes", Update.ndjson(updates), idempotencyKey);
    }
    Server writer = writers.get(ThreadLocalRandom.current().nextInt(writers.size()));
    return http.send(writer.http(), request).thenApply(TesseraEngine::ack);
  }

  @Override
  public Optional<Ack> setSynonyms(JsonNode rules) {
    Request change =
        new Request(
            "PUT",
            "/v1/config/synonyms",
            "{\"synonyms\":" + rules + "}",
            UUID.randomUUID().toString());
    return Optional.of(ack(http.call(primary.http(), change)));
  }

  private static Ack ack(Reply reply) {
    if (reply.isOk()) {
      JsonNode json = reply.json();
      return new Ack(Outcome.SAVED, json.path("seq").asLong(0), json.path("token").asString(""));
    }
    boolean refused = reply.status() / 100 == 4 || reply.status() == 503;
    return new Ack(refused ? Outcome.REFUSED : Outcome.UNKNOWN, 0, "", cause(reply));
  }

  /** Why a request was not served. */
  private static String cause(Reply reply) {
    if (reply.isOk() || reply.status() == Http.NO_ANSWER.status()) {
      return reply.isOk() ? "" : "no answer";
    }
    return reply.status() + (reply.text().startsWith("{") ? " " + reply.code() : "");
  }

  @Override
  public CompletableFuture<Answer> read(Server server, Query query) {
    Request request =
        query.isGet()
            ? Request.get("/v1/listings/" + query.argument())
            : Request.post(query.isGets() ? "/v1/gets" : "/v1/search", query.argument());
    return http.send(server.http(), request)
        .thenApply(
            reply ->
                new Answer(
                    reply.isOk() || (query.isGet() && reply.status() == 404),
                    reply::json,
                    cause(reply)));
  }

  @Override
  public Scan export(Server server, String request) throws IOException {
    return TesseraScan.open(server, http.security().credentials(), request);
  }

  /** A node that is down or paused tells nothing, and the run goes on. */
  @Override
  public Stats stats(Server server) {
    Reply reply = ask(server, "/metrics");
    if (!reply.isOk()) {
      return Stats.UNKNOWN;
    }
    Map<String, Double> metrics = new HashMap<>();
    for (String line : reply.text().lines().toList()) {
      String[] words = line.split(" ", -1);
      if (words.length == 2 && !line.startsWith("#")) {
        metrics.put(words[0], Double.valueOf(words[1].replace("Inf", "Infinity")));
      }
    }
    return new Stats(
        metrics.getOrDefault("process_cpu_seconds_total", Double.NaN),
        metrics.getOrDefault("tessera_heap_bytes", Double.NaN),
        metrics.getOrDefault("tessera_written_bytes_total", Double.NaN),
        metrics.getOrDefault("tessera_peer_received_bytes_total", Double.NaN),
        metrics.getOrDefault("tessera_segments", Double.NaN),
        metrics.getOrDefault("tessera_listings", Double.NaN),
        leads(server) ? deadShare(server) : Double.NaN,
        metrics.getOrDefault("tessera_segment_bytes", Double.NaN),
        metrics.getOrDefault("tessera_disk_bytes", Double.NaN),
        metrics.getOrDefault("tessera_merge_debt", Double.NaN),
        metrics.getOrDefault("tessera_index_memory_bytes", Double.NaN));
  }

  @Override
  public Map<String, Double> segmentShares(Server server) {
    List<JsonNode> segments = segments(server);
    double all = segments.stream().mapToDouble(it -> it.path("listings").asDouble()).sum();
    return segments.stream()
        .collect(
            Collectors.toMap(
                it -> it.path("name").asString(), it -> it.path("listings").asDouble() / all));
  }

  private List<JsonNode> segments(Server server) {
    Reply reply = ask(server, "/v1/storage");
    return reply.isOk() ? Json.values(reply.json().path("segments")) : List.of();
  }

  private boolean leads(Server server) {
    return places.isEmpty()
        ? server.equals(primary)
        : places.get(servers().indexOf(server)).leads();
  }

  /** The nodes of a group have the same segments, so its leader speaks for all. */
  private double deadShare(Server leader) {
    double live = 0;
    double dead = 0;
    for (JsonNode segment : segments(leader)) {
      live += segment.path("listings").asDouble(Double.NaN);
      dead += segment.path("deleted").asDouble(Double.NaN);
    }
    return dead / (live + dead);
  }

  private Reply ask(Server server, String path) {
    return http.send(server.http(), Request.get(path))
        .completeOnTimeout(Http.NO_ANSWER, STATS_TIMEOUT_SECONDS, SECONDS)
        .join();
  }
}
