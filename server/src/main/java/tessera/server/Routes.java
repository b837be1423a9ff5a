package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.NOT_FOUND;
import static tessera.index.listing.Operations.MAX_BATCH_BYTES;
import static tessera.index.listing.Operations.MAX_LISTING_BYTES;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.cluster.Service;
import tessera.server.http.Application;
import tessera.server.http.Endpoint;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.server.read.Exports;
import tessera.server.read.Gets;
import tessera.server.read.Searches;

/** The table of the API's paths and methods. */
final class Routes implements Application {
  /** Stands for every path that goes on from it with an id. */
  private static final String LISTINGS = "/v1/listings/";

  private static final int MAX_JSON_BYTES = 1 << 20;

  private final Map<String, Map<String, Endpoint>> byPathAndMethod = new HashMap<>();
  private final Metrics metrics;

  Routes(Service service, Searches searches, Exports exports, Metrics metrics) {
    this.metrics = metrics;
    var gets = new Gets(service);
    query("GET", LISTINGS, "get", exchange -> gets.get(exchange, idOf(exchange)));
    query("GET", "/v1/search", "search", searches::search);
    query("POST", "/v1/search", "search", searches::search);
    query("POST", "/v1/export", "export", exports::export);

    var writes = new Writes(service);
    change("POST", "/v1/writes", new Endpoint("writes", MAX_BATCH_BYTES, writes::batch));
    for (String method : Set.of("PUT", "PATCH", "DELETE")) {
      String verb = method.toLowerCase(Locale.ROOT);
      Consumer<Exchange> single = exchange -> writes.single(exchange, verb, idOf(exchange));
      change(method, LISTINGS, new Endpoint(verb, MAX_LISTING_BYTES, single));
    }

    var admin = new Administration(service, metrics);
    query("GET", "/v1/status", "status", admin::status);
    query("GET", "/v1/cluster", "cluster", admin::cluster);
    query("GET", "/health/live", "live", admin::live);
    query("GET", "/health/ready", "ready", admin::ready);
    query("GET", "/metrics", "metrics", admin::metrics);
    change(
        "POST", "/v1/cluster/handover", new Endpoint("handover", MAX_JSON_BYTES, admin::handOver));
    change("POST", "/v1/cluster/recover", new Endpoint("recover", MAX_JSON_BYTES, admin::recover));
  }

  @Override
  public Endpoint endpointFor(String method, String path) {
    Map<String, Endpoint> byMethod =
        byPathAndMethod.get(path.startsWith(LISTINGS) ? LISTINGS : path);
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
  }

  private void query(String method, String path, String route, Consumer<Exchange> handler) {
    add(method, path, new Endpoint(route, MAX_JSON_BYTES, handler));
  }

  private void change(String method, String path, Endpoint open) {
    add(
        method,
        path,
        new Endpoint(open.route(), open.maxBodyBytes(), Origins.guard(open.handler())));
  }

  private void add(String method, String path, Endpoint endpoint) {
    byPathAndMethod.computeIfAbsent(path, _ -> new TreeMap<>()).put(method, endpoint);
  }

  /** Takes any body that a right path would, so that a mistyped path is not called too large. */
  private static Endpoint unknown(Response response) {
    return new Endpoint("unknown", MAX_BATCH_BYTES, exchange -> exchange.respond(response));
  }

  private static String idOf(Exchange exchange) {
    String id = exchange.target().pathAfter(LISTINGS);
    if (id.isEmpty()) {
      throw INVALID_REQUEST.because("id: the path must go on from " + LISTINGS + " with an id");
    }
    return id;
  }
}
