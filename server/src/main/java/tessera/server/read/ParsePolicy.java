package tessera.server.read;

import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ContainerNode;

/** Tells which requests an event loop may parse. */
final class ParsePolicy {
  private static final int QUICK_TEXT_CHARS = 1_000;
  private static final int QUICK_JSON_VALUES = 2_000;

  private ParsePolicy() {}

  /** Whether it may take long to parse these members, or to find the synonyms of their words. */
  static boolean mayBeSlow(JsonNode members, IndexView view) {
    JsonNode text = members.path("q");
    int chars = text.isString() ? text.stringValue().length() : 0;
    return chars > QUICK_TEXT_CHARS
        || (chars > 0 && !view.synonyms().areReady())
        || valueCount(members) > QUICK_JSON_VALUES;
  }

  private static int valueCount(JsonNode json) {
    int count = 1;
    for (JsonNode part : json) {
      count += part instanceof ContainerNode<?> ? valueCount(part) : 1;
    }
    return count;
  }
}
