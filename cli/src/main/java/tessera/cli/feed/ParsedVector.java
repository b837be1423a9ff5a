package tessera.cli.feed;

import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * A vector as files write it: a list, base64, or numbers in brackets with commas or spaces, also as
 * Python prints those of NumPy and PyTorch.
 */
final class ParsedVector {
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+=*");
  private static final Pattern SEPARATORS = Pattern.compile("[\\s,\\[\\]{}()\"]+");

  /** As in {@code np.float32(0.5)} and {@code array([0.5], dtype=float32)}. */
  private static final Pattern PYTHON_TYPES =
      Pattern.compile(
          "(?:\\b(?:np|numpy)\\.(?:float|u?int)\\d++|\\barray|\\btensor)(?=\\()"
              + "|\\b(?:dtype|device)=[\\w.:']++|\\bshape=\\([\\d, ]*+\\)");

  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");

  private static final Pattern BARE_POINT = Pattern.compile("\\.(?=[eE]|$)");

  private ParsedVector() {}

  /** The cluster checks its length. */
  static JsonNode parse(JsonNode value) {
    String text = JsonValues.text(value).strip();
    if (value.isString() && BASE64.matcher(text).matches()) {
      return JsonNodeFactory.instance.stringNode(text);
    }
    ArrayNode numbers = JsonNodeFactory.instance.arrayNode();
    SEPARATORS
        .splitAsStream(PYTHON_TYPES.matcher(text).replaceAll(""))
        .filter(number -> !number.isEmpty())
        .forEach(number -> numbers.add(number(number)));
    return numbers;
  }

  private static JsonNode number(String text) {
    if (text.equals("...")) {
      throw BadRow.value(
          text,
          "stands for numbers that NumPy left out when it printed this vector; save it with tolist()");
    }
    // NumPy prints 1.0 as "1.", and 0.1 as "1.e-01".
    String json = BARE_POINT.matcher(text).replaceFirst(".0");
    if (!NUMBER.matcher(json).matches()) {
      throw BadRow.value(text, "is not a number, as each part of a vector must be");
    }
    return JsonValues.number(json);
  }
}
