package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.index.text.Piece.Kind;

/**
 * Keeps the symbols that are part of a word: H&amp;M, C++, S24+, 5/8. A query asks for the word
 * with its symbol. A listing has it both with and without.
 */
final class Symbols {
  private static final String PLUS = "plus";
  private static final int MAX_INITIALS = 2;
  private static final int MAX_PLUSES = 4;
  private static final Pattern FRACTION = Pattern.compile("(\\d\\d?)/(\\d\\d?)(?![\\d.])(.*)");

  private Symbols() {}

  static List<Piece> inQuery(List<Piece> pieces) {
    List<Piece> kept = new ArrayList<>(pieces.size());
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      Piece next = i + 1 < pieces.size() ? pieces.get(i + 1) : null;
      Piece pair = piece.gap().equals("&") ? initials(piece, next) : fraction(piece, next);
      if (pair != null) {
        i++;
        addWithSigns(pair, i + 1 == pieces.size(), kept);
      } else {
        addWithSigns(piece, next == null, kept);
      }
    }
    return kept;
  }

  /**
   * Gives the words with symbols, and returns the pieces from which the other spellings are made.
   * Among those a fraction stays whole if a unit follows: 1/2" is not 2", but 7/8 may be two
   * models.
   */
  static List<Piece> inListing(List<Piece> pieces, Consumer<String> words) {
    if (!hasAny(pieces)) {
      return pieces;
    }
    for (Piece piece : inQuery(pieces)) {
      if (piece.text().equals(PLUS) || hasSymbol(piece.text())) {
        piece.queryWords(words);
      }
    }
    List<Piece> kept = new ArrayList<>(pieces.size());
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      Piece next = i + 1 < pieces.size() ? pieces.get(i + 1) : null;
      Piece initials = piece.gap().strip().equals("&") ? initials(piece, next) : null;
      if (initials != null) {
        initials.queryWords(words);
      }
      Piece fraction = fraction(piece, next);
      if (fraction != null
          && isMeasure(fraction, i + 2 < pieces.size() ? pieces.get(i + 2) : null)) {
        kept.add(fraction);
        i++;
      } else {
        kept.add(piece);
      }
    }
    return kept;
  }

  private static boolean hasAny(List<Piece> pieces) {
    for (Piece piece : pieces) {
      if (hasSymbol(piece.gap())) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasSymbol(String text) {
    for (int i = 0; i < text.length(); i++) {
      if ("&+#/".indexOf(text.charAt(i)) >= 0) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Piece initials(Piece left, @Nullable Piece right) {
    boolean both =
        right != null && isInitials(left.text()) && isInitials(right.text().replace("'s", ""));
    return right != null && both ? left.joined("&", right) : null;
  }

  private static boolean isInitials(String text) {
    return text.length() <= MAX_INITIALS && text.chars().allMatch(Ascii::isLetter);
  }

  /** Only those of the workshop and the kitchen count. 6/8 and 205/55 are sizes. */
  private static @Nullable Piece fraction(Piece left, @Nullable Piece right) {
    if (right == null || !left.gap().equals("/")) {
      return null;
    }
    Piece whole = left.joined("/", right);
    Matcher parts = FRACTION.matcher(whole.text());
    if (!parts.matches() || whole.text().length() > Splitter.MAX_WORD_CHARS) {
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

  private static boolean isMeasure(Piece fraction, @Nullable Piece next) {
    return !Ascii.isDigitAt(fraction.text(), fraction.text().length() - 1)
        || fraction.hasInchMark()
        || (next != null && Units.isUnit(next.text()) && fraction.gap().matches("[ -]"));
  }

  /** One plus between two words only links them, as in Black+Decker. */
  private static void addWithSigns(Piece piece, boolean isLast, List<Piece> kept) {
    String gap = piece.gap();
    int signs = gap.startsWith("#") && piece.text().matches("[a-z]") ? 1 : 0;
    while (signs < MAX_PLUSES && gap.startsWith("+".repeat(signs + 1))) {
      signs++;
    }
    if (signs == 0
        || piece.kind() != Kind.WORD
        || (gap.length() == 1 && !isLast)
        || piece.text().length() + signs > Splitter.MAX_WORD_CHARS) {
      kept.add(piece);
    } else if (signs > 1 || piece.text().matches("[a-z]")) {
      String word = piece.text() + gap.substring(0, signs);
      kept.add(new Piece(Kind.WORD, piece.start(), word, gap.substring(signs)));
    } else {
      kept.add(new Piece(Kind.WORD, piece.start(), piece.text(), " "));
      kept.add(new Piece(Kind.WORD, piece.end(), PLUS, gap.substring(1)));
    }
  }
}
