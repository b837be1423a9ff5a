package tessera.index.search.explain;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Query;
import tessera.index.text.Plurals;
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

  /**
   * A query's text with some spellings in place of its words.
   *
   * @param start what an ending is to follow
   */
  record Correction(String whole, String start) {
    static Correction of(Query query, List<WrittenWord> words, List<String> spellings) {
      String typed = query.asTyped();
      StringBuilder text = new StringBuilder();
      int copied = 0;
      int lastStart = 0;
      for (int i = 0; i < words.size(); i++) {
        WrittenWord word = words.get(i);
        lastStart = text.append(typed, copied, word.start()).length();
        String spelling = spellings.get(i);
        text.append(isCorrection(spelling) ? spelling : typed.substring(word.start(), word.end()));
        copied = word.end();
      }
      String start =
          query.parsed().unfinished() == null ? text + " " : text.substring(0, lastStart);
      return new Correction(text + typed.substring(copied), start);
    }
  }

  /** The words that {@link #spellings} are of. */
  public static List<WrittenWord> wordsOf(Query query) {
    List<WrittenWord> words = query.writtenWords();
    return words.size() > MAX_WORDS ? List.of() : words;
  }

  /**
   * Appends {@code ,"suggestions":[...]}, and before it any {@code ,"corrected"}, given those of a
   * page.
   */
  public static void write(List<Hint> hints, Query query, int limit, JsonOutput out) {
    List<String> spellings = new ArrayList<>();
    List<Hint> agreeing = new ArrayList<>(hints);
    List<WrittenWord> words = wordsOf(query);
    int finishedCount = words.size() - (query.parsed().unfinished() == null ? 0 : 1);
    for (int i = 0; i < words.size(); i++) {
      spellings.add(spellingOf(i, hints));
      if (i < finishedCount) {
        keepHolders(agreeing, i, spellings.getLast());
      } else {
        keepCompletions(agreeing, spellings.getLast());
      }
    }

    Correction corrected = Correction.of(query, words, spellings);
    if (!corrected.whole().equals(query.asTyped())) {
      out.raw(",\"corrected\":").string(corrected.whole());
    }
    Map<String, Integer> counts = new LinkedHashMap<>();
    agreeing.stream()
        .filter(hint -> !hint.ending.isEmpty())
        .forEach(hint -> counts.merge(hint.ending, 1, Integer::sum));
    out.raw(",\"suggestions\":")
        .strings(
            counts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .limit(limit)
                .map(each -> corrected.start() + each.getKey())
                .toList());
  }

  /** A hit that lacks a word of a suggestion is no sign that any listing has them all. */
  private static void keepHolders(List<Hint> hints, int word, String spelling) {
    String singular = Plurals.fold(spelling);
    hints.removeIf(hint -> !Plurals.fold(hint.spellings.get(word)).equals(singular));
  }

  /** Those whose endings begin with the unfinished word, as the page spells it. */
  private static void keepCompletions(List<Hint> hints, String spelling) {
    hints.removeIf(
        hint ->
            isCorrection(spelling)
                ? !hint.ending.startsWith(spelling)
                : isCorrection(hint.spellings.getLast()));
  }

  static boolean isCorrection(String spelling) {
    return !spelling.isEmpty() && !spelling.equals(AS_TYPED);
  }

  /** The one of their {@link #spellings} that stands for the page. */
  private static String spellingOf(int word, List<Hint> hints) {
    List<String> found =
        hints.stream()
            .map(hint -> hint.spellings.get(word))
            .filter(spelling -> !spelling.isEmpty())
            .toList();
    return found.contains(AS_TYPED) ? AS_TYPED : found.stream().findFirst().orElse("");
  }
}
