package tessera.cli;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations such as {@code 500ms} and sizes such as {@code 20GiB}. */
final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,18})([A-Za-z]+)");

  record Size(long bytes) {}

  private record Unit(String symbol, long factor) {}

  private static final List<Unit> MILLIS =
      List.of(
          new Unit("ms", 1), new Unit("s", 1000), new Unit("m", 60_000), new Unit("h", 3_600_000));
  private static final List<Unit> BYTES =
      List.of(
          new Unit("B", 1),
          new Unit("KiB", 1L << 10),
          new Unit("MiB", 1L << 20),
          new Unit("GiB", 1L << 30),
          new Unit("TiB", 1L << 40));

  /** Far from overflow, even after a few such have been added up in nanoseconds. */
  private static final long MAX_MILLIS = Duration.ofDays(365).toMillis();

  private Units() {}

  static Duration parseDuration(String text) {
    return Duration.ofMillis(parse(text, MILLIS, MAX_MILLIS, "duration such as 500ms, 5s or 10m"));
  }

  static Size parseSize(String text) {
    return new Size(parse(text, BYTES, 1L << 60, "size such as 256MiB or 20GiB"));
  }

  private static long parse(String text, List<Unit> units, long max, String kind) {
    Matcher parts = QUANTITY.matcher(text);
    for (Unit unit : units) {
      if (parts.matches() && parts.group(2).equals(unit.symbol)) {
        long count = Long.parseLong(parts.group(1));
        if (count == 0 || count > max / unit.factor) {
          throw new IllegalArgumentException(
              "'"
                  + text
                  + "' is not from 1"
                  + units.getFirst().symbol
                  + " to "
                  + exact(max, units));
        }
        return count * unit.factor;
      }
    }
    throw new IllegalArgumentException("'" + text + "' is not a " + kind);
  }

  static String format(Duration duration) {
    return exact(duration.toMillis(), MILLIS);
  }

  static String format(Size size) {
    return exact(size.bytes, BYTES);
  }

  private static String exact(long amount, List<Unit> units) {
    Unit unit = units.stream().filter(each -> amount % each.factor == 0).toList().getLast();
    return amount / unit.factor + unit.symbol;
  }

  /** A size for reading, not for passing back as an option. */
  static String roughly(long bytes) {
    Unit unit = BYTES.stream().filter(each -> each.factor <= Math.max(1, bytes)).toList().getLast();
    return unit.factor == 1
        ? bytes + " B"
        : String.format(Locale.ROOT, "%.1f %s", (double) bytes / unit.factor, unit.symbol);
  }
}
