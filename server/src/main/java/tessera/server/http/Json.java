package tessera.server.http;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** JSON as the API speaks it: decimals are exact, and a repeated member is an error. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private Json() {}

  public static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  /** Parses, or throws {@code invalid_request} about {@code what}. Blank text is a missing node. */
  static JsonNode parse(String what, byte[] text) {
    try {
      return MAPPER.readTree(text);
    } catch (JacksonException e) {
      String where =
          e.getLocation() == null ? "" : " (" + e.getLocation().offsetDescription() + ")";
      throw INVALID_REQUEST.because(what + " is not JSON: " + e.getOriginalMessage() + where);
    } catch (NumberFormatException e) {
      throw INVALID_REQUEST.because(what + " holds a number that is out of range");
    }
  }

  public static byte[] bytes(JsonNode value) {
    return MAPPER.writeValueAsBytes(value);
  }
}
