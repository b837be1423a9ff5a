package tessera.index.text;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A short cut for the commonest queries: ASCII letters and spaces, to which no rule applies. */
final class PlainQuery {
  /** A query with any of these words takes the long way. */
  private static final Set<String> SPECIAL = new HashSet<>(StopWords.OF_ANY_LANGUAGE);

  static {
    SPECIAL.addAll(Compounds.words());
  }

  private PlainQuery() {}

  /** Null if the query is not plain. */
  static @Nullable List<QueryWord> wordsOf(String query) {
    List<QueryWord> words = new ArrayList<>();
    for (int from = 0, to; from < query.length(); from = to + 1) {
      for (to = from; to < query.length() && query.charAt(to) != ' '; to++) {
        if (!Ascii.isLetter(query.charAt(to) | 0x20) || to - from == WordSplitter.MAX_WORD_CHARS) {
          return null;
        }
      }
      if (from < to) {
        String typed = query.substring(from, to).toLowerCase(Locale.ROOT);
        words.add(new QueryWord(Plurals.fold(typed), typed, true));
        if (SPECIAL.contains(typed) || SPECIAL.contains(words.getLast().word())) {
          return null;
        }
      }
    }
    return words;
  }
}
