package tessera.index.search;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.text.QueryWord;
import tools.jackson.databind.JsonNode;

/**
 * How freely a request lets the words of {@code q} be matched.
 *
 * @param prefix the last word may be the start of a word
 * @param most listings that lack some words may match, if few have them all
 */
record Leniency(boolean prefix, boolean typos, boolean most, boolean synonyms) {
  static Leniency read(Body body) {
    return new Leniency(
        body.read("prefix", Body::flag).orElse(false),
        body.read("typos", Body::flag).orElse(false),
        body.read("match", Leniency::isMost).orElse(false),
        body.read("synonyms", Body::flag).orElse(true));
  }

  /** Whether there may be matches that do not have every word exactly. */
  boolean admitsNear() {
    return typos || most;
  }

  /** The word of a text that may be just the start of one, if there is such a word. */
  @Nullable QueryWord unfinished(String text, List<QueryWord> words) {
    boolean unfinished =
        prefix
            && !words.isEmpty()
            && words.getLast().spelt()
            && !Character.isWhitespace(text.charAt(text.length() - 1));
    return unfinished ? words.getLast() : null;
  }

  /** Adds what a text means beyond its words: starts and typos go by the words as typed. */
  void addTo(Fingerprint fingerprint, String text) {
    fingerprint.add((typos ? 1 : 0) | (most ? 2 : 0) | (synonyms ? 0 : 4));
    if (prefix || typos) {
      List<QueryWord> words = QueryWord.allOf(text);
      fingerprint.add(words.stream().map(word -> new BytesRef(word.typed())).toList());
      QueryWord unfinished = unfinished(text, words);
      fingerprint.add(unfinished == null ? 0 : unfinished.typed().hashCode());
    }
  }

  private static boolean isMost(JsonNode value) {
    String match = value.isString() ? value.stringValue() : "";
    Body.require(match.equals("all") || match.equals("most"), "must be \"all\" or \"most\"");
    return match.equals("most");
  }
}
