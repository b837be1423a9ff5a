package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.text.Token.Kind;
import tessera.index.text.Token.Seam;

/**
 * Settles for most texts, without cutting them into tokens, whether a phrase of words and numbers
 * is in them by more than a guess. It takes folded text, or ASCII as it is. Immutable.
 *
 * <p>A text that has the phrase has, among its letters and digits, the start that all the spellings
 * of each word share, and then that of the next word within the length of an ending. Zeros are
 * passed over like marks, since folding may add one.
 */
final class PhraseOutline {
  /** For the 's of a possessive, after the longest spelling. */
  private static final int FURTHER_LETTERS = 2;

  private static final String MAY_FOLLOW = " ,)";

  private final String[] starts;

  /** For each start, the most letters that may follow it within its word. */
  private final int[] endings;

  /** The words with spaces between, if they are all ASCII letters and were written so. */
  private final @Nullable String plain;

  private PhraseOutline(List<Token> phrase) {
    starts = new String[phrase.size()];
    endings = new int[phrase.size()];
    boolean isPlain = true;
    for (int i = 0; i < starts.length; i++) {
      Token token = phrase.get(i);
      StringBuilder start = new StringBuilder();
      token.commonStart().chars().filter(c -> counts((char) c)).forEach(start::appendCodePoint);
      starts[i] = start.toString();
      for (String spelling : Plurals.spellings(token.singular())) {
        endings[i] = Math.max(endings[i], spelling.length() - start.length() + FURTHER_LETTERS);
      }
      isPlain &=
          Ascii.areLetters(token.text())
              && token.seam() == Seam.SPACE
              && token.signs().equals(Signs.NONE);
    }
    plain = isPlain ? String.join(" ", phrase.stream().map(Token::text).toList()) : null;
  }

  /** Null for a phrase with a sign, or with halves that a text may inflect as one word. */
  static @Nullable PhraseOutline of(List<Token> phrase) {
    for (Token token : phrase) {
      if (token.seam().isOneMark() || (token.kind() != Kind.LETTERS && token.kind() != Kind.NUMBER)) {
        return null;
      }
    }
    PhraseOutline outline = new PhraseOutline(phrase);
    return outline.starts[0].isEmpty() ? null : outline;
  }

  /** {@code CERTAIN}, or {@code ABSENT} if it is there by a guess at most, or null for neither. */
  @Nullable Presence in(String text) {
    Presence found = Presence.ABSENT;
    char first = starts[0].charAt(0);
    char capital = Ascii.isLetter(first) ? Character.toUpperCase(first) : first;
    for (int pass = first == capital ? 1 : 0; pass < 2; pass++) {
      char sought = pass == 0 ? capital : first;
      for (int at = text.indexOf(sought); at >= 0; at = text.indexOf(sought, at + 1)) {
        if (mayStartAt(text, at)) {
          if (isPlainlyAt(text, at)) {
            return Presence.CERTAIN;
          }
          found = null;
        }
      }
    }
    return found;
  }

  private boolean mayStartAt(String text, int at) {
    // The places at which the next word may begin lie between these.
    int least = at;
    int most = at;
    for (int word = 0; word < starts.length; word++) {
      int firstEnd = -1;
      int lastEnd = -1;
      for (int place = least; place <= most; place = next(text, place) + 1) {
        int end = endOf(starts[word], text, place);
        firstEnd = firstEnd < 0 ? end : firstEnd;
        lastEnd = Math.max(lastEnd, end);
      }
      if (firstEnd < 0) {
        return false;
      }
      least = firstEnd;
      most = lastEnd;
      for (int left = endings[word]; left > 0 && most < text.length(); left--) {
        most = next(text, most) + 1;
      }
    }
    return true;
  }

  /** Of a start that the text has from a place on, or -1. */
  private static int endOf(String start, String text, int from) {
    int at = from;
    for (int i = 0; i < start.length(); i++, at++) {
      at = next(text, at);
      if (at >= text.length() || small(text.charAt(at)) != start.charAt(i)) {
        return -1;
      }
    }
    return at;
  }

  private boolean isPlainlyAt(String text, int at) {
    if (plain == null || at + plain.length() > text.length()) {
      return false;
    }
    for (int i = 0; i < plain.length(); i++) {
      if (small(text.charAt(at + i)) != plain.charAt(i)) {
        return false;
      }
    }
    int end = at + plain.length();
    return (at == 0 || text.charAt(at - 1) == ' ' || text.charAt(at - 1) == '(')
        && (end == text.length()
            || MAY_FOLLOW.indexOf(text.charAt(end)) >= 0
            || text.startsWith(". ", end));
  }

  /** The place of the first char that counts, or the end. */
  private static int next(String text, int from) {
    int at = from;
    while (at < text.length() && !counts(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private static boolean counts(char c) {
    return c < 0x80
        ? Ascii.isLetter(c | 0x20) || (Ascii.isDigit(c) && c != '0')
        : UCharacter.isLetterOrDigit(c);
  }

  private static char small(char c) {
    return c >= 'A' && c <= 'Z' ? (char) (c | 0x20) : c;
  }
}
