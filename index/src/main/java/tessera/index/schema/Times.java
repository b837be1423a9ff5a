package tessera.index.schema;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads RFC 3339 times. The JDK's ISO formats are a different language: they take a time with no
 * seconds, and refuse a tenth fractional digit and most leap seconds.
 */
final class Times {
  private static final Pattern RFC_3339 =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d[Tt ](?:[01]\\d|2[0-3]):[0-5]\\d:(?:[0-5]\\d|60)"
              + "(?:\\.(\\d{1,6})\\d*+)?(?:[Zz]|([+-])(?:[01]\\d|2[0-3]):[0-5]\\d)");
  private static final int FRACTION = 1;
  private static final int OFFSET_SIGN = 2;

  private Times() {}

  /** Microseconds since 1970, finer digits dropped; empty if this is no RFC 3339 time. */
  static OptionalLong epochMicros(String time) {
    Matcher parts = RFC_3339.matcher(time);
    if (!parts.matches()) {
      return OptionalLong.empty();
    }
    long days;
    try {
      int year = pair(time, 0) * 100 + pair(time, 2);
      days = LocalDate.of(year, pair(time, 5), pair(time, 8)).toEpochDay();
    } catch (DateTimeException e) {
      return OptionalLong.empty();
    }
    long minutes = days * 24 * 60 + minutes(time, 11);
    int sign = parts.start(OFFSET_SIGN);
    if (sign >= 0) {
      minutes += (time.charAt(sign) == '-' ? 1 : -1) * minutes(time, sign + 1);
    }
    String fraction = parts.group(FRACTION);
    long micros = fraction == null ? 0 : Long.parseLong((fraction + "00000").substring(0, 6));
    // A leap second is the last instant of its minute, which keeps the order of times.
    micros = Math.min(pair(time, 17) * 1_000_000L + micros, 59_999_999);
    return OptionalLong.of(minutes * 60_000_000 + micros);
  }

  private static long minutes(String time, int at) {
    return pair(time, at) * 60L + pair(time, at + 3);
  }

  private static int pair(String time, int at) {
    return Integer.parseInt(time, at, at + 2, 10);
  }
}
