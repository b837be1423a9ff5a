package tessera.cli.feed;

import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** A vector as files write it: a list, numbers in brackets with commas or spaces, or base64. */
final class ParsedVector {
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+=*");
  private static final Pattern SEPARATORS = Pattern.compile("[\\s,\\[\\]{}\"]+");
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");

  private ParsedVector() {}

  /** The cluster checks its length. */
  static JsonNode parse(JsonNode value) {
    String text = JsonValues.text(value).strip();
    if (value.isString() && BASE64.matcher(text).matches()) {
      return JsonNodeFactory.instance.stringNode(text);
    }
    ArrayNode numbers = JsonNodeFactory.instance.arrayNode();
    SEPARATORS
        .splitAsStream(text)
        .filter(number -> !number.isEmpty())
        .forEach(number -> numbers.add(number(number)));
    return numbers;
  }

  private static JsonNode number(String text) {
    // NumPy prints 1.0 as "1.".
    String json = text.endsWith(".") ? text + "0" : text;
    if (!NUMBER.matcher(json).matches()) {
      throw BadRow.value(text, "is not a number, as each part of a vector must be");
    }
    return JsonValues.number(json);
  }
}
