package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.index.text.TextPiece.Kind;

/**
 * Keeps the symbols that are part of a word: H&amp;M, C++, S24+, 5/8. A query asks for the word
 * with its symbol. A listing has it both with and without.
 */
final class Symbols {
  /** By the version of the analysis. */
  static final Symbols SECOND = new Symbols(false);

  static final Symbols THIRD = new Symbols(true);

  static final String PLUS = "plus";
  private static final int MAX_INITIALS = 2;
  private static final int MAX_PLUSES = 4;
  private static final Pattern FRACTION = Pattern.compile("(\\d\\d?)/(\\d\\d?)(?![\\d.]).*");

  /** The sides of a size that come before a fraction, as in 10x1/2. */
  private static final Pattern SIDES = Pattern.compile("(?:.*\\d[a-z]{0,4})?x(?=\\d\\d?$)");

  private final boolean isRevised;

  private Symbols(boolean isRevised) {
    this.isRevised = isRevised;
  }

  List<TextPiece> inQuery(List<TextPiece> pieces) {
    List<TextPiece> kept = new ArrayList<>(pieces.size());
    for (int i = 0; i < pieces.size(); i++) {
      TextPiece piece = pieces.get(i);
      TextPiece initials = piece.gap().equals("&") ? initials(piece, at(pieces, i + 1)) : null;
      TextPiece whole = initials != null ? initials : withFractions(pieces, i);
      i = indexOfLast(whole, pieces, i);
      addWithSigns(whole, at(pieces, i + 1), kept);
    }
    return kept;
  }

  /**
   * Gives the words with symbols, and returns the pieces from which the other spellings are made.
   * Among those a fraction stays whole if a unit follows: 1/2" is not 2", but 7/8 may be two
   * models.
   */
  List<TextPiece> inListing(TextPassage folded, List<TextPiece> pieces, Consumer<String> words) {
    for (int i = 0; isRevised && i < pieces.size(); i++) {
      addOtherReadings(folded, pieces.get(i), at(pieces, i + 1), words);
    }
    if (!hasAny(pieces)) {
      return pieces;
    }
    List<TextPiece> asked = inQuery(pieces);
    for (int i = 0; i < asked.size(); i++) {
      TextPiece piece = asked.get(i);
      if (piece.text().equals(PLUS) || hasSymbol(piece.text())) {
        if (folded.text.startsWith("+", piece.start())) {
          folded.point(asked.get(i - 1).start(), piece.start() + 1);
        } else {
          folded.point(piece);
        }
        piece.queryWords(words);
      }
    }
    List<TextPiece> kept = new ArrayList<>(pieces.size());
    for (int i = 0; i < pieces.size(); i++) {
      TextPiece piece = pieces.get(i);
      TextPiece initials =
          piece.gap().strip().equals("&") ? initials(piece, at(pieces, i + 1)) : null;
      if (initials != null) {
        folded.point(piece.start(), pieces.get(i + 1).end());
        initials.queryWords(words);
      }
      TextPiece whole = withFractions(pieces, i);
      int last = indexOfLast(whole, pieces, i);
      if (last > i && isMeasure(whole, at(pieces, last + 1))) {
        kept.add(whole);
        i = last;
      } else {
        kept.add(piece);
      }
    }
    return kept;
  }

  /** "S24+" and "S24 Plus" are each other, and 1/3 may be the start of 1/35. */
  private static void addOtherReadings(
      TextPassage folded, TextPiece piece, @Nullable TextPiece next, Consumer<String> words) {
    String text = piece.text();
    if (piece.kind() != Kind.WORD || text.length() >= WordSplitter.MAX_WORD_CHARS) {
      return;
    }
    if (piece.gap().startsWith("+") && !piece.gap().startsWith("++")) {
      folded.point(piece.start(), piece.end() + 1);
      plusOf(piece).queryWords(words);
      if (!links(piece, next) && !isLetter(text)) {
        words.accept(PLUS);
      }
    } else if (next != null && next.text().equals(PLUS) && piece.gap().matches("\\s*+|-")) {
      folded.point(piece.start(), next.end());
      plusOf(piece).queryWords(words);
    }
    int owner = text.length() - PLUS.length();
    if (text.endsWith(PLUS) && Ascii.isDigitAt(text, owner - 1)) {
      folded.point(piece);
      plusOf(new TextPiece(Kind.WORD, 0, text.substring(0, owner), "")).queryWords(words);
    }
    if (next != null && piece.gap().equals("/") && next.text().matches("\\d{2,4}")) {
      if (text.matches("\\d\\d?")) {
        folded.point(piece.start(), next.end());
        words.accept(text + "/" + next.text());
      }
    }
  }

  private static @Nullable TextPiece at(List<TextPiece> pieces, int index) {
    return index < pieces.size() ? pieces.get(index) : null;
  }

  /** Of the pieces from an index on that were joined into one. */
  private static int indexOfLast(TextPiece whole, List<TextPiece> pieces, int first) {
    int last = first;
    while (last + 1 < pieces.size() && pieces.get(last + 1).start() < whole.end()) {
      last++;
    }
    return last;
  }

  /** The piece at an index, joined to those with which it makes fractions. */
  private TextPiece withFractions(List<TextPiece> pieces, int index) {
    TextPiece whole = pieces.get(index);
    for (int next = index + 1; isRevised || next == index + 1; next++) {
      TextPiece longer = fraction(whole, at(pieces, next));
      if (longer == null) {
        break;
      }
      whole = longer;
    }
    return whole;
  }

  private static boolean hasAny(List<TextPiece> pieces) {
    for (TextPiece piece : pieces) {
      if (hasSymbol(piece.gap())) {
        return true;
      }
    }
    return false;
  }

  static boolean hasSymbol(String text) {
    for (int i = 0; i < text.length(); i++) {
      if ("&+#/".indexOf(text.charAt(i)) >= 0) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable TextPiece initials(TextPiece left, @Nullable TextPiece right) {
    boolean both =
        right != null && isInitials(left.text()) && isInitials(right.text().replace("'s", ""));
    return right != null && both ? left.joined("&", right) : null;
  }

  private static boolean isInitials(String text) {
    return text.length() <= MAX_INITIALS && text.chars().allMatch(Ascii::isLetter);
  }

  /** Only those of the workshop and the kitchen count. 6/8 and 205/55 are sizes. */
  private @Nullable TextPiece fraction(TextPiece left, @Nullable TextPiece right) {
    if (right == null || !left.gap().equals("/")) {
      return null;
    }
    TextPiece whole = left.joined("/", right);
    Matcher sides = SIDES.matcher(left.text());
    int start = isRevised && sides.lookingAt() ? sides.end() : 0;
    Matcher parts = FRACTION.matcher(whole.text().substring(start));
    if (!parts.matches() || whole.text().length() > WordSplitter.MAX_WORD_CHARS) {
      return null;
    }
    return isFraction(parts.group(1), parts.group(2)) ? whole : null;
  }

  /** Takes one or two digits each. */
  static boolean isFraction(String numerator, String denominator) {
    int above = Integer.parseInt(numerator);
    int below = Integer.parseInt(denominator);
    return !numerator.startsWith("0")
        && !denominator.startsWith("0")
        && above < below
        && (below == 3 || (above % 2 == 1 && Integer.bitCount(below) == 1));
  }

  boolean isMeasure(TextPiece fraction, @Nullable TextPiece next) {
    return !fraction.endsWithDigit()
        || fraction.hasInchMark()
        || (next != null && MeasureUnits.isUnit(next.text()) && fraction.gap().matches("[ -]"))
        || (isRevised && (fraction.gap().startsWith("'") || isSide(fraction, next)));
  }

  private static boolean isSide(TextPiece fraction, @Nullable TextPiece next) {
    return fraction.text().indexOf('x') >= 0
        || fraction.gap().strip().equals("*")
        || (next != null && next.text().matches("x(?:\\d.*)?"));
  }

  /** One plus between two words only links them, as in Black+Decker. */
  private static boolean links(TextPiece piece, @Nullable TextPiece next) {
    return piece.gap().equals("+") && next != null && next.kind() == Kind.WORD;
  }

  private void addWithSigns(TextPiece piece, @Nullable TextPiece next, List<TextPiece> kept) {
    String gap = piece.gap();
    int signs = gap.startsWith("#") && isLetter(piece.text()) ? 1 : 0;
    while (signs < MAX_PLUSES && gap.startsWith("+".repeat(signs + 1))) {
      signs++;
    }
    if (signs == 0
        || piece.kind() != Kind.WORD
        || (isRevised ? links(piece, next) : gap.length() == 1 && next != null)
        || piece.text().length() + signs > WordSplitter.MAX_WORD_CHARS) {
      kept.add(piece);
    } else if (signs > 1 || isLetter(piece.text())) {
      String word = piece.text() + gap.substring(0, signs);
      kept.add(new TextPiece(Kind.WORD, piece.start(), word, gap.substring(signs)));
    } else {
      kept.add(new TextPiece(Kind.WORD, piece.start(), piece.text(), " "));
      String plus = isRevised ? plusOf(piece).text() : PLUS;
      kept.add(new TextPiece(Kind.WORD, piece.end(), plus, gap.substring(1)));
    }
  }

  /** The plus with the last letters or digits before it, which S24+ and S 24+ have in common. */
  private static TextPiece plusOf(TextPiece owner) {
    String text = owner.text();
    int start = text.length() - 1;
    while (start > 0 && Ascii.isDigitAt(text, start - 1) == owner.endsWithDigit()) {
      start--;
    }
    return new TextPiece(Kind.WORD, owner.end(), text.substring(start) + "+", "");
  }

  private static boolean isLetter(String text) {
    return text.length() == 1 && Ascii.isLetter(text.charAt(0));
  }
}
