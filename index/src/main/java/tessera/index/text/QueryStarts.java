package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The longer words that the last few of an unfinished query may together be the start of. */
final class QueryStarts {
  /** "10,0" is on the way to 10,000 as well as to 10,05, and "1,250,0" may be a list or not. */
  private static final Pattern HALF_GROUPED =
      Pattern.compile(
          "(?:(?<![\\w.,])|(?<=\\dx))[1-9]\\d{0,2}([.,])(?:\\d{3}\\1){0,5}(?:\\d{1,3}$|\\d{3}(?=[.,]$))");

  /** "3/1" is on the way to 3/16. */
  private static final Pattern HALF_FRACTION = Pattern.compile("(?<![\\w.,])\\d\\d?/\\d$");

  private static final Pattern HALF_SIZE = Pattern.compile("x\\d\\d?/\\d$");

  private final QueryText query;
  private final List<Alternative> starts = new ArrayList<>(0);

  private QueryStarts(QueryText query) {
    this.query = query;
  }

  static List<Alternative> of(QueryText query) {
    QueryStarts all = new QueryStarts(query);
    if (!Folding.isAscii(query.written) || Ascii.hasDigit(query.written)) {
      all.addNumbers();
    }
    all.addJoins();
    all.addSize();
    return all.starts;
  }

  private void addNumbers() {
    String typed = Folding.keepingAccents(query.written);
    Matcher number = HALF_GROUPED.matcher(typed);
    if (number.find()) {
      String sides = sidesBefore(typed, number.start());
      add(
          sides + number.group(),
          query.analysis.fold(sides) + number.group().replace(number.group(1), ""));
    }
    Matcher fraction = HALF_FRACTION.matcher(typed);
    if (fraction.find()) {
      add(fraction.group(), fraction.group());
    }
  }

  /** The "1,000x" of "1,000x2,0", which is of one word with the number. Else empty. */
  private static String sidesBefore(String typed, int number) {
    if (!Ascii.isDigitAt(typed, number - 2) || !isTimes(typed.charAt(number - 1))) {
      return "";
    }
    int start = number;
    while (start > 0 && (isTimes(typed.charAt(start - 1)) || isInWord(typed, start - 1))) {
      start--;
    }
    return typed.substring(start, number);
  }

  private static boolean isTimes(char c) {
    return c == 'x' || c == '×';
  }

  private static boolean isInWord(String typed, int at) {
    return Ascii.isDigitAt(typed, at)
        || Ascii.isLetter(typed.charAt(at))
        || (".,".indexOf(typed.charAt(at)) >= 0 && Ascii.isDigitAt(typed, at - 1));
  }

  /** The last letter of a run of Thai, or the like, may yet get its marks. */
  static List<Alternative> ofUnspaced(QueryText query, boolean unfinished) {
    TextPiece last = query.pieces().getLast();
    int count = query.words().size();
    return unfinished
            && query.analysis.isRevised()
            && last.isUnspaced()
            && WordSplitter.takesMarks(last.text().codePointBefore(last.text().length()))
        ? List.of(new Alternative(count - 1, count, List.of(query.words().getLast().word())))
        : List.of();
  }

  /** "10x3/1" is on the way to 10x3/16, which from version 3 on is one word. */
  private void addSize() {
    List<TextPiece> pieces = query.pieces();
    int last = pieces.size() - 1;
    if (query.analysis.isRevised() && last > 0 && pieces.get(last - 1).gap().equals("/")) {
      String size = pieces.get(last - 1).typed() + "/" + pieces.get(last).typed();
      if (HALF_SIZE.matcher(size).find()) {
        starts.add(
            new Alternative(query.firstWordOf(last - 1), query.words().size(), List.of(size)));
      }
    }
  }

  /** Takes the end of the query. */
  private void add(String end, String start) {
    int count = query.words().size();
    int from = Math.max(0, count - query.formsOf(query.analysis.fold(end)).size());
    if (from < count && !start.equals(query.words().getLast().typed())) {
      starts.add(new Alternative(from, count, List.of(start)));
    }
  }

  /** "wi-f" is on the way to "wifi". */
  private void addJoins() {
    List<TextPiece> pieces = query.pieces();
    String joined = pieces.getLast().typed();
    int least = Math.max(0, pieces.size() - QueryText.MAX_JOINED_PIECES);
    for (int first = pieces.size() - 2; first >= least && query.joinsNext(first); first--) {
      joined = pieces.get(first).typed() + joined;
      if (joined.length() <= WordSplitter.MAX_WORD_CHARS) {
        starts.add(
            new Alternative(query.firstWordOf(first), query.words().size(), List.of(joined)));
      }
    }
  }
}
