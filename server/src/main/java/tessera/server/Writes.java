package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.cluster.Service;
import tessera.index.Json;
import tessera.index.listing.Operations;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.node.ObjectNode;

/**
 * Passes batches to the service. One whose client leaves after it has been started goes on,
 * unheard.
 */
final class Writes {
  private static final int MAX_KEY_BYTES = 256;

  /** It delays every batch, so it covers only a proxy or a link close by. */
  private static final Duration SETTLING = Duration.ofMillis(2);

  private final Service service;

  Writes(Service service) {
    this.service = service;
  }

  void batch(Exchange exchange) {
    Arguments.ofQuery(exchange).refuseRest();
    submit(exchange, exchange.body());
  }

  /** A batch of one {@code put}, {@code patch} or {@code delete}. */
  void single(Exchange exchange, String verb) {
    Arguments arguments = Arguments.ofQuery(exchange);
    String id = ListingIds.take(exchange, arguments);
    OptionalLong version = arguments.takeNumber("version", Long.MAX_VALUE);
    arguments.refuseRest();
    submit(exchange, Operations.batchOfOne(verb, id, version, exchange.body()));
  }

  private void submit(Exchange exchange, byte[] ndjson) {
    String key = idempotencyKey(exchange);
    exchange.change(
        SETTLING,
        caller -> exchange.respondWhen(service.write(ndjson, key, caller), Writes::answer));
  }

  private static @Nullable String idempotencyKey(Exchange exchange) {
    List<String> keys = exchange.headers("Idempotency-Key");
    if (keys.isEmpty()) {
      return null;
    }
    String key = keys.getFirst();
    if (keys.size() > 1 || key.isEmpty()) {
      throw INVALID_REQUEST.because("Idempotency-Key: must be given once, and not be empty");
    }
    if (key.length() > MAX_KEY_BYTES) {
      throw TOO_LARGE.because("Idempotency-Key: may have at most " + MAX_KEY_BYTES + " bytes");
    }
    return key;
  }

  private static Response answer(WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Saved(var token, var missing, var stale, var matched) -> {
        ObjectNode json =
            Json.MAPPER.createObjectNode().put("seq", token.seq()).put("token", token.encode());
        missing.forEach(json.putArray("missing")::add);
        if (stale != null) {
          stale.forEach(json.putArray("stale")::add);
        }
        if (matched != null) {
          matched.forEach(json.putArray("matched")::add);
        }
        yield Response.json(json);
      }
      case WriteOutcome.Refused(var code, var detail, var remembered) -> {
        ObjectNode more = Json.MAPPER.createObjectNode();
        yield Problem.of(code, detail)
            .toResponse(remembered == null ? more : more.put("remembered", remembered));
      }
    };
  }
}
