package tessera.cli.feed;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of currencies that may stand beside a price. Other letters may change its amount. */
final class Currencies {
  private static final Set<String> CODES =
      Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(toUnmodifiableSet());
  private static final Set<String> ABBREVIATIONS =
      Set.of("KR", "ZŁ", "KČ", "FT", "LEI", "FR", "RP", "RS", "RM", "円", "元");

  private static final int MAX_NAME_CHARS = 5;

  /** Codes that a catalogue uses as words or sizes too. */
  private static final Set<String> WORDS =
      Set.of("ALL", "AMD", "BOB", "CUP", "GEL", "MOP", "PEN", "PHP", "TOP", "XXX");

  /** Not any letters, since those of {@code 45k€} or {@code 3 M$} are a scale. */
  private static final Set<String> LOCAL_SIGNS =
      Set.of(
          "A$", "AR$", "AU$", "AUS$", "BZ$", "C$", "CA$", "CAN$", "CDN$", "CL$", "COL$", "EC$",
          "HK$", "J$", "MEX$", "MX$", "N$", "NT$", "NZ$", "R$", "RD$", "S$", "SG$", "TT$", "U$",
          "US$", "CN¥", "JP¥", "E£", "GB£", "UK£");

  private static final Pattern SIGN = Pattern.compile("(?<code>[A-Z]{3})?\\p{Sc}");

  /** As markets write pence and cents: {@code GBp}, {@code ZAc}, {@code ¢}. */
  private static final Pattern MINOR_UNIT = Pattern.compile("[A-Z]{2}[a-z]\\p{Sc}?|.*[¢￠]");

  /** Signs that nobody follows with a stop or a dash of their own. */
  private static final Pattern CLOSED_SIGN = Pattern.compile(".*[$£€]");

  private Currencies() {}

  static boolean isName(String written) {
    if (written.length() > MAX_NAME_CHARS) {
      return false;
    }
    String name = written.toUpperCase(Locale.ROOT);
    Matcher sign = SIGN.matcher(name);
    boolean isSign =
        sign.matches() && (sign.group("code") == null || CODES.contains(sign.group("code")));
    return !MINOR_UNIT.matcher(written).matches()
        && (isSign
            || CODES.contains(name)
            || ABBREVIATIONS.contains(name)
            || LOCAL_SIGNS.contains(name));
  }

  /** Whether a value is a currency's name, and unlikely to be anything else. */
  static boolean isSurelyName(String value) {
    String name = value.toUpperCase(Locale.ROOT);
    return isName(value) && !WORDS.contains(name) && !ABBREVIATIONS.contains(name);
  }

  /**
   * Whether a stop or a dash after this name is surely the number's. That in {@code Rs.500} or
   * {@code Rs-500} is not.
   */
  static boolean ownsNoMark(String written, boolean isSpaced) {
    return CLOSED_SIGN.matcher(written).matches()
        || (isSpaced && CODES.contains(written.toUpperCase(Locale.ROOT)));
  }
}
