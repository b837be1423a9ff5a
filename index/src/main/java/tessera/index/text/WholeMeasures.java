package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * "1 1/2" is found by 1 and by 1/2, since it may be two numbers. So from analysis 6 on, each
 * measure that could be such a piece has one more word, which says that it stands whole. A query
 * ranks by that word, and never needs it.
 */
public final class WholeMeasures {
  /** No query's word or start has it. */
  private static final String MARK = "=";

  /**
   * The number before a fraction is no whole number if it ends a code or a fraction: M8, #8, 1/4.
   * That of a pipe's thread is one, as in G1 1/2, and so is that of the French 1"1/2.
   */
  private static final Pattern FRACTION =
      Pattern.compile(
          "(?:(?:(?<![\\w./#])|(?<=[\\W\\d]x|^x)|(?<=(?<!\\w)(?:g|r|rc|rp)))"
              + "(\\d{1,3})(?:-\\s*+|\\s++|\"|''))?"
              + "(?<![\\d.])(?<!\\d/)(\\d\\d?)/(\\d\\d?)(?![./]?\\d)");

  private static final int MAX_WHOLE_DIGITS = 2;

  /** Those that are counted in halves and quarters, each by its first name. */
  private static final Set<String> UNITS =
      Set.of("inch", "ft", "yd", "gal", "qt", "pint", "cup", "oz", "lb", "ton", "hp");

  /** A range of a folded text, and its word. */
  private record Measure(int start, int end, String word) {}

  private WholeMeasures() {}

  public static boolean isOne(String word) {
    return word.startsWith(MARK);
  }

  static void index(TextPassage folded, List<TextPiece> pieces, Consumer<String> words) {
    for (Measure measure : in(folded.text, pieces)) {
      folded.point(measure.start, measure.end);
      words.accept(measure.word);
    }
  }

  /** A query's whole words, given its codes. A measure takes the place of one such as 1-1/2. */
  static List<Alternative> with(List<Alternative> codes, QueryText query) {
    List<TextPiece> pieces = query.pieces();
    List<Measure> measures = in(query.folded, pieces);
    if (measures.isEmpty() || measures.size() > Codes.MAX_CODES) {
      return codes;
    }
    List<Alternative> all = new ArrayList<>(codes);
    for (Measure measure : measures) {
      int from =
          query.firstWordOf(
              (int) pieces.stream().filter(one -> one.end() <= measure.start).count());
      int to =
          query.firstWordOf((int) pieces.stream().filter(one -> one.start() < measure.end).count());
      if (from < to) {
        all.removeIf(
            code -> code.from() >= from && code.to() <= to && !isOne(code.words().getFirst()));
        all.add(new Alternative(from, to, List.of(measure.word)));
      }
    }
    return all;
  }

  private static List<Measure> in(String folded, List<TextPiece> pieces) {
    List<Measure> measures = new ArrayList<>(0);
    if (folded.indexOf('/') >= 0) {
      for (Matcher found = FRACTION.matcher(folded); found.find(); ) {
        if (Symbols.isFraction(found.group(2), found.group(3))) {
          String whole = found.group(1) == null ? "" : found.group(1) + "-";
          String word = MARK + whole + found.group(2) + "/" + found.group(3);
          measures.add(new Measure(found.start(), found.end(), word));
        }
      }
    }
    int fractions = measures.size();
    for (int i = 0, next = 0; i < pieces.size(); i++) {
      int start = pieces.get(i).start();
      while (next < fractions && measures.get(next).start < start) {
        next++;
      }
      if (next == fractions || measures.get(next).start != start) {
        addWithUnit(pieces, i, measures);
      }
    }
    return measures;
  }

  private static void addWithUnit(List<TextPiece> pieces, int index, List<Measure> measures) {
    TextPiece piece = pieces.get(index);
    int digits = 0;
    while (Ascii.isDigitAt(piece.text(), digits)) {
      digits++;
    }
    boolean isDenominator =
        index > 0
            && pieces.get(index - 1).endsWithDigit()
            && pieces.get(index - 1).gap().equals("/");
    if (digits == 0 || digits > MAX_WHOLE_DIGITS || isDenominator) {
      return;
    }
    String name = piece.text().substring(digits);
    int end = piece.end();
    if (name.isEmpty() && (piece.hasInchMark() || piece.gap().startsWith("'"))) {
      name = piece.hasInchMark() ? "inch" : "ft";
    } else if (name.isEmpty()
        && index + 1 < pieces.size()
        && (piece.gap().equals(" ") || piece.gap().equals("-"))) {
      name = pieces.get(index + 1).text();
      end = pieces.get(index + 1).end();
    }
    if (!name.isEmpty()) {
      List<String> names = MeasureUnits.namesOf(name);
      String unit = names.isEmpty() ? Plurals.fold(name) : names.getFirst();
      if (UNITS.contains(unit) && !isTwoInOne(pieces, index)) {
        measures.add(
            new Measure(piece.start(), end, MARK + piece.text().substring(0, digits) + unit));
      }
    }
  }

  private static boolean isTwoInOne(List<TextPiece> pieces, int index) {
    return index + 2 < pieces.size()
        && pieces.get(index + 1).text().equals("in")
        && pieces.get(index + 2).text().equals("1");
  }
}
