package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The plain spellings of numbers and sizes by which version 2 indexes a listing as well. Queries
 * are read by {@link Quantities}, which gives each of these too.
 */
final class Numbers {
  /**
   * @param mayApply spares most texts the pattern
   */
  private record Rule(
      Predicate<String> mayApply, Pattern pattern, Function<MatchResult, String> plain) {}

  private static final String WHOLE = "(?<![\\d.])";
  private static final String ENDS = "(?!\\.?\\d)";
  private static final String LENGTH = "(?: ?(?:mm|cm|m|inch|in|ft|\"|'))?";
  private static final String NUMBER = "\\d{1,6}(?:\\.\\d{1,3})?";

  private static final Pattern BARE_POINT = Pattern.compile("(?<![^\\s(\\[:=/])\\.(?=\\d)");
  private static final Pattern ANY_BARE_POINT =
      Pattern.compile("(?:(?<![^\\s(\\[:=/,;*+~<>#±-])|(?<=\\dx))\\.(?=\\d)");
  private static final Pattern TIMES = Pattern.compile(LENGTH + " ?[x*] ?");

  private static final List<Rule> RULES =
      List.of(
          // 2.50 is 2.5, and 3.0 is 3.
          new Rule(
              text -> followsDigit(text, '.'),
              Pattern.compile(WHOLE + "(\\d++)(?:\\.00?|(\\.\\d{0,2}[1-9])00?)" + ENDS),
              number -> number.group(1) + (number.group(2) == null ? "" : number.group(2))),
          // 10.000 may be 10000.
          new Rule(
              text -> followsDigit(text, '.'),
              Pattern.compile(WHOLE + "[1-9]\\d{0,2}(?:\\.\\d{3}){1,3}" + ENDS),
              number -> number.group().replace(".", "")),
          // So may 10 000. Only round numbers are joined, since "iPhone 13 128" is none.
          new Rule(
              text -> text.contains("00") && precedesDigit(text, ' '),
              Pattern.compile("(?<![\\w.])[1-9]\\d{0,2}(?: \\d00){1,3}" + ENDS),
              number -> number.group().replace(" ", "")),
          // 007812 is 7812.
          new Rule(
              Numbers::startsNumberWithZero,
              Pattern.compile("0(?<![\\w.]0)0*+([1-9]\\d{2,}+)"),
              number -> number.group(1)),
          // 30*40cm and 30cm x 40cm are 30x40cm.
          new Rule(
              text -> precedesDigit(text, 'x') || precedesDigit(text, '*'),
              Pattern.compile(WHOLE + NUMBER + "(?:" + TIMES + NUMBER + "){1,2}"),
              size -> TIMES.matcher(size.group()).replaceAll("x")),
          // 6' is 6ft.
          new Rule(
              text -> followsDigit(text, '\''),
              Pattern.compile(WHOLE + "(" + NUMBER + ")'(?!['a-z])"),
              feet -> feet.group(1) + "ft"));

  private Numbers() {}

  /** A point that starts a number is no punctuation: .5mm is not 5mm. */
  static String withZeroBeforePoint(String folded) {
    return precedesDigit(folded, '.') ? BARE_POINT.matcher(folded).replaceAll("0.") : folded;
  }

  /** Nor is one after a hyphen, a comma, a sign or the x of a size. */
  static String withZeroBeforeAnyPoint(String folded) {
    boolean hasBarePoint =
        hasWhere(
            folded, '.', at -> Ascii.isDigitAt(folded, at + 1) && !Ascii.isDigitAt(folded, at - 1));
    return hasBarePoint ? ANY_BARE_POINT.matcher(folded).replaceAll("0.") : folded;
  }

  /** The whole text, once for each rule that changes it. */
  static List<TextPassage> respellings(TextPassage folded) {
    List<TextPassage> texts = new ArrayList<>(0);
    for (Rule rule : RULES) {
      if (rule.mayApply.test(folded.text)) {
        TextPassage respelt = folded.replaceAll(rule.pattern, rule.plain);
        if (!respelt.text.equals(folded.text)) {
          texts.add(respelt);
        }
      }
    }
    return texts;
  }

  private static boolean followsDigit(String text, char mark) {
    return hasWhere(text, mark, at -> Ascii.isDigitAt(text, at - 1));
  }

  /** A space may lie between. */
  private static boolean precedesDigit(String text, char mark) {
    return hasWhere(
        text, mark, at -> Ascii.isDigitAt(text, at + (text.startsWith(" ", at + 1) ? 2 : 1)));
  }

  private static boolean startsNumberWithZero(String text) {
    return hasWhere(
        text, '0', at -> !Ascii.isDigitAt(text, at - 1) && Ascii.isDigitAt(text, at + 3));
  }

  private static boolean hasWhere(String text, char wanted, IntPredicate place) {
    for (int at = text.indexOf(wanted); at >= 0; at = text.indexOf(wanted, at + 1)) {
      if (place.test(at)) {
        return true;
      }
    }
    return false;
  }
}
