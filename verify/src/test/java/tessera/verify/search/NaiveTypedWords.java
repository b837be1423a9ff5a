package tessera.verify.search;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The manual's rule for what a write selects, for texts whose words all stand between spaces. It
 * uses none of the product.
 */
final class NaiveTypedWords {
  private NaiveTypedWords() {}

  /** Whether a text has one word. */
  static boolean has(String text, String word, boolean mayBeEnglish) {
    String wanted = bare(word);
    return Stream.of(text.split(" ", -1))
        .map(NaiveTypedWords::bare)
        .flatMap(own -> byScript(own, wanted))
        .anyMatch(own -> own.equals(wanted) || (mayBeEnglish && differInNumber(own, wanted)));
  }

  /** A word of kana and Latin letters is also its two parts. */
  private static Stream<String> byScript(String own, String wanted) {
    return own.equals(wanted)
        ? Stream.of(own)
        : Stream.of(own.split("(?<=[\\p{IsKatakana}ー])(?=[a-z])", -1));
  }

  private static boolean differInNumber(String one, String other) {
    List<String> both = one.length() < other.length() ? List.of(one, other) : List.of(other, one);
    return both.getFirst().matches("(?=.*[aeiouy])[a-z]{3,}")
        && both.getLast().matches("\\Q" + both.getFirst() + "\\Ee?s");
  }

  private static String bare(String word) {
    return word.toLowerCase(Locale.ROOT).replaceAll("^[(]+|[),.]+$", "");
  }
}
