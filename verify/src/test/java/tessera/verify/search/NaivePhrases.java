package tessera.verify.search;

import java.text.Normalizer;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The manual's rules for phrases, as far as a few patterns go. It uses none of the product. */
final class NaivePhrases {
  private static final Pattern WORD =
      Pattern.compile(
          "[a-z]{1,2}\\d+|\\d+(?:[./]\\d+)*|[a-z]+(?:\\+\\+)?|[\\p{L}\\p{IsEmoji_Presentation}]\\p{M}*");

  private NaivePhrases() {}

  static boolean has(String text, String phrase) {
    return Collections.indexOfSubList(wordsOf(text), wordsOf(phrase)) >= 0;
  }

  /** Whether it has them in a row, whatever the words are. */
  static boolean hasLettersOf(String text, String phrase) {
    return lettersOf(text).contains(lettersOf(phrase));
  }

  private static String lettersOf(String text) {
    return String.join("", wordsOf(text)).replaceAll("\\p{S}", "");
  }

  private static List<String> wordsOf(String text) {
    String plain =
        Normalizer.normalize(text, Normalizer.Form.NFKD)
            .toLowerCase(Locale.ROOT)
            .replaceAll("[\\u0300-\\u036f]|['’]s\\b", "")
            .replace('⁄', '/')
            .replaceAll("(?<=\\d),(?=\\d)", ".");
    return WORD.matcher(plain)
        .results()
        .map(MatchResult::group)
        .map(word -> word.replaceFirst("(?<=[a-z]{2}x)es$|(?<=[a-z]{2}[^s])s$", ""))
        .toList();
  }
}
