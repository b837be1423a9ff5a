package tessera.cli.feed;

import static tessera.cli.feed.Dialect.DecimalMark.COMMA;
import static tessera.cli.feed.Dialect.DecimalMark.POINT;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.cli.feed.Dialect.DecimalMark;

/**
 * A number as people write it, with every meaning that it could have.
 *
 * @param currency the sign or code beside it, in upper case; empty if there is none
 * @param readings its JSON, by each decimal mark with which it makes sense
 */
record ParsedNumber(String currency, Map<DecimalMark, String> readings) {
  private static final int MAX_CHARS = 1000;

  /** Nearly every number is such JSON already, and has only that meaning. */
  private static final Pattern USUAL = Pattern.compile("(0|[1-9]\\d*)(\\.(\\d\\d?|\\d{4,}))?");

  /** The dash of {@code 19,-}. */
  private static final Pattern NO_CENTS = Pattern.compile("(?<=\\d[.,])[-–—]{1,2}+(?!\\d)");

  private static final Pattern PARTS =
      Pattern.compile(
          "(?<sign>[+-]?) *(?<before>[\\p{L}\\p{Sc}]*)(?<gap> *)(?<late>-?)"
              + "(?<digits>[.,]?\\d(?:[\\d.,' ]*\\d)?)(?<exponent>[eE][+-]?\\d{1,9})?"
              + " *(?<after>[\\p{L}\\p{Sc}]*)");
  private static final Map<DecimalMark, Pattern> DIGITS =
      Map.of(POINT, digits(",", "\\."), COMMA, digits(".", ","));

  static Optional<ParsedNumber> parse(String text) {
    if (text.length() > MAX_CHARS) {
      return Optional.empty();
    }
    if (USUAL.matcher(text).matches()) {
      return Optional.of(
          new ParsedNumber(
              "", text.indexOf('.') < 0 ? Map.of(POINT, text, COMMA, text) : Map.of(POINT, text)));
    }
    String plain = NO_CENTS.matcher(folded(text)).replaceFirst("00");
    Matcher parts = PARTS.matcher(plain.replace('−', '-').replace('’', '\''));
    if (!parts.matches() || hasBoth(parts, "before", "after") || hasBoth(parts, "sign", "late")) {
      return Optional.empty();
    }
    String written = parts.group("before") + parts.group("after");
    String currency = written.toUpperCase(Locale.ROOT);
    if ((!written.isEmpty() && !Currencies.isName(written)) || hasDoubtfulMark(parts)) {
      return Optional.empty();
    }
    String sign = (parts.group("sign") + parts.group("late")).equals("-") ? "-" : "";
    String exponent = parts.group("exponent") == null ? "" : parts.group("exponent");
    Map<DecimalMark, String> readings = new EnumMap<>(DecimalMark.class);
    DIGITS.forEach(
        (mark, pattern) -> {
          Matcher digits = pattern.matcher(parts.group("digits"));
          if (digits.matches()) {
            readings.put(mark, sign + json(digits) + exponent);
          }
        });
    return readings.isEmpty()
        ? Optional.empty()
        : Optional.of(new ParsedNumber(currency, readings));
  }

  /** With plain digits and spaces for wide ones. Raised digits, as in {@code 19⁹⁹}, stay. */
  static String folded(String text) {
    return text.codePoints().anyMatch(each -> Character.getType(each) == Character.OTHER_NUMBER)
        ? text
        : Normalizer.normalize(text, Normalizer.Form.NFKC).strip();
  }

  /**
   * Whether a reading has just the three decimal places that could also be a group of thousands.
   */
  static boolean hasThreePlaces(String json) {
    return json.indexOf('.') >= 0 && json.indexOf('.') == json.length() - 4;
  }

  private static boolean hasDoubtfulMark(Matcher parts) {
    boolean startsWithMark =
        !parts.group("late").isEmpty() || !Character.isDigit(parts.group("digits").charAt(0));
    return startsWithMark
        && !parts.group("before").isEmpty()
        && !Currencies.ownsNoMark(parts.group("before"), !parts.group("gap").isEmpty());
  }

  private static boolean hasBoth(Matcher parts, String one, String other) {
    return !parts.group(one).isEmpty() && !parts.group(other).isEmpty();
  }

  /** Whole digits may be in threes, or in twos and a last three as in India. */
  private static Pattern digits(String group, String mark) {
    String grouped = "[1-9]\\d{0,2}(?<by>[" + group + "' ])(?:\\d{2,3}\\k<by>)*\\d{3}";
    return Pattern.compile("(?<whole>\\d*|" + grouped + ")(?:" + mark + "(?<fraction>\\d+))?");
  }

  private static String json(Matcher digits) {
    String whole = digits.group("whole");
    if (digits.group("by") != null) {
      whole = whole.replace(digits.group("by"), "");
    } else if (whole.isEmpty() || whole.startsWith("0")) {
      whole = new BigDecimal("0" + whole).toString();
    }
    return digits.group("fraction") == null ? whole : whole + "." + digits.group("fraction");
  }
}
