package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.text.Token.Kind;
import tessera.index.text.Token.Seam;

/**
 * Settles for most texts, without cutting them into tokens, whether a phrase of words and numbers
 * is in them by more than a guess. It takes folded text, or ASCII as it is. Immutable.
 *
 * <p>A text that has the phrase has, among its letters and digits, a spelling of each word right
 * after one of the word before. Zeros are passed over like marks, since folding may add one.
 */
final class PhraseOutline {
  /** A place that takes more is left to the tokens. */
  private static final int MAX_STEPS = 256;

  private static final char NO_SECOND = 0;
  private static final String MAY_FOLLOW = " ,)";

  /** For each word, the letters and digits of its spellings. */
  private final String[][] spellings;

  /** For each word, whether a text may run it into the next. */
  private final boolean[] joinsNext;

  /** The words with spaces between, if they are all ASCII letters and were written so. */
  private final @Nullable String plain;

  /** The second char of the first word, unless its spellings differ there. */
  private final char second;

  private PhraseOutline(String[][] spellings, boolean[] joinsNext, @Nullable String plain) {
    this.spellings = spellings;
    this.joinsNext = joinsNext;
    this.plain = plain;
    String start = spellings[0][0].length() < 2 ? "" : spellings[0][0].substring(0, 2);
    boolean isShared = Arrays.stream(spellings[0]).allMatch(spelling -> spelling.startsWith(start));
    second = isShared && !start.isEmpty() ? start.charAt(1) : NO_SECOND;
  }

  /** Null for a phrase with a sign, or with halves whose plural as one word changes the first. */
  static @Nullable PhraseOutline of(List<Token> phrase) {
    String[][] spellings = new String[phrase.size()][];
    boolean[] joinsNext = new boolean[phrase.size()];
    boolean isPlain = true;
    for (int i = 0; i < phrase.size(); i++) {
      Token token = phrase.get(i);
      joinsNext[i] = i + 1 < phrase.size() && mayBeOneWord(token, phrase.get(i + 1));
      Set<String> own = spellingsOf(phrase, i, joinsNext);
      if (own.isEmpty() || (token.kind() != Kind.LETTERS && token.kind() != Kind.NUMBER)) {
        return null;
      }
      spellings[i] = own.stream().map(PhraseOutline::withoutMarks).toArray(String[]::new);
      isPlain &=
          Ascii.areLetters(token.text())
              && token.seam() == Seam.SPACE
              && token.signs().equals(Signs.NONE);
    }
    String plain = isPlain ? String.join(" ", phrase.stream().map(Token::text).toList()) : null;
    return spellings[0][0].isEmpty() ? null : new PhraseOutline(spellings, joinsNext, plain);
  }

  private static boolean mayBeOneWord(Token left, Token right) {
    return right.seam().isOneMark() || Compounds.areParts(left.text(), right.singular());
  }

  /** Those of a word by itself, and as the end of one with those before it. */
  private static Set<String> spellingsOf(List<Token> phrase, int last, boolean[] joinsNext) {
    Set<String> all = new LinkedHashSet<>(List.of(phrase.get(last).text()));
    String before = "";
    for (int first = last; ; before = phrase.get(--first).text() + before) {
      for (String spelling : Plurals.spellings(Plurals.fold(before + phrase.get(last).text()))) {
        if (!spelling.startsWith(before)) {
          return Set.of();
        }
        all.add(spelling.substring(before.length()));
        all.add(spelling.substring(before.length()) + "s"); // A possessive.
      }
      if (first == 0 || !joinsNext[first - 1]) {
        return all;
      }
    }
  }

  private static String withoutMarks(String word) {
    StringBuilder kept = new StringBuilder();
    word.chars().filter(c -> counts((char) c)).forEach(kept::appendCodePoint);
    return kept.toString();
  }

  PhraseSieve sieve() {
    return new PhraseSieve(Arrays.stream(spellings).map(List::of).toList());
  }

  /** {@code CERTAIN}, or {@code ABSENT} if it is there by a guess at most, or null for neither. */
  @Nullable Presence in(String text) {
    Presence found = Presence.ABSENT;
    // No plural changes a first letter.
    char first = spellings[0][0].charAt(0);
    char capital = Ascii.isLetter(first) ? Character.toUpperCase(first) : first;
    for (int pass = first == capital ? 1 : 0; pass < 2; pass++) {
      char sought = pass == 0 ? capital : first;
      for (int at = text.indexOf(sought); at >= 0; at = text.indexOf(sought, at + 1)) {
        if (mayGoOn(text, at + 1)
            && !isWithinWord(text, at)
            && ruleOut(0, text, at, MAX_STEPS) < 0) {
          if (isPlainlyAt(text, at)) {
            return Presence.CERTAIN;
          }
          found = null;
        }
      }
    }
    return found;
  }

  /** A quick test of the place after a first letter, which nearly every such place fails. */
  private boolean mayGoOn(String text, int at) {
    char own = at < text.length() ? small(text.charAt(at)) : ' ';
    return own == second || second == NO_SECOND || !Ascii.isLetter(own);
  }

  /** Returns the steps that are left, or -1 if the words from one on may be at a place. */
  private int ruleOut(int word, String text, int at, int steps) {
    int left = word == spellings.length ? -1 : steps - 1;
    for (int i = 0; left >= 0 && i < spellings[word].length; i++) {
      int end = endOf(spellings[word][i], text, at);
      if (end >= 0 && (joinsNext[word] || !isWithinWord(text, end))) {
        left = ruleOut(word + 1, text, end, left);
      }
    }
    return left;
  }

  /** False far from a space, since the tokenizer cuts a long word anywhere. */
  private static boolean isWithinWord(String text, int at) {
    if (at == 0 || at == text.length() || !isLetter(text, at - 1) || !isLetter(text, at)) {
      return false;
    }
    int start = at - 1;
    while (start > 0 && text.charAt(start) != ' ' && at - start < Tokens.MAX_CHARS / 2) {
      start--;
    }
    return start == 0 || text.charAt(start) == ' ';
  }

  private static boolean isLetter(String text, int at) {
    return Ascii.isLetter(small(text.charAt(at)));
  }

  /** Of a spelling that the text has from a place on, or -1. */
  private static int endOf(String spelling, String text, int from) {
    int at = from;
    for (int i = 0; i < spelling.length(); i++, at++) {
      at = next(text, at);
      if (at == text.length() || small(text.charAt(at)) != spelling.charAt(i)) {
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
