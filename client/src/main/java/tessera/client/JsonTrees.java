package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Reads JSON that holds listings. A number that no {@code BigDecimal} can hold stays raw. */
final class JsonTrees {
  private JsonTrees() {}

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
      return read(json, JsonTrees::number);
    }
  }

  /** For values that are to be written again. Every number stays raw, and so keeps its digits. */
  static JsonNode asWritten(String json) {
    return read(json, JsonTrees::raw);
  }

  private static JsonNode read(String json, Function<String, JsonNode> numbers) {
    try (JsonParser parser = Reply.JSON.createParser(json)) {
      parser.nextToken();
      return valueAt(parser, numbers);
    }
  }

  private static JsonNode valueAt(JsonParser parser, Function<String, JsonNode> numbers) {
    if (parser.hasToken(JsonToken.START_OBJECT)) {
      ObjectNode object = Reply.JSON.createObjectNode();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        object.set(name, valueAt(parser, numbers));
      }
      return object;
    }
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      ArrayNode array = Reply.JSON.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(valueAt(parser, numbers));
      }
      return array;
    }
    String text = parser.getString();
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return Reply.JSON.getNodeFactory().stringNode(text);
    }
    return parser.currentToken().isNumeric() ? numbers.apply(text) : Reply.JSON.readTree(text);
  }

  private static JsonNode number(String digits) {
    try {
      return Reply.JSON.readTree(digits);
    } catch (NumberFormatException vast) {
      return raw(digits);
    }
  }

  private static JsonNode raw(String digits) {
    return Reply.JSON.getNodeFactory().rawValueNode(new RawValue(digits));
  }
}
