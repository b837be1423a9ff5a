package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads a search as {@link Json#read} does, in a fraction of the time. A shop sends the same
 * facets, fields and filter with most of its searches, so this only cuts the body into members, and
 * takes those from {@link RecurringMembers}. Whatever is unusual or wrong is left to Jackson.
 */
public final class SearchJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final int MOST_BYTES = 4096;
  private static final int MOST_DEPTH = 16;
  private static final int MOST_DIGITS = 9;

  /** Nothing changes their values once they have been read. */
  private static final Set<String> SHARED =
      Set.of(
          "scope",
          "filter",
          "exclude",
          "facets",
          "fields",
          "sort",
          "highlight",
          "weights",
          "spread",
          "boosts");

  private final byte[] json;
  private int at;

  /** Whether the last value that was passed is ASCII, with no escape or control character. */
  private boolean isPlain;

  private SearchJson(byte[] json) {
    this.json = json;
  }

  /** The object is the caller's own, but the values of its members may not be changed. */
  public static JsonNode read(byte[] json) {
    ObjectNode members;
    try {
      members = json.length <= MOST_BYTES ? new SearchJson(json).members() : null;
    } catch (Refusal ofOneValue) {
      members = null;
    }
    return members != null ? members : Json.read(json);
  }

  private @Nullable ObjectNode members() {
    if (!take('{')) {
      return null;
    }
    ObjectNode members = NODES.objectNode();
    do {
      int start = skipSpace();
      if (!passValue() || json[start] != '"' || !isPlain) {
        return null;
      }
      String name = textOf(start);
      JsonNode value = take(':') ? value(name) : null;
      if (value == null || members.replace(name, value) != null) {
        return null;
      }
    } while (take(','));
    return take('}') && skipSpace() == json.length ? members : null;
  }

  private @Nullable JsonNode value(String name) {
    int start = skipSpace();
    if (!passValue()) {
      return null;
    }
    byte first = json[start];
    if (isPlain && first == '"') {
      return NODES.stringNode(textOf(start));
    }
    if (isPlain && (first == '{' || first == '[') && SHARED.contains(name)) {
      return RecurringMembers.read(json, start, at);
    }
    JsonNode literal = literalFrom(start);
    return literal != null ? literal : Json.read(Arrays.copyOfRange(json, start, at));
  }

  private @Nullable JsonNode literalFrom(int start) {
    if (spells("true", start) || spells("false", start)) {
      return NODES.booleanNode(json[start] == 't');
    }
    if (at - start > MOST_DIGITS || (json[start] == '0' && at - start > 1)) {
      return null;
    }
    int number = 0;
    for (int i = start; i < at; i++) {
      if (json[i] < '0' || json[i] > '9') {
        return null;
      }
      number = 10 * number + json[i] - '0';
    }
    return NODES.numberNode(number);
  }

  private boolean spells(String word, int start) {
    boolean isSame = at - start == word.length();
    for (int i = 0; isSame && i < word.length(); i++) {
      isSame = json[start + i] == word.charAt(i);
    }
    return isSame;
  }

  /** Passes one value if it is valid, and else anything. False if there is nothing to pass. */
  private boolean passValue() {
    int start = at;
    int depth = 0;
    isPlain = true;
    for (; at < json.length && depth <= MOST_DEPTH; at++) {
      byte c = json[at];
      if (c == '"') {
        passText();
      } else if (c == '{' || c == '[') {
        depth++;
      } else if (depth == 0 && (c == ',' || c == '}' || c == ']' || isSpace(c))) {
        return at > start;
      } else if (c == '}' || c == ']') {
        depth--;
      }
      if (depth == 0 && at < json.length && (c == '"' || c == '}' || c == ']')) {
        at++;
        return true;
      }
    }
    return false;
  }

  /** Goes from a string's opening quote to its closing one, or past the end. */
  private void passText() {
    for (at++; at < json.length && json[at] != '"'; at++) {
      isPlain &= json[at] >= ' ' && json[at] != '\\';
      at += json[at] == '\\' ? 1 : 0;
    }
  }

  private String textOf(int openingQuote) {
    return new String(json, openingQuote + 1, at - openingQuote - 2, ISO_8859_1);
  }

  private boolean take(char sign) {
    boolean isThere = skipSpace() < json.length && json[at] == sign;
    at += isThere ? 1 : 0;
    return isThere;
  }

  private int skipSpace() {
    while (at < json.length && isSpace(json[at])) {
      at++;
    }
    return at;
  }

  private static boolean isSpace(byte c) {
    return c == ' ' || c == '\n' || c == '\r' || c == '\t';
  }
}
