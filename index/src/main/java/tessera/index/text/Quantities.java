package tessera.index.text;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbers and sizes in folded text, and gives each its plain spellings: without needless
 * zeros, thousands not grouped, and a bare x between sides. Those come from one reading, so any
 * differences combine. Every number starts a reading of its own, so no neighbour hides it.
 */
final class Quantities {
  /**
   * One spelling of a range of pieces, which may be the written one.
   *
   * @param to exclusive
   * @param before what the first piece has before the quantity
   * @param after what the last has after it
   */
  record Spelling(int from, int to, String before, String plain, String after, boolean isWritten) {
    String text() {
      return before + plain + after;
    }

    boolean isSize() {
      return plain.indexOf('x') >= 0;
    }
  }

  /** A number or a size, in three spellings. 1.250 is a decimal in one, and a thousand in one. */
  private record Reading(int end, String written, String decimal, String grouped) {
    Reading times(Reading side) {
      return new Reading(
          side.end,
          written + "x" + side.written,
          decimal + "x" + side.decimal,
          grouped + "x" + side.grouped);
    }
  }

  private static final int MAX_SIDES = 3;
  private static final int MAX_GROUPS = 4;

  private static final Pattern NUMBER = Pattern.compile("\\d++(?:\\.\\d++)*+");
  private static final Pattern FRACTION = Pattern.compile("(\\d\\d?)/(\\d\\d?)(?!\\.?\\d)");
  private static final Pattern FIRST_GROUP = Pattern.compile("[1-9]\\d{0,2}");
  private static final Pattern NEXT_GROUP = Pattern.compile(" (\\d{3}(?:\\.\\d++)?+)(?!\\.?\\d)");
  private static final Pattern POINT_GROUPS = Pattern.compile("[1-9]\\d{0,2}(?:\\.\\d{3}){1,3}");
  private static final Pattern FEET = Pattern.compile("'(?!['a-z])");
  private static final Pattern TIMES =
      Pattern.compile("(?: ?(?:([a-z]{1,12}?)|\"|''?))?? {0,3}[x*] {0,3}(?=\\d)");

  /** The most chars that {@link #TIMES} takes before its sign. */
  private static final int MAX_BEFORE_TIMES = 16;

  private final String text;
  private final List<TextPiece> pieces;
  private final Consumer<Spelling> spellings;

  private Quantities(String text, List<TextPiece> pieces, Consumer<Spelling> spellings) {
    this.text = text;
    this.pieces = pieces;
    this.spellings = spellings;
  }

  /**
   * Takes linear time, since a quantity has few sides and groups.
   *
   * @param readsAll once it is false, each number is read by itself
   */
  static void read(
      String folded,
      List<TextPiece> pieces,
      BooleanSupplier readsAll,
      Consumer<Spelling> spellings) {
    Quantities quantities = new Quantities(folded, pieces, spellings);
    for (int at = 0; at < folded.length(); ) {
      if (!Ascii.isDigitAt(folded, at)) {
        at++;
      } else {
        at = readsAll.getAsBoolean() ? quantities.readFrom(at, true) : quantities.readAlone(at);
      }
    }
  }

  /** Passes over a number that has no other spelling. Returns its end. */
  private int readAlone(int start) {
    int end = start;
    while (Ascii.isDigitAt(text, end)) {
      end++;
    }
    boolean isPlain =
        text.charAt(start) != '0' && (end == text.length() || "./'".indexOf(text.charAt(end)) < 0);
    return isPlain ? end : readFrom(start, false);
  }

  /** Returns the end of the first number. */
  private int readFrom(int start, boolean readsAll) {
    boolean inWord = start > 0 && Ascii.isLetter(text.charAt(start - 1));
    List<Reading> readings = numbersAt(start, inWord);
    int next = readings.getFirst().end;
    if (inWord && text.charAt(start - 1) == 'x' && Ascii.isDigitAt(text, start - 2)) {
      return next;
    }
    if (!readsAll) {
      give(start, readings.getFirst());
      return next;
    }
    for (int sides = 1; !readings.isEmpty(); sides++) {
      readings.forEach(reading -> give(start, reading));
      Reading longest = readings.getLast();
      Matcher times = sides < MAX_SIDES ? match(TIMES, longest.end, "x*", MAX_BEFORE_TIMES) : null;
      if (times == null) {
        break;
      }
      boolean goesOn = times.group(1) == null || MeasureUnits.isLength(times.group(1));
      readings =
          goesOn ? numbersAt(times.end(), false).stream().map(longest::times).toList() : List.of();
    }
    return next;
  }

  /** The number that starts at a digit, and then that with each further group of three. */
  private List<Reading> numbersAt(int start, boolean inWord) {
    Matcher fraction = match(FRACTION, start, "/", 2);
    if (fraction != null && Symbols.isFraction(fraction.group(1), fraction.group(2))) {
      return List.of(
          new Reading(fraction.end(), fraction.group(), fraction.group(), fraction.group()));
    }
    Matcher first = at(NUMBER, start);
    var _ = first.lookingAt();
    String number = first.group();
    List<Reading> readings = new ArrayList<>(List.of(reading(number, first.end(), inWord)));
    if (!inWord
        && Ascii.isDigitAt(text, first.end() + 1)
        && FIRST_GROUP.matcher(number).matches()) {
      for (Matcher group = at(NEXT_GROUP, first.end());
          readings.size() < MAX_GROUPS && group.lookingAt();
          group = at(NEXT_GROUP, group.end())) {
        number += group.group(1);
        readings.add(reading(number, group.end(), false));
      }
    }
    return readings;
  }

  private static Reading reading(String number, int end, boolean inWord) {
    boolean groups = number.indexOf('.') >= 0 && POINT_GROUPS.matcher(number).matches();
    // Nobody writes ten as 10.000.
    String decimal = groups && number.endsWith(".000") ? number : withoutZeros(number, inWord);
    return new Reading(end, number, decimal, groups ? number.replace(".", "") : decimal);
  }

  /** The zeros of a code such as A0123 stay, and so do those before a single digit. */
  private static String withoutZeros(String number, boolean inWord) {
    int point = number.indexOf('.');
    if (point != number.lastIndexOf('.')) {
      return number;
    }
    int start = 0;
    while (!inWord && start < number.length() && number.charAt(start) == '0') {
      start++;
    }
    int end = number.length();
    while (point >= 0 && end > point && (number.charAt(end - 1) == '0' || end == point + 1)) {
      end--;
    }
    return number.substring(Ascii.isDigitAt(number, start + 1) && start != point ? start : 0, end);
  }

  private void give(int start, Reading reading) {
    int from = pieceAt(start);
    int last = pieceAt(reading.end - 1);
    if (from < 0 || pieces.get(from).end() <= start || pieces.get(last).end() < reading.end) {
      return; // The digit of a keycap is part of an emoji.
    }
    String before = text.substring(pieces.get(from).start(), start);
    String after = text.substring(reading.end, pieces.get(last).end());
    Set<String> plains = new LinkedHashSet<>();
    for (String plain : List.of(reading.written, reading.decimal, reading.grouped)) {
      plains.add(plain);
      if (match(FEET, reading.end, "'", 0) != null) {
        plains.add(plain + "ft");
      }
    }
    for (String plain : plains) {
      boolean isWritten = plain.length() == reading.end - start && text.startsWith(plain, start);
      Spelling spelling = new Spelling(from, last + 1, before, plain, after, isWritten);
      if (spelling.text().length() <= WordSplitter.MAX_WORD_CHARS) {
        spellings.accept(spelling);
      }
    }
  }

  /** The last that starts no later, or -1. */
  private int pieceAt(int index) {
    int low = 0;
    for (int high = pieces.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (pieces.get(middle).start() <= index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /**
   * Null unless a pattern matches at an index. It needs one of some signs after at most so many
   * chars.
   */
  private @Nullable Matcher match(Pattern pattern, int index, String signs, int mostBefore) {
    for (int at = index; at <= index + mostBefore && at < text.length(); at++) {
      if (signs.indexOf(text.charAt(at)) >= 0) {
        Matcher matcher = at(pattern, index);
        return matcher.lookingAt() ? matcher : null;
      }
    }
    return null;
  }

  private Matcher at(Pattern pattern, int index) {
    return pattern.matcher(text).region(index, text.length());
  }
}
