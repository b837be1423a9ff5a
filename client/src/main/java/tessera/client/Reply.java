package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpResponse;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A node's whole answer to one request: its HTTP status and its body. */
public record Reply(int status, byte[] body) {
  /**
   * Keeps every digit of a number, since listings come back with the values they were given. It
   * keeps no table of names, which sellers' names of one shape would overflow.
   */
  static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  static Reply of(HttpResponse<byte[]> response) {
    return new Reply(response.statusCode(), response.body());
  }

  public boolean isOk() {
    return status == 200;
  }

  public String text() {
    return new String(body, UTF_8);
  }

  /** The body, parsed afresh at each call. */
  public JsonNode json() {
    return JsonTrees.read(body);
  }

  /** The problem's code, such as {@code too_stale}; empty if the request succeeded. */
  public String code() {
    return isOk() ? "" : json().path("code").asString("");
  }

  /** The problem in words; empty if the request succeeded. */
  public String detail() {
    return isOk() ? "" : json().path("detail").asString("");
  }

  public boolean isRetryable() {
    return !isOk() && json().path("retryable").asBoolean(false);
  }

  @Override
  public String toString() {
    return status + " " + text();
  }
}
