package tessera.index.search.explain;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Query;
import tessera.index.text.WrittenWord;

/**
 * What one hit says of what the shopper meant.
 *
 * @param spellings for each written word of the query: {@link #AS_TYPED}, the hit's word that it is
 *     a typo of, or nothing
 * @param ending what the hit would put in place of the query's unfinished word, or after its
 *     finished one; or nothing
 */
public record Hint(List<String> spellings, String ending) {
  static final String AS_TYPED = "=";

  /** A query of more words was pasted, not typed, and gets no help. */
  private static final int MAX_WORDS = 32;

  /** The words that {@link #spellings} are of. */
  public static List<WrittenWord> wordsOf(Query query) {
    List<WrittenWord> words = WrittenWord.allIn(query.asTyped());
    return words.size() > MAX_WORDS ? List.of() : words;
  }

  /**
   * Appends {@code ,"suggestions":[...]}, and before it any {@code ,"corrected"}, given those of a
   * page.
   */
  public static void write(List<Hint> hints, Query query, int limit, JsonOutput out) {
    String typed = query.asTyped();
    List<WrittenWord> words = wordsOf(query);
    StringBuilder corrected = new StringBuilder();
    int copied = 0;
    int lastStart = 0;
    for (int i = 0; i < words.size(); i++) {
      WrittenWord word = words.get(i);
      lastStart = corrected.append(typed, copied, word.start()).length();
      corrected.append(correctionOf(i, hints).orElse(typed.substring(word.start(), word.end())));
      copied = word.end();
    }
    String start =
        query.parsed().unfinished() == null ? corrected + " " : corrected.substring(0, lastStart);
    if (!typed.contentEquals(corrected.append(typed, copied, typed.length()))) {
      out.raw(",\"corrected\":").string(corrected.toString());
    }
    Map<String, Integer> counts = new LinkedHashMap<>();
    hints.stream()
        .filter(hint -> !hint.ending.isEmpty())
        .forEach(hint -> counts.merge(hint.ending, 1, Integer::sum));
    out.raw(",\"suggestions\":")
        .strings(
            counts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .limit(limit)
                .map(each -> start + each.getKey())
                .toList());
  }

  private static Optional<String> correctionOf(int word, List<Hint> hints) {
    List<String> found =
        hints.stream()
            .map(hint -> hint.spellings.get(word))
            .filter(spelling -> !spelling.isEmpty())
            .toList();
    return found.contains(AS_TYPED) ? Optional.empty() : found.stream().findFirst();
  }
}
