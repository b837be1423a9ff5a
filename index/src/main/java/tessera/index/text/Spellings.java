package tessera.index.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The words of a listing: those that the same text would give as a query, and the other ways in
 * which a shopper may type it.
 *
 * <p>Sellers and shoppers disagree on where a code or a measure is divided: X-1234, x1234, x 1234.
 * So text is taken apart as far as is safe, and neighbouring parts are joined again. Only listings
 * are treated so. A query for {@code m8x20} that was taken apart would find "M8x40, 20 pieces".
 */
final class Spellings {
  /**
   * The words that are divided where letters meet digits: a measure (5.5mm, 12x20, 2in1), or an
   * abbreviation and a measure (x1234, usb3.0, m8x20). Parts of other codes are noise.
   */
  private static final Pattern DIVISIBLE =
      Pattern.compile(
          "(?:N(?:L++N){0,2}|(?:L|[a-z]{1,3}[a-z&&[^aeiou]])N(?:xN){0,2})L*+"
              .replace("N", "\\d[\\d./]*+")
              .replace("L", "[^\\d./']"));

  private static final int MAX_JOINED_PARTS = 8;

  /** Shorter numbers keep their punctuation, or 1/2 would be found as 12, and v1.2 as v12. */
  static final int MIN_CODE_DIGITS = 5;

  /** From version 3 on, a code of fewer digits is kept whole with this for its links: 10-12. */
  static final String NUMBER_LINK = "-";

  /** What lies between a part and the next. */
  private enum Seam {
    /** Nothing, or a {@linkplain TextPiece#isLinked link}. */
    TIGHT,
    SPACE,
    /** A mark for inches, and perhaps a space. */
    INCHES,
    BREAK
  }

  /** A word, or if not {@code whole}, one of the parts that it was divided into. */
  private record Part(String text, boolean whole, Seam seam, TextPiece piece) {
    boolean startsWithDigit() {
      return Ascii.isDigitAt(text, 0);
    }

    boolean endsWithDigit() {
      return Ascii.isDigitAt(text, text.length() - 1);
    }
  }

  private final TextPassage folded;
  private final Consumer<String> words;
  private final List<Part> parts = new ArrayList<>();

  /** The parts with which a piece begins. */
  private final BitSet firstParts = new BitSet();

  private final boolean isRevised;

  private Spellings(TextPassage folded, Consumer<String> words, boolean isRevised) {
    this.folded = folded;
    this.isRevised = isRevised;
    this.words = words;
  }

  static void of(TextPassage folded, List<TextPiece> pieces, Consumer<String> words) {
    new Spellings(folded, words, false).addPieces(pieces);
  }

  /** The words that some pieces would give if a quantity among them were spelt another way. */
  static void of(
      Quantities.Spelling quantity,
      TextPassage folded,
      List<TextPiece> pieces,
      Consumer<String> words) {
    int start = pieces.get(quantity.from()).start();
    TextPiece last = pieces.get(quantity.to() - 1);
    if (quantity.isSize() && last.hasInchMark() && quantity.after().isEmpty()) {
      folded.point(start, last.endWithInchMark());
      new Spellings(folded, words, true).emit(quantity.text() + "inch");
    }
    if (!quantity.isWritten()) {
      int end =
          last.end() + (quantity.plain().endsWith("ft") && last.gap().startsWith("'") ? 1 : 0);
      List<TextPiece> around = new ArrayList<>(3);
      around.addAll(pieces.subList(Math.max(0, quantity.from() - 1), quantity.from()));
      around.add(new TextPiece(TextPiece.Kind.WORD, start, end, quantity.text(), last.gap()));
      around.addAll(pieces.subList(quantity.to(), Math.min(pieces.size(), quantity.to() + 1)));
      revised(folded, around, words);
    }
  }

  /** Those of version 3 and later. */
  static void revised(TextPassage folded, List<TextPiece> pieces, Consumer<String> words) {
    new Spellings(folded, words, true).addPieces(pieces);
  }

  private void addPieces(List<TextPiece> pieces) {
    for (TextPiece piece : pieces) {
      if (piece.isUnspaced()) {
        addUnspaced(piece);
      } else {
        folded.point(piece);
        piece.queryWords(words);
      }
      if (piece.kind() == TextPiece.Kind.WORD) {
        takeApart(piece);
      } else {
        join();
      }
    }
    join();
  }

  private void addUnspaced(TextPiece run) {
    List<String> characters = run.characters();
    for (List<String> each : List.of(TextPiece.pairsOf(characters), characters)) {
      for (int i = 0, at = run.start(); i < each.size(); at += characters.get(i++).length()) {
        folded.point(at, at + each.get(i).length());
        words.accept(each.get(i));
      }
    }
  }

  private void takeApart(TextPiece piece) {
    String word = piece.text();
    int digits = Ascii.countDigits(word);
    boolean divisible = digits > 0 && digits < word.length() && DIVISIBLE.matcher(word).matches();
    int start = 0;
    firstParts.set(parts.size());
    for (int at = 1; at < word.length(); at++) {
      boolean apostrophe = word.charAt(at) == '\'' && at < word.length() - 2;
      if (apostrophe || (divisible && isNumeric(word, at - 1) != isNumeric(word, at))) {
        add(new Part(word.substring(start, at), false, Seam.TIGHT, piece));
        start = apostrophe ? at + 1 : at;
      }
    }
    add(new Part(word.substring(start).replace("'", ""), start == 0, seamAfter(piece), piece));
    if (piece.isPossessive()) {
      emit(word.replace("'", ""));
    }
    emitWithoutPoints(word);
  }

  private void add(Part part) {
    parts.add(part);
    if (!part.whole()) {
      emit(part.text());
    }
    if (part.seam() == Seam.INCHES) {
      folded.point(part.piece().start(), part.piece().endWithInchMark());
      emit("inch");
      emit(part.text() + "inch");
      emit(part.text() + "in");
    }
  }

  private static Seam seamAfter(TextPiece piece) {
    if (piece.hasInchMark()) {
      return Seam.INCHES;
    }
    if (piece.isLinked()) {
      return Seam.TIGHT;
    }
    return !piece.gap().isEmpty() && piece.gap().isBlank() ? Seam.SPACE : Seam.BREAK;
  }

  /** Joins each pair of neighbours, and each chain from its first part on. Then starts afresh. */
  private void join() {
    for (int first = 0; first < parts.size() - 1; first++) {
      boolean isWithinChain = first > 0 && isTight(first - 1) && !startsSize(first);
      int maxParts = isWithinChain ? 2 : MAX_JOINED_PARTS;
      joinFrom(first, Math.min(first + maxParts, parts.size()));
    }
    parts.clear();
    firstParts.clear();
  }

  /** From version 3 on, a size starts a chain of its own after a link: blue/30x40cm, bolt/m8x20. */
  private boolean startsSize(int index) {
    return isRevised
        && firstParts.get(index)
        && parts.get(index - 1).seam() == Seam.TIGHT
        && !isTimes(index - 1)
        && (isTimes(index + 1) || (!parts.get(index).whole() && isTimes(index + 2)));
  }

  private void joinFrom(int first, int limit) {
    String joined = parts.get(first).text();
    String linked = joined;
    boolean digitsMet = false;
    boolean spaceMet = false;
    for (int i = first; i + 1 < limit; i++) {
      Part left = parts.get(i);
      Part right = parts.get(i + 1);
      if (!isTight(i)) {
        if (spaceMet || !joinsAcrossSpace(left, right)) {
          return;
        }
        spaceMet = true;
      }
      folded.point(parts.get(first).piece().start(), right.piece().end());
      joined += right.text();
      boolean digitsMeet = left.endsWithDigit() && right.startsWithDigit();
      linked += digitsMeet ? NUMBER_LINK + right.text() : right.text();
      digitsMet |= digitsMeet;
      if (!digitsMet
          || !Ascii.isDigitAt(joined, 0)
          || Ascii.countDigits(joined) >= MIN_CODE_DIGITS) {
        emit(joined);
        emitWithoutPoints(joined);
      } else if (isRevised) {
        emit(linked);
      }
    }
  }

  /** A number joins the word on either side of it (iphone 13, 4 gb), but not part of a code. */
  private static boolean joinsAcrossSpace(Part left, Part right) {
    return left.seam() == Seam.SPACE
        && left.endsWithDigit() != right.startsWithDigit()
        && (left.endsWithDigit() ? right : left).whole();
  }

  /** Whether a part is in one chain with the next. A size is one chain, however it is spaced. */
  private boolean isTight(int index) {
    return parts.get(index).seam() == Seam.TIGHT || isTimes(index) || isTimes(index + 1);
  }

  private boolean isTimes(int index) {
    return index > 0
        && index + 1 < parts.size()
        && parts.get(index).text().equals("x")
        && parts.get(index - 1).endsWithDigit()
        && parts.get(index + 1).startsWithDigit();
  }

  /** In a long code, as against a number or a size, points are only separators: 0.601.902.100. */
  static String withoutSeparators(String word) {
    int point = word.indexOf('.');
    boolean isCode =
        point >= 0
            && (!Ascii.isDigitAt(word, 0) || word.lastIndexOf('.') > point)
            && word.indexOf('x', 1) < 0
            && Ascii.countDigits(word) >= MIN_CODE_DIGITS;
    return isCode ? word.replace(".", "") : word;
  }

  private void emitWithoutPoints(String word) {
    String bare = withoutSeparators(word);
    if (bare.length() < word.length()) {
      emit(bare);
    }
  }

  private void emit(String word) {
    if (!word.isEmpty() && word.length() <= WordSplitter.MAX_WORD_CHARS) {
      words.accept(Plurals.fold(word));
    }
  }

  private static boolean isNumeric(String word, int at) {
    return Ascii.isDigitAt(word, at) || word.charAt(at) == '.' || word.charAt(at) == '/';
  }
}
