package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Function;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.listing.OperationReader;
import tessera.index.listing.RejectedLine;
import tessera.index.listing.WriteMode;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.write.WriteOutcome;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Passes batches to the service. One whose client leaves after it has been started goes on,
 * unheard.
 */
final class WriteHandler {

  /** It delays every batch, so it covers only a proxy or a link close by. */
  private static final Duration SETTLING = Duration.ofMillis(2);

  /** As promised. Keys are kept a minute longer, which covers the request's own time. */
  private static final Duration KEY_LIFE = Duration.ofMinutes(10);

  private final Service service;
  private final SettleLimiter settles = new SettleLimiter();

  WriteHandler(Service service) {
    this.service = service;
  }

  void batch(Exchange exchange) {
    Arguments arguments = Arguments.ofQuery(exchange);
    boolean skipsInvalid =
        switch (arguments.takeText("invalid")) {
          case null -> false;
          case "refuse" -> false;
          case "skip" -> true;
          default -> throw INVALID_REQUEST.because("invalid: must be refuse or skip");
        };
    WriteMode mode = WriteMode.of(skipsInvalid, arguments.takeFlag("dry_run"));
    arguments.refuseRest();
    submit(exchange, exchange.body(), mode);
  }

  /** A batch of one {@code put}, {@code patch} or {@code delete}. */
  void single(Exchange exchange, String verb) {
    Arguments arguments = Arguments.ofQuery(exchange);
    String id = ListingIds.toWrite(exchange, arguments);
    OptionalLong version = arguments.takeNumber("version", Long.MAX_VALUE);
    arguments.refuseRest();
    if (version.isEmpty() && !verb.equals("patch")) {
      IdempotencyKeyHeader.require(exchange, ", or add version=N to the query");
    }
    submit(
        exchange, OperationReader.batchOfOne(verb, id, version, exchange.body()), WriteMode.REFUSE);
  }

  void settle(Exchange exchange) {
    String key = IdempotencyKeyHeader.of(exchange);
    if (key == null) {
      throw INVALID_REQUEST.because("Idempotency-Key: give the key to settle in this header");
    }
    Arguments arguments = Arguments.of(exchange);
    long ageMillis = arguments.takeNumber("age_ms", Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    arguments.refuseRest();
    long askedNanos = System.nanoTime();
    exchange.respondWhen(
        settles.inTurn(
            () ->
                service
                    .settle(key)
                    .thenApplyAsync(
                        outcome -> settlement(outcome, ageMillis, askedNanos), exchange::onLoop)),
        Function.identity());
  }

  /** A forgotten key looks just like one that was never used. Only its age tells them apart. */
  private static Response settlement(WriteOutcome outcome, long ageMillis, long askedNanos) {
    if (outcome instanceof WriteOutcome.Refused refused
        && Boolean.TRUE.equals(refused.remembered())) {
      long keptMillis = KEY_LIFE.toMillis();
      var members = Json.MAPPER.createObjectNode().put("remembered", true);
      Long sinceLoss = refused.keysKeptMillis();
      if (sinceLoss != null && sinceLoss < keptMillis) {
        members.put("keys_kept_ms", sinceLoss);
        // The request may have waited here since before the loss.
        keptMillis = sinceLoss - Duration.ofNanos(System.nanoTime() - askedNanos).toMillis();
      }
      return Problem.of(refused.code(), refused.detail())
          .toResponse(members.put("never_applied", ageMillis <= keptMillis));
    }
    return answer(outcome, /* isDryRun= */ false);
  }

  private void submit(Exchange exchange, byte[] ndjson, WriteMode mode) {
    String key = IdempotencyKeyHeader.of(exchange);
    exchange.change(
        SETTLING,
        caller ->
            exchange.respondWhen(
                service.write(ndjson, key, mode, caller),
                outcome -> answer(outcome, mode.isDryRun())));
  }

  private static Response answer(WriteOutcome outcome, boolean isDryRun) {
    return switch (outcome) {
      case WriteOutcome.Saved(
              var token,
              var missing,
              var stale,
              var matched,
              var spared,
              var rejected) -> {
        ObjectNode json =
            Json.MAPPER.createObjectNode().put("seq", token.seq()).put("token", token.encode());
        if (isDryRun) {
          json.put("dry_run", true);
        }
        missing.forEach(json.putArray("missing")::add);
        if (stale != null) {
          stale.forEach(json.putArray("stale")::add);
        }
        if (matched != null) {
          matched.forEach(json.putArray("matched")::add);
        }
        if (spared != null) {
          spared.forEach(json.putArray("spared")::add);
        }
        if (rejected != null) {
          ArrayNode list = json.putArray("rejected");
          for (RejectedLine each : rejected) {
            list.addObject()
                .put("line", each.line())
                .put("code", each.code().wireName())
                .put("detail", each.detail());
          }
        }
        yield Response.json(json);
      }
      case WriteOutcome.Refused refused when isDryRun && refused.code() == OUTCOME_UNKNOWN ->
          Problem.of(UNAVAILABLE, "the primary did not answer this dry run").toResponse();
      case WriteOutcome.Refused refused -> refusal(refused);
      case WriteOutcome.Raised _ -> throw new IllegalStateException("a batch raises no offsets");
    };
  }

  static Response refusal(WriteOutcome.Refused refused) {
    ObjectNode more = Json.MAPPER.createObjectNode();
    if (refused.remembered() != null) {
      more.put("remembered", refused.remembered());
    }
    return Problem.of(refused.code(), refused.detail()).toResponse(more);
  }
}
