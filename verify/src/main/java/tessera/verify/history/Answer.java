package tessera.verify.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import tessera.client.Reply;
import tessera.verify.oracle.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What is kept of an answer.
 *
 * @param status the HTTP status, or 0 if no whole answer came
 * @param code the problem's code; empty for a success
 * @param seq the {@code seq} of a write or the {@code snapshot} of a read, or -1
 * @param body null if its content is not to be checked
 */
public record Answer(
    int status,
    String code,
    boolean retryable,
    long seq,
    @Nullable String token,
    @Nullable String next,
    byte @Nullable [] body) {
  /** A timeout or a broken connection. */
  public static final Answer NONE = new Answer(0, "no_answer", true, -1, null, null, null);

  public static Answer of(Reply reply) {
    return of(reply.status(), reply.body());
  }

  public static Answer of(int status, byte[] body) {
    JsonNode json;
    try {
      json = Json.parse(body);
    } catch (JacksonException e) {
      return new Answer(status, "not_json", false, -1, null, null, body);
    }
    return new Answer(
        status,
        json.path("code").asString("").intern(),
        json.path("retryable").asBoolean(false),
        json.path(json.has("seq") ? "seq" : "snapshot").asLong(-1),
        json.path("token").stringValue(null),
        json.path("next").stringValue(null),
        body);
  }

  /** For a search outside the sample: its snapshot is still checked, but not its hits. */
  public Answer withoutContent() {
    return isOk() ? new Answer(status, code, retryable, seq, token, next, null) : this;
  }

  public boolean isOk() {
    return status == 200 && code.isEmpty();
  }

  /** Whether the request was carried out. A get that finds nothing was. */
  public boolean isServed() {
    return isOk() || code.equals("not_found");
  }

  /** Whether a write with this answer may have been applied, or may yet be, without saying so. */
  public boolean leavesOutcomeUnknown() {
    return status == 0 || code.equals("outcome_unknown");
  }

  /** Whether it is a refusal that claims to be the answer to every try under its key. */
  public boolean isRemembered() {
    return status / 100 == 4
        && !code.equals("not_json")
        && json().path("remembered").asBoolean(false);
  }

  /** The body, parsed afresh; an empty object if it was not kept. */
  public JsonNode json() {
    return body == null ? Json.object() : Json.parse(body);
  }

  @Override
  public String toString() {
    return status + " " + (body == null ? code : new String(body, UTF_8));
  }
}
