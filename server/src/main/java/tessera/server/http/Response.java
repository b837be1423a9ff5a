package tessera.server.http;

import java.util.HashMap;
import java.util.Map;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/**
 * A whole answer. Its body is the first {@code length} bytes, which {@link Exchange#respond}
 * copies, so they may be a buffer that the thread reuses.
 *
 * @param code {@code ok} or a problem's code
 */
public record Response(
    int status,
    String code,
    String contentType,
    Map<String, String> headers,
    byte[] bytes,
    int length) {
  static final String OK = "ok";

  public static Response of(String contentType, byte[] bytes, int length) {
    return new Response(200, OK, contentType, Map.of(), bytes, length);
  }

  public static Response json(byte[] bytes, int length) {
    return of("application/json", bytes, length);
  }

  public static Response json(JsonNode value) {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(value);
    return json(bytes, bytes.length);
  }

  public Response withHeader(String name, String value) {
    var more = new HashMap<>(headers);
    more.put(name, value);
    return new Response(status, code, contentType, more, bytes, length);
  }
}
