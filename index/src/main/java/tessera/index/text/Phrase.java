package tessera.index.text;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * Some words run together, so that "t shirt" meets "tshirt". Two numbers stay apart.
 *
 * @param breaks offsets in the text, each as a char. Those of a rule's phrase say where it may be
 *     typed apart, and those of a query where it was.
 */
record Phrase(String text, String breaks) {
  /** Parts the text of a key from its breaks, and sorts before any character of a word. */
  static final char SEPARATOR = '\0';

  /** With each word in the singular, and as typed if that differs: "sportcar", "sportscar". */
  static List<Phrase> ofRule(List<TypedWord> words) {
    return spellings(words, false, _ -> true, true);
  }

  /** A space beside a digit makes no difference (iphone 13, 4 gb), and so is no break. */
  static List<Phrase> ofQuery(List<TypedWord> words, boolean unfinished) {
    return spellings(words, unfinished, index -> isApart(words, index), false);
  }

  /** What the text of a longer phrase of a query starts with, before its plural is folded. */
  static String innerText(List<TypedWord> words, boolean asTyped) {
    QueryWord first = words.getFirst().word();
    return words.size() > 1
        ? join(words, asTyped, asTyped, _ -> false, false).text
        : asTyped ? first.typed() : first.word();
  }

  String key() {
    return breaks.isEmpty() ? text : text + SEPARATOR + breaks;
  }

  /** Whether the rule's phrase with a key ends a word wherever this one does. */
  boolean fits(String key) {
    int separator = key.indexOf(SEPARATOR);
    int length = separator < 0 ? key.length() : separator;
    for (int i = 0; i < breaks.length(); i++) {
      if (breaks.charAt(i) != length && key.indexOf(breaks.charAt(i), length + 1) < 0) {
        return false;
      }
    }
    return true;
  }

  /** The same, with a word that must end where its text does. */
  Phrase closed() {
    return new Phrase(text, breaks + (char) text.length());
  }

  private static boolean isApart(List<TypedWord> words, int index) {
    String left = words.get(index).word().word();
    return !words.get(index).bound()
        && !Ascii.isDigitAt(left, left.length() - 1)
        && !Ascii.isDigitAt(words.get(index + 1).word().word(), 0);
  }

  private static List<Phrase> spellings(
      List<TypedWord> words, boolean unfinished, IntPredicate breaksAfter, boolean inCompounds) {
    if (words.size() == 1 && !inCompounds) {
      QueryWord word = words.getFirst().word();
      return List.of(new Phrase(unfinished ? word.typed() : word.word(), ""));
    }
    Phrase singular = join(words, false, unfinished, breaksAfter, inCompounds);
    if (words.size() == 1) {
      return List.of(singular);
    }
    Phrase typed = join(words, true, true, breaksAfter, inCompounds);
    typed = unfinished ? typed : new Phrase(Plurals.fold(typed.text), typed.breaks);
    return typed.equals(singular) ? List.of(singular) : List.of(singular, typed);
  }

  private static Phrase join(
      List<TypedWord> words,
      boolean innerAsTyped,
      boolean lastAsTyped,
      IntPredicate breaksAfter,
      boolean inCompounds) {
    StringBuilder text = new StringBuilder();
    StringBuilder breaks = new StringBuilder(0);
    for (int i = 0; i < words.size(); i++) {
      QueryWord word = words.get(i).word();
      boolean isLast = i == words.size() - 1;
      if (Ascii.isDigitAt(text, text.length() - 1) && Ascii.isDigitAt(word.word(), 0)) {
        text.append(' ');
      }
      if (inCompounds && !Compounds.partsOf(word.word()).isEmpty()) {
        breaks.append((char) (text.length() + Compounds.partsOf(word.word()).getFirst().length()));
      }
      text.append((isLast ? lastAsTyped : innerAsTyped) ? word.typed() : word.word());
      if (!isLast && breaksAfter.test(i)) {
        breaks.append((char) text.length());
      }
    }
    return new Phrase(text.toString(), breaks.toString());
  }
}
