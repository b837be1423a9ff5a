package tessera.index.text;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.index.text.TextPiece.Kind;

/**
 * Long codes that are printed in groups, such as "978-1-23456-789-7" and "04E 121 113 F". From
 * analysis 6 on, both a listing and a query have each as one word too, so that their groups need
 * not agree. Groups with only points between them, as in "803.607.04", are one piece. Nothing says
 * where a code starts among other numbers, so every run of groups counts.
 */
final class GroupedCodes {
  /** Fewer are as often two measures side by side. */
  private static final int MIN_DIGITS = 6;

  private static final int MAX_CHARS = 20;
  private static final int MAX_GROUPS = 8;
  private static final int MAX_GROUP_OF_LETTERS = 3;

  /** A longer query is no search for one part. */
  private static final int MAX_QUERY_PIECES = 32;

  /** These are numbers: "1.234.567", and a price such as "123456.78". */
  private static final Pattern NUMBER =
      Pattern.compile("(?:[1-9]\\d{0,2}(?:\\.\\d{3})+|[^.]*\\.\\d\\d?)\\D*");

  /** A range of pieces as one word. */
  record Code(int from, int to, String word, int digits) {
    /** Six bare digits are mostly sizes, as in "36 38 40". */
    boolean isIndexed() {
      return word.length() > MIN_DIGITS;
    }

    /** Whether some group has a point or a slash, and so may be a number with another value. */
    boolean dropsAPoint(List<TextPiece> pieces) {
      return pieces.subList(from, to).stream().anyMatch(each -> !groupOf(each).equals(each.text()));
    }

    private boolean hidesASeam(List<TextPiece> pieces) {
      return IntStream.range(from + 1, to)
          .anyMatch(
              at ->
                  !pieces.get(at - 1).isLinked()
                      || (pieces.get(at - 1).endsWithDigit() && pieces.get(at).startsWithDigit()));
    }
  }

  private GroupedCodes() {}

  /**
   * @param ofOnePiece whether those count that have only points between their groups
   */
  static void index(
      TextPassage folded,
      List<TextPiece> pieces,
      boolean ofOnePiece,
      WordLimit limit,
      Consumer<String> words) {
    if (Ascii.countDigits(folded.text) < MIN_DIGITS) {
      return;
    }
    forEach(
        pieces,
        MIN_DIGITS,
        limit::lasts,
        code -> {
          if (code.isIndexed() && (ofOnePiece || code.to > code.from + 1)) {
            folded.point(pieces.get(code.from).start(), pieces.get(code.to - 1).end());
            words.accept(Plurals.fold(code.word));
          }
        });
  }

  /**
   * Those that some folded texts are indexed by, and that other texts give too: "1/11/2024" is not
   * "11/1/2024", and numbers that stand apart need not be one code.
   */
  static Set<String> ambiguousIn(List<String> foldings) {
    Set<String> words = new HashSet<>();
    for (String folded : foldings) {
      List<TextPiece> pieces = Analysis.piecesByNewestRules(folded);
      forEach(
          pieces,
          MIN_DIGITS,
          () -> true,
          code -> {
            if (code.isIndexed() && (code.hidesASeam(pieces) || code.dropsAPoint(pieces))) {
              words.add(Plurals.fold(code.word));
            }
          });
    }
    return words;
  }

  /**
   * A query's cost the index nothing, so they may be shorter if they start with a letter or are
   * unfinished.
   */
  static List<Code> ofQuery(List<TextPiece> pieces, boolean unfinished) {
    List<Code> codes = new ArrayList<>(0);
    forEach(
        pieces,
        Spellings.MIN_CODE_DIGITS,
        () -> pieces.size() <= MAX_QUERY_PIECES,
        code -> {
          if (unfinished
              ? code.to == pieces.size()
              : code.digits >= MIN_DIGITS || !Ascii.isDigitAt(code.word, 0)) {
            codes.add(code);
          }
        });
    return codes;
  }

  private static void forEach(
      List<TextPiece> pieces, int leastDigits, BooleanSupplier goesOn, Consumer<Code> codes) {
    for (int from = 0; from < pieces.size() && goesOn.getAsBoolean(); from++) {
      if (digitsOfRun(pieces, from) < leastDigits) {
        continue;
      }
      String word = groupOf(pieces.get(from));
      if (isPointed(pieces.get(from), word)) {
        codes.accept(new Code(from, from + 1, word, Ascii.countDigits(word)));
      }
      int end = word.isEmpty() ? from : Math.min(pieces.size(), from + MAX_GROUPS);
      for (int next = from + 1;
          next < end && goOn(pieces.get(next - 1), pieces.get(next));
          next++) {
        String group = groupOf(pieces.get(next));
        word += group;
        if (group.isEmpty() || word.length() > MAX_CHARS) {
          break;
        }
        int digits = Ascii.countDigits(word);
        if (digits >= leastDigits) {
          codes.accept(new Code(from, next + 1, word, digits));
        }
      }
    }
  }

  /** Whether a piece is a code by itself, given its letters and digits. */
  private static boolean isPointed(TextPiece piece, String word) {
    return word.length() > MIN_DIGITS
        && word.length() <= MAX_CHARS
        && piece.text().indexOf('.') > 0
        && Ascii.countDigits(word) >= MIN_DIGITS
        && !NUMBER.matcher(piece.text()).matches();
  }

  /** No code that starts at a piece has more. This rules most pieces out. */
  private static int digitsOfRun(List<TextPiece> pieces, int from) {
    int digits = Ascii.countDigits(pieces.get(from).text());
    int end = Math.min(pieces.size(), from + MAX_GROUPS);
    for (int next = from + 1; next < end && goOn(pieces.get(next - 1), pieces.get(next)); next++) {
      digits += Ascii.countDigits(pieces.get(next).text());
    }
    return digits;
  }

  /** No rule reaches across a space between two letters: see {@link Stretches}. */
  private static boolean goOn(TextPiece left, TextPiece right) {
    return switch (left.gap()) {
      case "-", ".", "/" -> true;
      case " " -> left.endsWithDigit() || right.startsWithDigit();
      default -> false;
    };
  }

  /** Its letters and digits, or nothing if it is no group of a code. */
  private static String groupOf(TextPiece piece) {
    String text = piece.text();
    boolean isGroup =
        piece.kind() == Kind.WORD
            && text.chars()
                .allMatch(c -> Ascii.isLetter(c) || Ascii.isDigit(c) || c == '.' || c == '/')
            && (Ascii.hasDigit(text)
                || (text.length() <= MAX_GROUP_OF_LETTERS && !isOfMeasure(text)));
    return isGroup ? text.replace(".", "").replace("/", "") : "";
  }

  /** Many codes end in a letter that is a unit too. */
  private static boolean isOfMeasure(String letters) {
    return letters.length() > 1 && MeasureUnits.isUnit(letters);
  }
}
