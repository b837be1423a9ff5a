package tessera.sim.client;

import java.util.Optional;
import tessera.index.Refusal;
import tessera.store.id.Token;
import tessera.store.write.WriteOutcome;
import tessera.verify.history.Answer;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Puts what a service said into the form in which a client would receive it. */
final class Answers {
  private Answers() {}

  static Answer of(WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Refused refused -> {
        ObjectNode body = problem(refused.code().because(refused.detail()));
        body.put("remembered", Boolean.TRUE.equals(refused.remembered()));
        yield Answer.of(refused.code().httpStatus(), Json.bytes(body));
      }
      case WriteOutcome.Raised _ -> throw new IllegalStateException("a batch raises no offsets");
      case WriteOutcome.Saved saved -> {
        ObjectNode body = Json.object().put("seq", saved.token().seq());
        saved.missing().forEach(body.putArray("missing")::add);
        if (saved.stale() != null) {
          saved.stale().forEach(body.putArray("stale")::add);
        }
        if (saved.matched() != null) {
          saved.matched().forEach(body.putArray("matched")::add);
        }
        if (saved.spared() != null) {
          saved.spared().forEach(body.putArray("spared")::add);
        }
        yield Answer.of(200, Json.bytes(body.put("token", saved.token().encode())));
      }
    };
  }

  static Answer of(Refusal refusal) {
    return Answer.of(refusal.code().httpStatus(), Json.bytes(problem(refusal)));
  }

  static Answer ofSearch(Token snapshot, ObjectNode page) {
    return Answer.of(200, Json.bytes(opening(snapshot).setAll(page)));
  }

  static Answer ofGet(Token snapshot, Optional<JsonNode> listing) {
    ObjectNode body = opening(snapshot);
    return listing.isPresent()
        ? Answer.of(200, Json.bytes(body.set("listing", listing.get())))
        : Answer.of(404, Json.bytes(body.setAll(problem(Refusal.Code.NOT_FOUND.because("")))));
  }

  static ObjectNode opening(Token snapshot) {
    return Json.object().put("snapshot", snapshot.seq()).put("token", snapshot.encode());
  }

  static ObjectNode problem(Refusal refusal) {
    return Json.object()
        .put("status", refusal.code().httpStatus())
        .put("code", refusal.code().wireName())
        .put("detail", refusal.detail())
        .put("retryable", refusal.code().retryable());
  }
}
