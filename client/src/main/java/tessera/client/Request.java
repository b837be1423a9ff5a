package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One of the API's requests, for whichever node. */
record Request(String method, String target, Map<String, String> headers, byte[] body) {
  private static final String CONTENT_TYPE = "Content-Type";
  private static final String NDJSON = "application/x-ndjson";
  private static final String SETTLE = "/v1/writes/settle";
  private static final String KEY = "Idempotency-Key";
  private static final List<String> CHANGED =
      List.of("/v1/writes", "/v1/listings", "/v1/config/", "/v1/cluster/");

  private static final Pattern HALF_PAIR = Pattern.compile("\\p{Cs}");

  static final Request CLUSTER = get("/v1/cluster");
  static final Request STATUS = get("/v1/status");
  static final Request LIVE = get("/health/live");
  static final Request READY = get("/health/ready");

  static Request get(String target) {
    return new Request("GET", target, Map.of(), new byte[0]).safeBehindProxies("bodies");
  }

  static Request json(String method, String target, String json) {
    var request = new Request(method, target, Map.of(CONTENT_TYPE, "application/json"), utf8(json));
    if (method.equals("PUT") || method.equals("DELETE")) {
      // A proxy may repeat these.
      request = request.withNewKey();
    }
    return json.isEmpty() ? request.safeBehindProxies("bodies") : request;
  }

  Request withNewKey() {
    return with(KEY, UUID.randomUUID().toString());
  }

  static Request listing(String id, Map<String, ?> parameters) {
    String query =
        parameters.entrySet().stream()
            .map(entry -> encode(entry.getKey()) + "=" + encode(String.valueOf(entry.getValue())))
            .collect(joining("&"));
    // A proxy may decode a path or tidy its dots, and so name another listing.
    if (!encode(id).equals(id) || id.equals(".") || id.equals("..")) {
      return get("/v1/listings/?id=" + encode(id) + (query.isEmpty() ? "" : "&" + query));
    }
    return get("/v1/listings/" + id + (query.isEmpty() ? "" : "?" + query));
  }

  /** Tells the node that no proxy can do this request the named harms. */
  Request safeBehindProxies(String hazards) {
    return with("Tessera-Proxy-Safe", hazards);
  }

  /** Tells a balancer not to send it where it sends the first tries of its text. */
  Request asRetry() {
    return with("Tessera-Retry", "true");
  }

  Request with(String header, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(header, value);
    return new Request(method, target, more, body);
  }

  /** Whether it changes listings, the configuration or the cluster. */
  boolean isChange() {
    return !method.equals("GET")
        && !target.equals(SETTLE)
        && CHANGED.stream().anyMatch(target::startsWith);
  }

  static Request search(String json) {
    return json("POST", "/v1/search", json);
  }

  static Request searches(String json) {
    return json("POST", "/v1/searches", json);
  }

  static Request suggest(String json) {
    return json("POST", "/v1/suggest", json);
  }

  static Request gets(String json) {
    return json("POST", "/v1/gets", json);
  }

  static Request export(String json) {
    return json("POST", "/v1/export", json);
  }

  static Request versionFloor(long floor) {
    return json("PATCH", "/v1/config/limits", "{\"version_floor\":" + floor + ",\"force\":true}");
  }

  static Request offsets(List<SourceOffset> reached) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    ArrayNode list = body.putArray("offsets");
    for (SourceOffset each : reached) {
      list.addObject()
          .put("log", each.log())
          .put("offset", each.offset())
          .put("leader_epoch", each.leaderEpoch());
    }
    return json("POST", "/v1/offsets", body.toString());
  }

  static Request write(byte[] ndjson, @Nullable String idempotencyKey) {
    Map<String, String> headers =
        idempotencyKey == null
            ? Map.of(CONTENT_TYPE, NDJSON)
            : Map.of(CONTENT_TYPE, NDJSON, KEY, idempotencyKey);
    return new Request("POST", "/v1/writes", headers, ndjson);
  }

  /** This write, going on without its invalid lines. */
  Request skippingInvalid() {
    return new Request(method, target + "?invalid=skip", headers, body);
  }

  /** This write, only judged. */
  Request asDryRun() {
    return new Request(method, target + "?dry_run=true", headers, body);
  }

  static Request settle(String idempotencyKey) {
    return new Request("POST", SETTLE, Map.of(KEY, idempotencyKey), new byte[0]);
  }

  boolean settles() {
    return target.equals(SETTLE);
  }

  /** Half of a surrogate pair has no UTF-8, and would become a "?". So it is escaped. */
  private static byte[] utf8(String json) {
    return HALF_PAIR
        .matcher(json)
        .replaceAll(half -> "\\\\u" + Integer.toHexString(half.group().charAt(0)))
        .getBytes(UTF_8);
  }

  private static String encode(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("half of a surrogate pair cannot be sent: " + text);
    }
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
