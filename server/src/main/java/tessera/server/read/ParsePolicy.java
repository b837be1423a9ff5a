package tessera.server.read;

import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.cluster.secrets.ApiKey;
import tessera.index.segment.IndexView;
import tessera.server.http.Exchange;
import tools.jackson.databind.JsonNode;

/** Tells which requests an event loop may parse. */
final class ParsePolicy {
  /** The members, at any depth, whose text is analysed. */
  private static final Set<String> ANALYSED = Set.of("q", "words", "phrase");

  private static final int QUICK_ANALYSED_CHARS = 1_000;
  private static final int QUICK_CHARS = 100_000;
  private static final int QUICK_JSON_VALUES = 2_000;

  /** Each further search of a request raises the limits by one part in so many. */
  private static final int FURTHER_SEARCH_PART = 20;

  private int analysedChars;
  private int chars;
  private int values;

  private ParsePolicy() {}

  /** Whether a request, with all that its key adds, is too short to reach any of the limits. */
  static boolean isShort(Exchange exchange) {
    ApiKey key = exchange.key();
    return (key == null || !key.limits().onlySearches())
        && exchange.body().length + exchange.target().query().length() <= QUICK_ANALYSED_CHARS;
  }

  /**
   * Whether it may take long to parse the searches of one request, or to find the synonyms of their
   * words.
   *
   * @param areShort see {@link #isShort}
   */
  static boolean mayBeSlow(List<JsonNode> searches, boolean areShort, IndexView view) {
    var size = new ParsePolicy();
    boolean hasQuery = false;
    for (JsonNode members : searches) {
      if (!areShort) {
        size.add("", members);
      }
      hasQuery |= !members.path("q").stringValue("").isBlank();
    }
    double scale = 1 + (searches.size() - 1.0) / FURTHER_SEARCH_PART;
    return size.analysedChars > scale * QUICK_ANALYSED_CHARS
        || size.chars > scale * QUICK_CHARS
        || size.values > scale * QUICK_JSON_VALUES
        || (hasQuery && !view.synonyms().areReady());
  }

  private void add(String name, JsonNode json) {
    values++;
    chars += name.length();
    if (json.isString()) {
      int length = json.stringValue().length();
      chars += length;
      analysedChars += ANALYSED.contains(name) ? length : 0;
    } else if (json.isArray()) {
      for (int i = 0; i < json.size(); i++) {
        add("", json.get(i));
      }
    } else if (json.isObject()) {
      for (Map.Entry<String, JsonNode> member : json.properties()) {
        add(member.getKey(), member.getValue());
      }
    }
  }
}
