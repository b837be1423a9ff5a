package tessera.client;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The cluster said no, and would say so again. A write was not applied. */
public final class RefusedException extends TesseraException {
  private static final Pattern BELOW_FLOOR = Pattern.compile("is below the version floor[^\"]*$");
  private static final long serialVersionUID = 1;

  private final int status;
  private final JsonNode problem;

  RefusedException(String address, Reply reply) {
    this(address, reply.status(), problemIn(reply));
  }

  RefusedException(String address, int status, JsonNode problem) {
    super(describe(address, status, problem), null);
    this.status = status;
    this.problem = problem;
  }

  /** The refusal of a batch that held only this operation. */
  RefusedException(Operation operation, RefusedException ofBatch) {
    super(
        "listing " + operation.id() + ": " + ofBatch.detail().replaceFirst("^line 1: ", ""), null);
    this.status = ofBatch.status;
    this.problem = ofBatch.problem;
  }

  public int status() {
    return status;
  }

  /** Such as {@code invalid_request}. Empty if the answer came from a proxy. */
  public String code() {
    return problem.path("code").asString("");
  }

  public String detail() {
    return problem.path("detail").asString("");
  }

  /** Whether the request itself is at fault, by being invalid or too large, or by an {@code if}. */
  public boolean isAboutContent() {
    return Set.of("invalid_request", "too_large", "precondition_failed").contains(code());
  }

  /** The whole error body. */
  public JsonNode problem() {
    return problem;
  }

  /** Whether a node or a proxy refused the request itself, and would whoever had sent it. */
  boolean isOfTheRequest() {
    return status == HTTP_BAD_REQUEST
        || status == HTTP_PRECON_FAILED
        || status == HTTP_ENTITY_TOO_LARGE;
  }

  /** An internal error may be one node's own, so it is not final. */
  boolean isFinal() {
    return status < 500 && status != 429 && !problem.path("retryable").asBoolean(false);
  }

  /** Whether no node has read the request: it met another program, or a node that wants TLS. */
  boolean isUnread() {
    return code().isEmpty() || detail().endsWith("speaks only https://");
  }

  boolean isForFullDisk() {
    return detail().equals("the primary's disk is full");
  }

  /** Of the statuses from 500, only a node's own 503 says that a write was not applied. */
  boolean leavesOutcomeOpen() {
    return status >= 500 && (status != 503 || code().isEmpty());
  }

  private static JsonNode problemIn(Reply reply) {
    try {
      return reply.json();
    } catch (JacksonException notFromANode) {
      return MissingNode.getInstance();
    }
  }

  private static String describe(String address, int status, JsonNode problem) {
    String cause =
        problem.has("code")
            ? problem.path("code").asString("") + ": " + problem.path("detail").asString("")
            : status == HTTP_ENTITY_TOO_LARGE
                ? "from a proxy, which must take 32 MiB (nginx's client_max_body_size)"
                : "and does not seem to be a Tessera node";
    return address + " answered " + status + " " + cause;
  }

  /** Whether a line was refused since a newer delete of its listing may have been forgotten. */
  public boolean isBelowVersionFloor() {
    return code().equals("precondition_failed") && BELOW_FLOOR.matcher(detail()).find();
  }
}
