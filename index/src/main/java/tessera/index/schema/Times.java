package tessera.index.schema;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.OptionalLong;

/**
 * Reads RFC 3339 times. The JDK's ISO formats are a different language: they take a time with no
 * seconds, and refuse a tenth fractional digit and most leap seconds.
 */
public final class Times {
  // Shapes, in which 0 stands for any digit. A regular expression took a tenth of all parsing.
  private static final String DATE = "0000-00-00";
  private static final String CLOCK = "00:00:00";
  private static final String OFFSET = "00:00";

  private static final int CLOCK_AT = DATE.length() + 1;
  private static final int FRACTION_AT = CLOCK_AT + CLOCK.length();

  private Times() {}

  /** Microseconds since 1970, finer digits dropped; empty if this is no RFC 3339 time. */
  public static OptionalLong epochMicros(String time) {
    if (time.length() <= FRACTION_AT
        || !hasShape(time, 0, DATE)
        || "Tt ".indexOf(time.charAt(DATE.length())) < 0
        || !isClock(time, CLOCK_AT, CLOCK)
        || pair(time, 17) > 60) {
      return OptionalLong.empty();
    }
    int zone = time.charAt(FRACTION_AT) == '.' ? skipDigits(time, FRACTION_AT + 1) : FRACTION_AT;
    if (zone == FRACTION_AT + 1 || !isZone(time, zone)) {
      return OptionalLong.empty();
    }
    long days;
    try {
      int year = pair(time, 0) * 100 + pair(time, 2);
      days = LocalDate.of(year, pair(time, 5), pair(time, 8)).toEpochDay();
    } catch (DateTimeException e) {
      return OptionalLong.empty();
    }
    long minutes = days * 24 * 60 + minutes(time, CLOCK_AT);
    if (zone + 1 < time.length()) {
      minutes += (time.charAt(zone) == '-' ? 1 : -1) * minutes(time, zone + 1);
    }
    long micros = pair(time, 17);
    for (int at = FRACTION_AT + 1; at <= FRACTION_AT + 6; at++) {
      micros = 10 * micros + (at < zone ? time.charAt(at) - '0' : 0);
    }
    // A leap second is the last instant of its minute, which keeps the order of times.
    return OptionalLong.of(minutes * 60_000_000 + Math.min(micros, 59_999_999));
  }

  /** Whether the rest of a time is Z or an offset. */
  private static boolean isZone(String time, int at) {
    int length = time.length() - at;
    return length == 1
        ? time.charAt(at) == 'Z' || time.charAt(at) == 'z'
        : length == 1 + OFFSET.length()
            && (time.charAt(at) == '+' || time.charAt(at) == '-')
            && isClock(time, at + 1, OFFSET);
  }

  private static boolean isClock(String time, int at, String shape) {
    return hasShape(time, at, shape) && pair(time, at) < 24 && pair(time, at + 3) < 60;
  }

  private static boolean hasShape(String time, int at, String shape) {
    for (int i = 0; i < shape.length(); i++) {
      char found = time.charAt(at + i);
      if (shape.charAt(i) == '0' ? !isDigit(found) : found != shape.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private static int skipDigits(String time, int from) {
    int at = from;
    while (at < time.length() && isDigit(time.charAt(at))) {
      at++;
    }
    return at;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static long minutes(String time, int at) {
    return pair(time, at) * 60L + pair(time, at + 3);
  }

  private static int pair(String time, int at) {
    return 10 * (time.charAt(at) - '0') + time.charAt(at + 1) - '0';
  }
}
