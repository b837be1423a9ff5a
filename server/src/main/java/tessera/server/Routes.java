package tessera.server;

import static tessera.cluster.secrets.Access.ADMIN;
import static tessera.cluster.secrets.Access.EXPORT;
import static tessera.cluster.secrets.Access.PUBLIC;
import static tessera.cluster.secrets.Access.SEARCH;
import static tessera.cluster.secrets.Access.WRITE;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.NOT_FOUND;
import static tessera.index.listing.OperationReader.MAX_BATCH_BYTES;
import static tessera.index.listing.OperationReader.MAX_LISTING_BYTES;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.cluster.api.Service;
import tessera.cluster.secrets.Access;
import tessera.server.http.Application;
import tessera.server.http.Arguments;
import tessera.server.http.Endpoint;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.server.read.ExportHandler;
import tessera.server.read.ReadProxy;
import tessera.server.read.SearchHandler;
import tessera.server.read.Warmup;
import tessera.server.vector.CodebookKeeper;

/** The table of the API's paths and methods, and of the role that each needs. */
final class Routes implements Application {
  static final String PREFLIGHT = "preflight";

  private static final int MAX_JSON_BYTES = 1 << 20;
  private static final Response MAY_SEND_A_KEY =
      Response.of("text/plain", new byte[0], 0)
          .withHeader(
              "access-control-allow-headers",
              "authorization, content-type, tessera-cluster, tessera-retry, traceparent, tracestate")
          .withHeader("access-control-max-age", "7200");

  private final Map<String, Map<String, Endpoint>> byPathAndMethod = new HashMap<>();
  private final Metrics metrics;
  private final AdminHandler admin;
  private final AccessPolicy accessPolicy;
  private final HttpServerHealth front;

  Routes(
      Service service,
      SearchHandler searches,
      ExportHandler exports,
      ReadProxy proxy,
      Warmup warmup,
      CodebookKeeper codebooks,
      Metrics metrics,
      AccessPolicy accessPolicy) {
    this.metrics = metrics;
    this.accessPolicy = new ClusterIdGuard(service::clusterId, accessPolicy);
    this.front = new HttpServerHealth(service, warmup, searches);
    service.watch(front);
    var gets = searches.newGets();
    Consumer<Exchange> get =
        proxy.orGet(
            ListingIds.PATH,
            exchange -> Map.of("id", ListingIds.toRead(exchange, Arguments.ofQuery(exchange))),
            exchange -> gets.get(exchange, ListingIds::toRead));
    var writes = new WriteHandler(service);
    // The prefix stands for every path that goes on from it with an id.
    for (String path : List.of(ListingIds.PREFIX, ListingIds.PATH)) {
      add(SEARCH, "GET", path, "get", queued(get));
      for (String method : List.of("PUT", "PATCH", "DELETE")) {
        String verb = method.toLowerCase(Locale.ROOT);
        add(WRITE, method, path, verb, MAX_LISTING_BYTES, single -> writes.single(single, verb));
      }
    }
    add(
        SEARCH,
        "GET",
        "/v1/search",
        "search",
        queued(proxy.orPost("/v1/search", searches::search)));
    add(
        SEARCH,
        "POST",
        "/v1/search",
        "search",
        queued(proxy.orPost("/v1/search", searches::search)));
    add(
        SEARCH,
        "POST",
        "/v1/searches",
        "searches",
        queued(proxy.orPost("/v1/searches", searches::searches)));
    for (String method : List.of("GET", "POST")) {
      add(
          SEARCH,
          method,
          "/v1/suggest",
          "suggest",
          queued(proxy.orPostToHeir("/v1/suggest", searches::suggest)));
    }
    for (String path : List.of("/v1/search", "/v1/searches", "/v1/suggest")) {
      add(PUBLIC, "OPTIONS", path, PREFLIGHT, exchange -> exchange.respond(MAY_SEND_A_KEY));
    }
    add(SEARCH, "POST", "/v1/gets", "gets", queued(proxy.orPost("/v1/gets", searches::gets)));
    add(EXPORT, "POST", "/v1/export", "export", proxy.orPost("/v1/export", exports::export));
    add(WRITE, "POST", "/v1/writes", "writes", MAX_BATCH_BYTES, writes::batch);
    add(WRITE, "POST", "/v1/writes/settle", "settle", writes::settle);
    add(WRITE, "POST", "/v1/offsets", "offsets", new OffsetsHandler(service)::raise);

    var backup = new BackupHandler(service);
    add(EXPORT, "POST", "/v1/backup", "backup", backup::start);
    add(EXPORT, "POST", "/v1/backup/read", "backup", backup::read);
    add(EXPORT, "POST", "/v1/backup/end", "backup", backup::end);

    Dashboard.filesByPath()
        .forEach((path, file) -> add(PUBLIC, "GET", path, "dashboard", page -> page.respond(file)));
    Response openApi = Resources.read("openapi.yaml", "application/yaml");
    add(PUBLIC, "GET", "/openapi.yaml", "openapi", exchange -> exchange.respond(openApi));

    admin = new AdminHandler(service, proxy, metrics);
    add(PUBLIC, "GET", "/health/live", "live", admin::live);
    add(PUBLIC, "GET", "/health/ready", "ready", admin::ready);
    // This is what HAProxy's health check asks, unless it is told otherwise.
    add(PUBLIC, "OPTIONS", "/", "ready", admin::ready);
    add(SEARCH, "GET", "/v1/status", "status", admin::status);
    add(SEARCH, "GET", "/v1/cluster", "cluster", admin::cluster);
    add(SEARCH, "GET", "/v1/storage", "storage", admin::storage);
    add(SEARCH, "GET", "/metrics", "metrics", admin::metrics);
    add(ADMIN, "POST", "/v1/cluster/handover", "handover", admin::handOver);
    add(ADMIN, "POST", "/v1/cluster/recover", "recover", admin::recover);
    add(ADMIN, "POST", "/v1/cluster/remove", "remove", admin::remove);
    var following = new FollowerHandler(service);
    add(ADMIN, "POST", "/v1/cluster/source", "source", following::asSource);
    add(ADMIN, "POST", "/v1/cluster/promote", "promote", following::promote);

    var configs = searches.newConfigs();
    var changes = new ConfigChangeHandler(service, configs);
    add(
        SEARCH,
        "GET",
        "/v1/config",
        "config",
        proxy.orGet("/v1/config", _ -> Map.of(), configs::get));
    add(
        SEARCH,
        "GET",
        "/v1/config/synonyms",
        "synonyms",
        proxy.orGetFromHeir("/v1/config/synonyms", configs::synonyms));
    add(ADMIN, "PUT", "/v1/config/synonyms", "set_synonyms", changes::setSynonyms);
    add(
        ADMIN,
        "GET",
        "/v1/config/ranking",
        "ranking",
        proxy.orGetFromHeir("/v1/config/ranking", configs::ranking));
    add(ADMIN, "PATCH", "/v1/config/ranking", "set_ranking", changes::setRanking);
    add(ADMIN, "PUT", "/v1/config/models", "set_model", MAX_BATCH_BYTES, changes::setModel);
    add(ADMIN, "PATCH", "/v1/config/limits", "set_limits", changes::setLimits);
    add(ADMIN, "PATCH", "/v1/config/schema", "add_fields", changes::addFields);
    add(ADMIN, "DELETE", "/v1/config/adding", "cancel_fields", changes::cancelFields);
    add(ADMIN, "POST", "/v1/config/reindex", "reindex", changes::reindex);
    add(
        ADMIN,
        "POST",
        "/v1/config/codebooks",
        "train",
        exchange -> changes.train(exchange, codebooks));
    add(ADMIN, "DELETE", "/v1/config/reindex", "cancel_reindex", changes::cancelFields);
  }

  /** See {@link AdminHandler#drain}. */
  void drain() {
    admin.drain();
  }

  /** Each method and path, such as {@code GET /v1/status}. */
  List<String> all() {
    return byPathAndMethod.entrySet().stream()
        .flatMap(path -> path.getValue().keySet().stream().map(verb -> verb + " " + path.getKey()))
        .toList();
  }

  @Override
  public Endpoint endpointFor(String method, String path) {
    Map<String, Endpoint> byMethod =
        byPathAndMethod.get(path.startsWith(ListingIds.PREFIX) ? ListingIds.PREFIX : path);
    if (byMethod == null) {
      return unknown(Problem.of(NOT_FOUND, "no such path: " + path).toResponse());
    }
    Endpoint endpoint = byMethod.get(method.equals("HEAD") ? "GET" : method);
    if (endpoint == null) {
      String allowed = String.join(", ", byMethod.keySet());
      var problem = new Problem(405, INVALID_REQUEST.wireName(), path + " takes " + allowed, false);
      return unknown(problem.toResponse().withHeader("Allow", allowed));
    }
    return endpoint;
  }

  @Override
  public void answered(String route, String code, long elapsedNanos) {
    metrics.record(route, code, elapsedNanos);
    front.record(route, code);
  }

  private void add(
      Access needed, String method, String path, String route, Consumer<Exchange> handler) {
    add(needed, method, path, route, MAX_JSON_BYTES, handler);
  }

  private void add(
      Access needed,
      String method,
      String path,
      String route,
      int maxBodyBytes,
      Consumer<Exchange> handler) {
    byPathAndMethod
        .computeIfAbsent(path, _ -> new TreeMap<>())
        .put(
            method,
            new Endpoint(
                route,
                ProxyGuard.guard(method, path, needed, accessPolicy.guard(needed)),
                maxBodyBytes,
                handler));
  }

  /** Only shoppers' reads wait their turn and are shed. Writes and health checks pass them. */
  private static Consumer<Exchange> queued(Consumer<Exchange> handler) {
    return new Exchange.Queued(handler);
  }

  /** Takes any body that a right path would, so that a mistyped path is not called too large. */
  private Endpoint unknown(Response response) {
    return new Endpoint(
        "unknown",
        accessPolicy.guard(SEARCH),
        MAX_BATCH_BYTES,
        exchange -> exchange.respond(response));
  }
}
