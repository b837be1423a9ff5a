package tessera.server.http;

import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.node.ObjectNode;

/** An error, as a client is told of it. */
public record Problem(int status, String code, String detail, boolean retryable) {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  public static Problem of(Refusal.Code code, String detail) {
    return new Problem(code.httpStatus(), code.wireName(), detail, code.retryable());
  }

  /** A refusal is passed on. Anything else is a bug, which is logged. */
  public static Problem of(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return of(failure.getCause());
    }
    if (failure instanceof Refusal refusal) {
      return of(refusal.code(), refusal.detail());
    }
    LOG.error("A request failed", failure);
    return new Problem(500, "internal_error", "the node's log has the cause", false);
  }

  /** For another node. What is no refusal leaves this one unavailable to it. */
  public Refusal toRefusal() {
    return Stream.of(Refusal.Code.values())
        .filter(known -> known.wireName().equals(code))
        .findAny()
        .orElse(Refusal.Code.UNAVAILABLE)
        .because(detail);
  }

  public ObjectNode toJson() {
    return Json.MAPPER
        .createObjectNode()
        .put("status", status)
        .put("code", code)
        .put("detail", detail)
        .put("retryable", retryable);
  }

  public Response toResponse() {
    return toResponse(Json.MAPPER.createObjectNode());
  }

  /** The response, with more members after the usual ones. */
  public Response toResponse(ObjectNode more) {
    byte[] body = Json.MAPPER.writeValueAsBytes(toJson().setAll(more));
    ResponseHead head = ResponseHead.of(status, "application/problem+json");
    return new Response(retryable ? head.with("Retry-After", "1") : head, code, body, body.length);
  }
}
