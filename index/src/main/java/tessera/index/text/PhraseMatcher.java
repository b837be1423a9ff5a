package tessera.index.text;

import static tessera.index.text.Presence.ABSENT;
import static tessera.index.text.Presence.CERTAIN;
import static tessera.index.text.Presence.GUESSED;
import static tessera.index.text.Presence.LIKELY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.index.text.Token.Kind;
import tessera.index.text.Token.Seam;

/** Finds the {@link Tokens} of a phrase side by side in a text. Immutable. */
public final class PhraseMatcher {
  /** Quotation marks, of which the second would be taken for inches or feet. */
  private static final Pattern QUOTED =
      Pattern.compile("(?<!\\S)([\"'])(?=\\w)([^\"']*\\d)\\1(?!\\S)");

  /** Without a limit, a text of emoji would take time quadratic in its length. */
  private static final int MAX_EXTRAS_IN_A_ROW = 8;

  /** The phrase with its umlauts folded, or spelt out. */
  private record Spelling(
      List<Token> tokens, PhraseWindows windows, @Nullable PhraseOutline outline) {}

  private final List<Spelling> spellings = new ArrayList<>(1);

  /** Takes a text that has no HTML. One with no word is in no text. */
  public PhraseMatcher(String shown) {
    for (String folded : foldingsOf(shown)) {
      List<Token> tokens = Tokens.ofFolded(QUOTED.matcher(folded).replaceAll("$2"));
      if (!tokens.isEmpty()) {
        spellings.add(new Spelling(tokens, new PhraseWindows(tokens), PhraseOutline.of(tokens)));
      }
    }
  }

  static List<String> foldingsOf(String text) {
    String shown = Tokens.withGroupsMarked(MeasureSigns.withWholeNumbers(text));
    String folded = Analysis.foldByNewestRules(shown);
    return Folding.withUmlautsSpeltOut(shown)
        .map(speltOut -> List.of(folded, Analysis.foldByNewestRules(speltOut)))
        .orElse(List.of(folded));
  }

  /**
   * Whether a text has it at least so surely.
   *
   * @param reading gives what is shown of a text that is more than plain ASCII
   */
  boolean isIn(String text, Presence least, UnaryOperator<String> reading) {
    boolean isPlain = Ascii.isShownAsItIs(text);
    String shown = isPlain ? text : reading.apply(text);
    List<String> foldings = isPlain ? List.of(text) : foldingsOf(shown);
    Presence found = least.compareTo(LIKELY) < 0 ? null : byOutlines(foldings);
    if (found == null || (found == CERTAIN && shown.indexOf('<') >= 0)) {
      found = in(shown, isPlain ? foldingsOf(shown) : foldings);
    }
    return found.compareTo(least) >= 0;
  }

  /** A quick test of any text. If it is true, the phrase is certainly there. */
  boolean isPlainlyIn(String text) {
    return Ascii.isShownAsItIs(text) && byOutlines(List.of(text)) == CERTAIN;
  }

  /** Null unless one outline stands for the phrase, and a guess is not enough. */
  @Nullable PhraseSieve sieve(Presence least) {
    PhraseOutline only = spellings.size() == 1 ? spellings.getFirst().outline : null;
    return only == null || least.compareTo(LIKELY) < 0 ? null : only.sieve();
  }

  /** See {@link PhraseOutline#in}. */
  private @Nullable Presence byOutlines(List<String> texts) {
    Presence found = ABSENT;
    for (String text : texts) {
      for (Spelling spelling : spellings) {
        Presence own = spelling.outline == null ? null : spelling.outline.in(text);
        if (own == CERTAIN) {
          return own;
        }
        found = own == null ? null : found;
      }
    }
    return found;
  }

  /** Takes a text that has no HTML. */
  public Presence in(String shown) {
    return in(shown, foldingsOf(shown));
  }

  private Presence in(String shown, List<String> foldings) {
    Presence found = in(foldings, (_, _) -> false);
    String untagged = found == CERTAIN ? OtherReadings.withoutTags(shown) : shown;
    return untagged.equals(shown) ? found : in(foldingsOf(untagged), (_, _) -> false).or(LIKELY);
  }

  /**
   * Takes a text's {@linkplain #foldingsOf foldings}.
   *
   * @param inflects whether the phrase's last word may stand as some other word of the text
   */
  Presence in(List<String> foldings, BiPredicate<String, String> inflects) {
    Presence best = ABSENT;
    for (String folded : foldings) {
      for (Spelling spelling : spellings) {
        for (String window : spelling.windows.of(folded)) {
          List<Token> text = Tokens.ofFolded(window);
          for (int start = 0; start < text.size(); start++) {
            best = best.or(match(spelling.tokens, text, start, inflects));
            if (best == CERTAIN) {
              return best;
            }
          }
        }
      }
    }
    return best;
  }

  private static Presence match(
      List<Token> phrase, List<Token> text, int start, BiPredicate<String, String> inflects) {
    Presence found = text.get(start).seam().startOfWord;
    int at = start;
    for (int next = 0, extras = 0; next < phrase.size(); ) {
      if (at == text.size() || found == ABSENT) {
        return ABSENT;
      }
      Token wanted = phrase.get(next);
      Token own = text.get(at);
      int owned = lengthOf(wanted, text, at);
      int asked = owned > 0 ? 1 : lengthOf(own, phrase, next);
      boolean isLast = next > 0 && next == phrase.size() - 1;
      if (asked > 0 || (isLast && inflects.test(wanted.text(), own.text()))) {
        found = next == 0 ? found : found.and(agreement(wanted.seam(), own.seam()));
        found =
            found.and(
                next == 0
                    ? wanted.signs().in(own.signs())
                    : wanted.signsAfterItsWord().in(own.signsAfterItsWord()));
        found = found.and(asOneWord(text, at, owned)).and(asOneWord(phrase, next, asked));
        extras = 0;
        next += Math.max(1, asked);
        at += Math.max(1, owned);
      } else {
        found = next == 0 || ++extras > MAX_EXTRAS_IN_A_ROW ? ABSENT : found.and(despite(own));
        at++;
      }
    }
    return at == text.size() ? found : found.and(text.get(at).seam().endOfWord);
  }

  /** Punctuation may differ, but "A, 4" is not A4, nor is 1-2 a half. */
  private static Presence agreement(Seam wanted, Seam own) {
    if (wanted.isNothing() && own == Seam.PUNCTUATION) {
      return ABSENT;
    }
    return wanted.isFraction() == own.isFraction() ? CERTAIN : GUESSED;
  }

  /** What is left of a match if the text has a token within it that the phrase lacks. */
  private static Presence despite(Token extra) {
    return switch (extra.kind()) {
      case UNIT_MARK -> CERTAIN;
      case SIGN, EMOJI -> GUESSED;
      case LETTERS, POSSESSIVE, NUMBER, UNSPACED -> ABSENT;
    };
  }

  /** How many tokens from an index on spell a word, as those of "Wi-Fi" do wifi; or 0. */
  private static int lengthOf(Token word, List<Token> tokens, int from) {
    Token first = tokens.get(from);
    if (word.isSameWordAs(first)) {
      return 1;
    }
    String start = first.text();
    for (int at = from + 1; at < tokens.size() && word.text().startsWith(start); at++) {
      Token last = tokens.get(at);
      if (!areHalves(tokens.get(at - 1), last, word)) {
        break;
      }
      start = start.concat(last.text());
      // The S of "Model-S" is no plural.
      if (word.text().equals(start)
          || (last.text().length() > 2
              && word.isSameWordAs(new Token(start, last.kind(), first.seam(), first.signs())))
          || (last.isLetters() && !last.text().equals("s") && word.singular().equals(start))) {
        return at + 1 - from;
      }
    }
    return 0;
  }

  private static boolean areHalves(Token left, Token right, Token whole) {
    if (left.kind() == Kind.NUMBER) {
      return right.kind() == Kind.NUMBER
          && right.seam() == Seam.LINK
          && whole.text().length() >= Spellings.MIN_CODE_DIGITS
          && !whole.text().contains(".");
    }
    return left.isLetters()
        && right.isLetters()
        && (right.seam().isOneMark() || right.seam() == Seam.SPACE);
  }

  /** Across a space only a common compound is surely one word: "car pet" need be no carpet. */
  private static Presence asOneWord(List<Token> tokens, int from, int count) {
    for (int at = from + 1; at < from + count; at++) {
      Token right = tokens.get(at);
      if (right.seam() == Seam.SPACE
          && !Compounds.areParts(tokens.get(at - 1).text(), right.singular())) {
        return GUESSED;
      }
    }
    return CERTAIN;
  }
}
