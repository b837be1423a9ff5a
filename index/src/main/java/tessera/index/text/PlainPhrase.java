package tessera.index.text;

import java.util.List;

/**
 * Finds a sequence of {@link Tokens} in most English texts without making them, which would take
 * several times as long.
 */
final class PlainPhrase {
  private static final byte BREAK = 0;
  private static final byte LETTER = 1;
  private static final byte DIGIT = 2;
  private static final byte APOSTROPHE = 3;

  /** Markup, or part of a number, unless a space follows. */
  private static final byte DOUBTFUL = 4;

  private static final byte FOREIGN = 5;
  private static final int LOWER_CASE = 0x20;
  private static final byte[] KINDS = new byte[0x80];

  static {
    for (char c = 0; c < KINDS.length; c++) {
      KINDS[c] = Ascii.isLetter(c | LOWER_CASE) ? LETTER : Ascii.isDigit(c) ? DIGIT : BREAK;
    }
    KINDS['\''] = KINDS['`'] = APOSTROPHE;
    KINDS['&'] = KINDS[','] = DOUBTFUL;
    KINDS['<'] = FOREIGN;
  }

  private PlainPhrase() {}

  /** Whether {@link #isIn} can read a text. */
  static boolean reads(String text) {
    for (int at = 0; at < text.length(); at++) {
      int kind = kindOf(text.charAt(at));
      if (kind >= DOUBTFUL && (kind == FOREIGN || !text.startsWith(" ", at + 1))) {
        return false;
      }
    }
    return true;
  }

  static boolean isIn(String text, List<String> sequence) {
    char first = sequence.getFirst().charAt(0);
    for (int at = 0; at < text.length(); at++) {
      if ((text.charAt(at) | LOWER_CASE) == first
          && startsToken(text, at)
          && isAt(text, at, sequence)) {
        return true;
      }
    }
    return false;
  }

  private static boolean startsToken(String text, int at) {
    int before = at - 1;
    while (before >= 0 && kindOf(text.charAt(before)) == APOSTROPHE) {
      before--;
    }
    return isInToken(text, at)
        && (before < 0 || kindOf(text.charAt(before)) != kindOf(text.charAt(at)));
  }

  /** No plural changes a first letter, so all those are compared before any token is folded. */
  private static boolean isAt(String text, int start, List<String> sequence) {
    return eachHolds(text, start, sequence, false) && eachHolds(text, start, sequence, true);
  }

  private static boolean eachHolds(String text, int from, List<String> sequence, boolean whole) {
    int at = from;
    for (String wanted : sequence) {
      while (at < text.length() && !isInToken(text, at)) {
        at++;
      }
      if (at == text.length() || (text.charAt(at) | LOWER_CASE) != wanted.charAt(0)) {
        return false;
      }
      int start = at;
      int kind = kindOf(text.charAt(start));
      while (at < text.length()
          && (kindOf(text.charAt(at)) == kind || kindOf(text.charAt(at)) == APOSTROPHE)) {
        at++;
      }
      if (whole && !Plurals.fold(Tokens.of(text.substring(start, at)).getFirst()).equals(wanted)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isInToken(String text, int at) {
    int kind = kindOf(text.charAt(at));
    return kind == LETTER || kind == DIGIT;
  }

  private static int kindOf(char c) {
    if (c < KINDS.length) {
      return KINDS[c];
    }
    return switch (c) {
      case '’' -> APOSTROPHE;
      case '–', '—', '“', '”', '•', '\u00A0' -> BREAK;
      default -> FOREIGN;
    };
  }
}
