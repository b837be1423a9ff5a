package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSet.SpanCondition;
import java.util.regex.Pattern;

/**
 * From version 4 on, reads the raised and circled characters that folding would glue to a word.
 * Most are footnotes or trade marks, but some belong to their word, as in m² and 1ˢᵗ. No rule can
 * tell CO² from UV², so a listing is found by each {@link Reading}. None joins two numbers.
 */
final class RaisedMarks {
  enum Reading {
    /** That of a query. */
    LIKELY,
    WITHOUT_MARKS,
    /** As parts of the words that they touch. */
    JOINED
  }

  /** A noncharacter that raises the next one. */
  private static final char RAISER = '\uFDD0';

  private static final UnicodeSet SIGNS = new UnicodeSet("[™℠®©℗\\U0001F16A-\\U0001F16C]").freeze();
  private static final UnicodeSet RAISED =
      new UnicodeSet("[[[:dt=super:]-[ªº]]①-⑳Ⓐ-⓿❶-➓㉑-㉟㊱-㊿]").addAll(SIGNS).add(RAISER).freeze();
  private static final UnicodeSet ATTACHED = new UnicodeSet("[[:M:][:DI:]]").freeze();
  private static final UnicodeSet LETTERS =
      new UnicodeSet("[[:L:][:M:]]").removeAll(RAISED).freeze();
  private static final Normalizer2 NFKC = Normalizer2.getNFKCInstance();

  /** Nothing is joined across it, as a number is to its neighbour across a space. */
  private static final String BREAK = "|";

  private static final int CONTEXT_CHARS = 24;
  private static final Pattern ENDS_NUMBER = Pattern.compile("\\d\\p{Punct}?\\z");
  private static final Pattern STARTS_NUMBER = Pattern.compile("[.,]?\\d");

  /** Those of ordinals, a plus, and the cents of a price. */
  private static final Pattern ENDING =
      Pattern.compile("st|nd|rd|th|e|er|e?re|eme|[oa]s?|\\+|[.,]\\d+");

  private static final Pattern TWO_NUMBERS = Pattern.compile("\\d+\\|\\d+");
  private static final Pattern FRACTION = Pattern.compile("\\d\\d?/\\d\\d?");
  private static final Pattern ENDS_IN_DECIMALS = Pattern.compile("[.,]\\d\\d?\\p{Punct}?\\z");
  private static final UnicodeSet CURRENCIES = new UnicodeSet("[:Sc:]").freeze();
  private static final Pattern WORD = Pattern.compile("(?:[^\\p{Punct}\\d]){3}");

  private RaisedMarks() {}

  /** A character of a superscript in HTML. ASCII is made wide, so that it ends no stretch. */
  static String raised(int c) {
    return UCharacter.isUWhiteSpace(c)
        ? " "
        : RAISER + Character.toString(c > ' ' && c <= '~' ? c - '!' + '！' : c);
  }

  static boolean areIn(String text) {
    return !Folding.isAscii(text) && RAISED.containsSome(text);
  }

  static String likely(String text) {
    return areIn(text) ? read(TextPassage.of(text), Reading.LIKELY).text : text;
  }

  /** What it makes of a mark depends on nothing beyond the nearest spaces. */
  static TextPassage read(TextPassage passage, Reading reading) {
    String text = passage.text;
    TextPassage.Builder read = passage.rewrite();
    for (int at = 0; at < text.length(); ) {
      int from = RAISED.span(text, at, SpanCondition.NOT_CONTAINED);
      read.copy(at, from);
      at = endOfMark(text, from);
      if (from < at) {
        read.add(meaning(text, from, at, reading), from, at);
      }
    }
    return read.build();
  }

  /** Footnotes may have plain commas between them. */
  private static int endOfMark(String text, int from) {
    int at = from;
    for (boolean isRaised = false; at < text.length(); ) {
      int c = text.codePointAt(at);
      boolean isLink =
          c == ',' && at + 1 < text.length() && RAISED.contains(text.codePointAt(at + 1));
      if (!RAISED.contains(c) && !ATTACHED.contains(c) && !isLink && (!isRaised || c == ' ')) {
        break;
      }
      isRaised = c == RAISER;
      at += Character.charCount(c);
    }
    return at;
  }

  private static String meaning(String text, int from, int to, Reading reading) {
    String before = text.substring(Math.max(0, from - CONTEXT_CHARS), from);
    before = Folding.fold(before.substring(before.lastIndexOf(' ') + 1));
    String after = Folding.fold(text.substring(to, Math.min(text.length(), to + 2)));
    String lowered = lowered(text.substring(from, to));
    String mark = Folding.fold(lowered);
    boolean followsNumber = ENDS_NUMBER.matcher(before).find();
    boolean precedesNumber = STARTS_NUMBER.matcher(after).lookingAt();
    int last = before.isEmpty() ? ' ' : before.codePointBefore(before.length());
    int next = after.isEmpty() ? ' ' : after.codePointAt(0);
    if (mark.matches("\\d\\d?") && after.matches("/\\d.*") && !LETTERS.contains(last)) {
      return (followsNumber ? " " : "") + lowered; // A numerator.
    }
    String without = isSpelt(next) || precedesNumber ? " " : "";
    if (reading == Reading.WITHOUT_MARKS || mark.isBlank()) {
      return without;
    }
    String joined = lowered + (precedesNumber && Ascii.hasDigit(mark) ? BREAK : "");
    if (reading == Reading.JOINED
        && UCharacter.isUWhiteSpace(last)
        && !precedesNumber
        && TWO_NUMBERS.matcher(mark).matches()) {
      return lowered.replace(BREAK, ","); // With no word to annotate, it may be one number.
    }
    if (Ascii.isDigit(last) && ENDING.matcher(mark).matches()) {
      return joined;
    }
    if (followsNumber && Ascii.hasDigit(mark)) {
      if (FRACTION.matcher(mark).matches()) {
        return " " + joined;
      } else if (areCents(mark, before, last, next)) {
        return (Ascii.isDigit(last) ? "." : "") + joined;
      }
      return without;
    }
    if (reading == Reading.JOINED || belongs(mark, before, last, next)) {
      return joined;
    }
    return WORD.matcher(mark).find() ? " " + lowered + " " : without;
  }

  /** As in $19⁹⁹, 19⁹⁹€ and 19,⁹⁹. Without a sign or a comma they may be a footnote. */
  private static boolean areCents(String mark, String before, int last, int next) {
    return mark.matches("\\d\\d")
        && (last == ',' || CURRENCIES.containsSome(before) || CURRENCIES.contains(next))
        && (Ascii.isDigit(last) || last == '.' || last == ',')
        && !ENDS_IN_DECIMALS.matcher(before).find();
  }

  /** It stands alone, or is as in m², S⁺, Nᵒ or MᶜCoy. */
  private static boolean belongs(String mark, String before, int last, int next) {
    if (UCharacter.isUWhiteSpace(last)) {
      return !isSpelt(next);
    }
    String letters = before.substring(LETTERS.spanBack(before, SpanCondition.SIMPLE));
    while (!letters.isEmpty() && WordSplitter.isUnspaced(letters.codePointAt(0))) {
      letters = letters.substring(letters.offsetByCodePoints(0, 1));
    }
    return !letters.isEmpty()
        && switch (mark) {
          case "2", "3" ->
              letters.length() == 1
                  || MeasureUnits.isLength(letters)
                  || letters.matches(".[mм]|co");
          case "+", "o" -> true;
          default -> mark.length() == 1 && Ascii.isLetter(mark.charAt(0)) && Ascii.isLetter(next);
        };
  }

  private static boolean isSpelt(int c) {
    return (LETTERS.contains(c) || UCharacter.isDigit(c)) && !WordSplitter.isUnspaced(c);
  }

  private static String lowered(String mark) {
    StringBuilder lowered = new StringBuilder();
    mark.codePoints()
        .filter(c -> c != RAISER && !SIGNS.contains(c))
        .forEach(
            c -> lowered.append((c == ',' || c == '，') && !lowered.isEmpty() ? BREAK : lowered(c)));
    return lowered.toString();
  }

  /** NFKC leaves a number such as ❶ as it is. */
  private static String lowered(int c) {
    String plain = NFKC.normalize(Character.toString(c));
    return RAISED.contains(plain)
        ? Integer.toString((int) UCharacter.getUnicodeNumericValue(c))
        : plain;
  }
}
