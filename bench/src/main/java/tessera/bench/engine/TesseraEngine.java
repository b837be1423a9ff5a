package tessera.bench.engine;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import tessera.bench.cluster.Security;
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
    Http http, Server primary, List<Server> replicas, boolean hasSnapshots, int saturatingUpdates)
    implements Engine {
  private static final int COORDINATORS = 3;
  private static final int STATS_TIMEOUT_SECONDS = 5;
  private static final int PORTS_PER_COORDINATOR = 3;

  /** An acknowledgement waits for a flush, so several flushes' worth must be on their way. */
  private static final int SATURATING_UPDATES = 32_000;

  /**
   * Starts a new cluster with the launcher of the given checkout.
   *
   * @param replicaOptions for the command of each node but the first
   */
  public static Engine start(
      Http http,
      Site site,
      Path checkout,
      int replicas,
      String javaOptions,
      List<String> replicaOptions,
      Schema schema)
      throws IOException, InterruptedException {
    String launcher = checkout.resolve("bin/tessera").toAbsolutePath().toString();
    String coordinators = startCoordinators(site, launcher, http.security(), schema);
    List<Server> nodes = new ArrayList<>();
    for (int i = 0; i <= replicas; i++) {
      int port = site.ports(2);
      List<String> command =
          new ArrayList<>(
              List.of(
                  launcher,
                  "node",
                  "--name=" + nodeName(i),
                  "--data=" + site.data(nodeName(i)),
                  "--coordinators=" + coordinators,
                  "--http=" + Site.loopback(port),
                  "--peer=" + Site.loopback(port + 1)));
      command.addAll(i == 0 ? List.of() : replicaOptions);
      long pid = site.startServer(i, "-Xmx4g " + javaOptions, http.security().addTo(command));
      nodes.add(new Server(Site.loopback(port), OptionalLong.of(pid)));
      if (i == 1) {
        // Only while there are two is the first node sure to be the primary or its standby.
        site.await("the first node to lead", () -> leads(http, nodes.getFirst()));
      }
    }
    site.await("every node to serve", () -> nodes.stream().allMatch(node -> isReady(http, node)));
    return new TesseraEngine(
        http, nodes.getFirst(), nodes.subList(1, nodes.size()), true, SATURATING_UPDATES);
  }

  /** Finds all the nodes of a running cluster by asking one. */
  public static Engine find(Http http, String address) {
    List<Server> primaries = new ArrayList<>();
    List<Server> replicas = new ArrayList<>();
    for (JsonNode node : http.call(address, Request.get("/v1/cluster")).json().path("nodes")) {
      var server = new Server(node.path("http").asString(), OptionalLong.empty());
      (node.path("role").asString().equals("primary") ? primaries : replicas).add(server);
    }
    if (primaries.size() != 1) {
      throw new IllegalStateException("the cluster at " + address + " has no primary");
    }
    return new TesseraEngine(http, primaries.getFirst(), replicas, true, SATURATING_UPDATES);
  }

  private static String startCoordinators(
      Site site, String launcher, Security security, Schema schema) throws IOException {
    List<String> members = new ArrayList<>();
    for (int i = 0; i < COORDINATORS; i++) {
      members.add(Site.loopback(site.ports(PORTS_PER_COORDINATOR)));
    }
    String ensemble = String.join(",", members);
    for (int id = 1; id <= COORDINATORS; id++) {
      String name = "coordinator-" + id;
      String data = "--data=" + site.data(name);
      site.startHelper(
          name,
          security.addTo(
              List.of(
                  launcher, "coordinator", "--id=" + id, "--ensemble=" + ensemble, data, "--new")));
    }
    Path file = Files.writeString(Path.of(site.data("schema.json")), schemaFile(schema));
    site.startHelper(
        "init",
        security.addTo(
            List.of(
                launcher,
                "init",
                "--coordinators=" + ensemble,
                "--schema=" + file,
                "--timeout=5m")));
    return ensemble;
  }

  /** It names no analysis, so each release takes the newest that it has. */
  private static String schemaFile(Schema schema) {
    return ((ObjectNode) Json.parse(schema.toJson())).without("analysis").toString();
  }

  private static String nodeName(int index) {
    return "node-" + index;
  }

  private static boolean leads(Http http, Server first) {
    if (!isReady(http, first)) {
      return false;
    }
    JsonNode status = http.call(first.http(), Request.get("/v1/status")).json();
    if (status.path("role").asString().equals("primary")) {
      return true;
    }
    String successor = "{\"successor\":\"" + nodeName(0) + "\"}";
    http.send(first.http(), Request.post("/v1/cluster/handover", successor)).join();
    return false;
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
    return http.send(primary.http(), request).thenApply(TesseraEngine::ack);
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
    return Ack.of(refused ? Outcome.REFUSED : Outcome.UNKNOWN);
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
                new Answer(reply.isOk() || (query.isGet() && reply.status() == 404), reply::json));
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
        server.equals(primary) ? deadShare() : Double.NaN,
        metrics.getOrDefault("tessera_segment_bytes", Double.NaN),
        metrics.getOrDefault("tessera_disk_bytes", Double.NaN));
  }

  /** Every node has the same segments, so the primary speaks for all. */
  private double deadShare() {
    Reply reply = ask(primary, "/v1/storage");
    double live = 0;
    double dead = 0;
    for (JsonNode segment : reply.isOk() ? reply.json().path("segments") : List.<JsonNode>of()) {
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
