package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Reads JSON that holds listings. A number that no {@code BigDecimal} can hold stays raw. */
final class Trees {
  private Trees() {}

  static JsonNode read(byte[] json) {
    try {
      return Reply.JSON.readTree(json);
    } catch (NumberFormatException vast) {
      return read(new String(json, UTF_8));
    }
  }

  static JsonNode read(String json) {
    try {
      return Reply.JSON.readTree(json);
    } catch (NumberFormatException vast) {
      try (JsonParser parser = Reply.JSON.createParser(json)) {
        parser.nextToken();
        return valueAt(parser);
      }
    }
  }

  private static JsonNode valueAt(JsonParser parser) {
    if (parser.hasToken(JsonToken.START_OBJECT)) {
      ObjectNode object = Reply.JSON.createObjectNode();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        object.set(name, valueAt(parser));
      }
      return object;
    }
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      ArrayNode array = Reply.JSON.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(valueAt(parser));
      }
      return array;
    }
    String text = parser.getString();
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return Reply.JSON.getNodeFactory().stringNode(text);
    }
    try {
      return Reply.JSON.readTree(text);
    } catch (NumberFormatException vast) {
      return Reply.JSON.getNodeFactory().rawValueNode(new RawValue(text));
    }
  }
}
