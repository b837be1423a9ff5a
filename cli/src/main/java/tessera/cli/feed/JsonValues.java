package tessera.cli.feed;

import java.util.function.Consumer;
import tessera.index.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.util.RawValue;

/** JSON trees whose numbers are raw values, which keep their digits. */
final class JsonValues {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /**
   * A held value lies a level deeper in its row than in its patch, and a file may be an array of
   * rows. The line that a row comes to is checked against the cluster's own limit.
   */
  static final JsonFactory FACTORY =
      Json.FACTORY
          .rebuild()
          .streamReadConstraints(
              Json.FACTORY
                  .streamReadConstraints()
                  .rebuild()
                  .maxNestingDepth(Json.MAX_DEPTH + 2)
                  .build())
          .build();

  private JsonValues() {}

  static JsonParser parser(String json) {
    return FACTORY.createParser(ObjectReadContext.empty(), json);
  }

  /** Throws a {@link JacksonException}, or gives a missing node, unless it is one JSON value. */
  static JsonNode read(String json) {
    try (JsonParser parser = parser(json)) {
      parser.nextToken();
      JsonNode value = read(parser);
      return parser.nextToken() == null ? value : NODES.missingNode();
    }
  }

  /** Reads the value that starts at the parser's token. */
  static JsonNode read(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          object.set(name, read(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(read(parser));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.stringNode(parser.getString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> number(parser.getString());
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      case null, default -> NODES.nullNode();
    };
  }

  /** Gives the text of each string and number in a value, at any depth. */
  static void forEachText(JsonNode value, Consumer<String> action) {
    if (value.isContainer()) {
      value.forEach(inner -> forEachText(inner, action));
    } else if (value.isString() || value.isPojo()) {
      action.accept(text(value));
    }
  }

  static JsonNode number(String literal) {
    return NODES.rawValueNode(new RawValue(literal));
  }

  /** A string's characters, or any other value's JSON. */
  static String text(JsonNode value) {
    if (value instanceof POJONode number && number.getPojo() instanceof RawValue raw) {
      return raw.rawValue().toString();
    }
    return value.isString() ? value.asString() : value.toString();
  }
}
