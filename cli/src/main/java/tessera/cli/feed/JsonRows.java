package tessera.cli.feed;

import java.io.IOException;
import java.io.LineNumberReader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** The objects in a JSON or NDJSON file, or those that lie along a path of members within them. */
final class JsonRows {
  private final TextInput text;
  private final FieldMapping names;
  private final List<String> path;
  private final Consumer<String> onDropped;

  JsonRows(TextInput text, FieldMapping names, List<String> path, Consumer<String> onDropped) {
    this.onDropped = onDropped;
    this.text = text;
    this.names = names;
    this.path = path;
  }

  /** One object on each line, so a broken one spoils only itself. */
  Rows byLine() {
    return sink -> {
      var lines = new LineNumberReader(text);
      for (String line = nextLine(lines); line != null; line = nextLine(lines)) {
        String json = line;
        if (!json.isBlank()) {
          sink.accept(new Row(lines.getLineNumber(), json.length(), () -> parse(json)));
        }
      }
    };
  }

  /** An array of objects, or objects one after another. */
  Rows byValue() {
    return sink -> {
      JsonParser parser = JsonValues.FACTORY.createParser(ObjectReadContext.empty(), text);
      try {
        while (parser.nextToken() != null) {
          if (parser.hasToken(JsonToken.START_ARRAY)) {
            readElements(parser, 0, sink);
          } else {
            readElement(parser, 0, sink);
          }
        }
      } catch (JacksonIOException e) {
        String advice = e.getCause() instanceof TextInput.LongRow ? wrapperAdvice(parser) : "";
        throw new IOException("cannot read line " + lineOf(parser) + advice, e.getCause());
      } catch (JacksonException e) {
        throw new IOException("line " + lineOf(parser) + " is " + Json.refusal(e).detail());
      }
    };
  }

  private @Nullable String nextLine(LineNumberReader lines) throws IOException {
    text.startRow();
    try {
      return lines.readLine();
    } catch (IOException e) {
      String advice =
          e instanceof TextInput.LongRow ? " (for one long value, give --format json)" : "";
      throw new IOException("cannot read line " + (lines.getLineNumber() + 1) + advice, e);
    }
  }

  private void readElements(JsonParser parser, int depth, Rows.Sink sink) throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      readElement(parser, depth, sink);
    }
  }

  private void readElement(JsonParser parser, int depth, Rows.Sink sink) throws IOException {
    text.startRow();
    var start = parser.currentTokenLocation();
    JsonNode value = descend(parser, depth, sink);
    if (value == null) {
      return;
    }
    long sizeChars = parser.currentLocation().getCharOffset() - start.getCharOffset();
    sink.accept(
        value.isMissingNode()
            ? Row.bad(
                start.getLineNr(),
                "has nothing at " + String.join(".", path) + ", which --unwrap names")
            : new Row(start.getLineNr(), sizeChars, () -> members(decoded(value))));
  }

  /**
   * The value at the end of the path, which takes the id of its wrapper if it has none. It is a
   * missing node if there is none, and null if the path met an array, whose rows are passed on.
   */
  private @Nullable JsonNode descend(JsonParser parser, int depth, Rows.Sink sink)
      throws IOException {
    if (depth == path.size() || !parser.hasToken(JsonToken.START_OBJECT)) {
      JsonNode value = JsonValues.read(parser);
      return depth == path.size() ? value : MissingNode.getInstance();
    }
    JsonNode found = MissingNode.getInstance();
    JsonNode id = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
      if (name.equals(path.get(depth)) && isArray) {
        readElements(parser, depth + 1, sink);
        found = null;
      } else if (name.equals(path.get(depth))) {
        found = descend(parser, depth + 1, sink);
      } else if (names.fieldOf(name).equals(FieldMapping.ID)) {
        id = JsonValues.read(parser);
      } else {
        onDropped.accept(name);
        parser.skipChildren();
      }
    }
    if (id != null
        && found instanceof ObjectNode listing
        && listing.propertyNames().stream()
            .map(names::fieldOf)
            .noneMatch(FieldMapping.ID::equals)) {
      listing.set(FieldMapping.ID, id);
    }
    return found;
  }

  /** Names the outermost array that the parser is in, beyond the file's own. */
  private static String wrapperAdvice(JsonParser parser) {
    String advice = "";
    for (TokenStreamContext at = parser.streamReadContext(); at != null; at = at.getParent()) {
      String members = at.pathAsPointer().toString().replaceAll("/\\d+(?=/|$)", "");
      if (at.inArray() && !members.isEmpty()) {
        advice =
            " (if it wraps the listings, give --unwrap %s)"
                .formatted(members.substring(1).replace('/', '.'));
      }
    }
    return advice;
  }

  private static int lineOf(JsonParser parser) {
    return parser.currentLocation().getLineNr();
  }

  private ObjectNode parse(String line) {
    text.requireDecoded(line);
    try (JsonParser parser = JsonValues.parser(line)) {
      parser.nextToken();
      JsonNode value = JsonValues.read(parser);
      if (parser.nextToken() != null) {
        throw new BadRow("holds more than one JSON value");
      }
      return members(value);
    } catch (JacksonException e) {
      boolean opensValue = line.strip().equals("[") || line.strip().equals("{");
      throw new BadRow(
          opensValue
              ? "starts JSON of several lines: give --format json"
              : Json.refusal(e).detail());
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
    return names.byField(value);
  }
}
