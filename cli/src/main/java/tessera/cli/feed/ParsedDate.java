package tessera.cli.feed;

import static tessera.cli.feed.Dialect.DateStyle.DMY;
import static tessera.cli.feed.Dialect.DateStyle.MDY;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.index.schema.Times;

/**
 * A date, and perhaps a time, as people write them, with every meaning that they could have.
 *
 * @param readings the date, by each order of day and month with which it makes sense
 */
record ParsedDate(Map<DateStyle, LocalDate> readings, LocalTime time, @Nullable ZoneOffset offset) {
  private static final int MAX_CHARS = 100;
  private static final Pattern PARTS =
      Pattern.compile(
          "(?i)(?<date>.*?\\d)(?:(?:T|,? +)(?<time>\\d\\d?:\\d\\d(?::\\d\\d(?:[.,]\\d{1,9})?)?)"
              + " ?(?<half>[AP]M)? ?(?<zone>UTC|GMT|Z)?(?<offset>[+-]\\d\\d(?::?\\d\\d)?)?)?");
  private static final Pattern TWO_TIMES =
      Pattern.compile("(?<year>\\d{4}-)?.* (?<from>\\d\\d?:\\d\\d)-(?<to>\\d\\d(?::\\d\\d)?)");
  private static final Pattern COUNT = Pattern.compile("-?\\d{1,15}");

  /** Such as {@code 20260131}, perhaps with a time. */
  private static final Pattern WITHOUT_GAPS =
      Pattern.compile(
          "(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(([01]\\d|2[0-3])([0-5]\\d){0,2})?");

  private static final Pattern GAPS = Pattern.compile("[-/., ]+");
  private static final List<DateTimeFormatter> EITHER_ORDER =
      Stream.of("uuuu M d", "[EEE ]d MMM uuuu", "d MMMM uuuu", "[EEE ]MMM d uuuu", "MMMM d uuuu")
          .map(ParsedDate::format)
          .toList();
  private static final Map<DateStyle, DateTimeFormatter> ONE_ORDER =
      Map.of(DMY, format("d M uuuu"), MDY, format("M d uuuu"));
  private static final DateTimeFormatter OF_12_HOURS = format("hh:mm[:ss[.SSS]]a");

  /** Whether a node takes it as it is. */
  static boolean isRfc3339(String text) {
    return Times.epochMicros(text).isPresent();
  }

  static boolean isCount(String text) {
    return COUNT.matcher(text).matches();
  }

  /** The unit in which a count from 1970 is a time from 1973 to 2286, unless it spells a date. */
  static Optional<DateStyle> likelyUnitOf(String count) {
    if (count.startsWith("-") || WITHOUT_GAPS.matcher(count).matches()) {
      return Optional.empty();
    }
    return switch (count.length()) {
      case 9, 10 -> Optional.of(DateStyle.SECONDS);
      case 12, 13 -> Optional.of(DateStyle.MILLIS);
      default -> Optional.empty();
    };
  }

  static Optional<ParsedDate> parse(String text) {
    String folded = ParsedNumber.folded(text);
    Matcher parts = PARTS.matcher(folded);
    if (text.length() > MAX_CHARS || !parts.matches() || mayBeRange(folded)) {
      return Optional.empty();
    }
    Map<DateStyle, LocalDate> readings = dates(GAPS.matcher(parts.group("date")).replaceAll(" "));
    try {
      return Optional.of(new ParsedDate(readings, time(parts), offset(parts)))
          .filter(moment -> !moment.readings.isEmpty());
    } catch (DateTimeException e) {
      return Optional.empty();
    }
  }

  /** As in {@code 09:30-10:30}. Programs write an offset like that only with the year first. */
  private static boolean mayBeRange(String text) {
    Matcher times = TWO_TIMES.matcher(text);
    return times.matches()
        && (times.group("year") == null
            || times.group("to").compareTo(padded(times.group("from"))) > 0);
  }

  private static String padded(String time) {
    return (time.indexOf(':') == 1 ? "0" : "") + time;
  }

  private static Map<DateStyle, LocalDate> dates(String date) {
    Optional<LocalDate> plain =
        EITHER_ORDER.stream().flatMap(format -> date(format, date).stream()).findFirst();
    Map<DateStyle, LocalDate> readings = new EnumMap<>(DateStyle.class);
    ONE_ORDER.forEach(
        (style, format) ->
            plain.or(() -> date(format, date)).ifPresent(found -> readings.put(style, found)));
    return readings;
  }

  private static Optional<LocalDate> date(DateTimeFormatter format, String text) {
    // Most formats do not fit, and finding that out by an exception is slow.
    if (format.parseUnresolved(text, new ParsePosition(0)) == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(LocalDate.parse(text, format));
    } catch (DateTimeException e) {
      return Optional.empty();
    }
  }

  private static LocalTime time(Matcher parts) {
    String time = parts.group("time");
    if (time == null) {
      return LocalTime.MIDNIGHT;
    }
    String padded = padded(time).replace(',', '.');
    String half = parts.group("half");
    return half == null ? LocalTime.parse(padded) : LocalTime.parse(padded + half, OF_12_HOURS);
  }

  private static @Nullable ZoneOffset offset(Matcher parts) {
    if (parts.group("offset") != null) {
      return ZoneOffset.of(parts.group("offset"));
    }
    return parts.group("zone") == null ? null : ZoneOffset.UTC;
  }

  private static DateTimeFormatter format(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
