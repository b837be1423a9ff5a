package tessera.cli.feed;

import java.io.IOException;
import java.io.LineNumberReader;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** The objects in a JSON or NDJSON file. Their numbers are raw values, which keep their digits. */
final class JsonRows {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final Text text;
  private final Names names;

  JsonRows(Text text, Names names) {
    this.text = text;
    this.names = names;
  }

  /** One object on each line, so a broken one spoils only itself. */
  Rows byLine() {
    var lines = new LineNumberReader(text);
    return () -> {
      String line;
      do {
        text.startRow();
        line = lines.readLine();
      } while (line != null && line.isBlank());
      String json = line;
      return json == null ? null : new Row(lines.getLineNumber(), json.length(), () -> parse(json));
    };
  }

  /** An array of objects, or objects one after another. */
  Rows byValue() {
    JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), text);
    return () -> {
      try {
        return nextValue(parser);
      } catch (JacksonIOException e) {
        throw e.getCause();
      } catch (JacksonException e) {
        int line = parser.currentLocation().getLineNr();
        throw new IOException("line " + line + " is " + Json.refusal(e).detail());
      }
    };
  }

  private @Nullable Row nextValue(JsonParser parser) {
    text.startRow();
    JsonToken token = parser.nextToken();
    while (token == JsonToken.END_ARRAY
        || (token == JsonToken.START_ARRAY && parser.streamReadContext().getParent().inRoot())) {
      token = parser.nextToken();
    }
    if (token == null) {
      return null;
    }
    var start = parser.currentTokenLocation();
    JsonNode value = value(parser);
    long sizeChars = parser.currentLocation().getCharOffset() - start.getCharOffset();
    return new Row(start.getLineNr(), sizeChars, () -> members(decoded(value)));
  }

  private ObjectNode parse(String line) {
    text.requireDecoded(line);
    try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), line)) {
      parser.nextToken();
      JsonNode value = value(parser);
      if (parser.nextToken() != null) {
        throw new BadRow("holds more than one JSON value");
      }
      return members(value);
    } catch (JacksonException e) {
      throw new BadRow(Json.refusal(e).detail());
    }
  }

  private JsonNode decoded(JsonNode value) {
    if (value.isString()) {
      text.requireDecoded(value.asString());
    }
    value.propertyNames().forEach(text::requireDecoded);
    value.forEach(this::decoded);
    return value;
  }

  private ObjectNode members(JsonNode value) {
    if (!value.isObject()) {
      throw new BadRow("is not a JSON object (for a file that is one array, give --format json)");
    }
    ObjectNode members = NODES.objectNode();
    for (Map.Entry<String, JsonNode> member : value.properties()) {
      String name = member.getKey();
      String field = names.fieldOf(name);
      // Beside "price", a member "Price" is another, which an export may well hold.
      if (!field.equals(name) && value.has(field) && !names.isRenamed(name)) {
        field = name;
      }
      boolean dropped = field.equals(Names.DROPPED) && !name.isEmpty();
      if (!dropped && members.replace(field, member.getValue()) != null) {
        throw new BadRow("has two members for the field " + field);
      }
    }
    return members;
  }

  private static JsonNode value(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          object.set(name, value(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(value(parser));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.stringNode(parser.getString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> number(parser.getString());
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      case null, default -> NODES.nullNode();
    };
  }

  static JsonNode number(String literal) {
    return NODES.rawValueNode(new RawValue(literal));
  }
}
