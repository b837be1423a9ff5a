package tessera.cli.feed;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.util.Currency;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The signs that Java knows for each currency, in its own countries and in English. */
final class CurrencySigns {
  private static final Map<String, Set<String>> BY_CODE =
      Locale.availableLocales()
          .filter(
              locale ->
                  Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2)
                      .contains(locale.getCountry()))
          .flatMap(CurrencySigns::of)
          .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, toSet())));

  private CurrencySigns() {}

  /** The start of the code may stand before a sign, as in {@code C$}. */
  static boolean isSignOf(String code, String sign) {
    String given = ParsedNumber.folded(sign).toUpperCase(Locale.ROOT).replace(".", "");
    return BY_CODE.getOrDefault(code, Set.of()).stream()
        .anyMatch(
            own ->
                given.endsWith(own)
                    && code.startsWith(given.substring(0, given.length() - own.length())));
  }

  private static Stream<Map.Entry<String, String>> of(Locale country) {
    return Stream.ofNullable(Currency.getInstance(country))
        .flatMap(
            currency ->
                Stream.of(country, Locale.ENGLISH)
                    .map(locale -> ParsedNumber.folded(currency.getSymbol(locale)))
                    .map(sign -> sign.toUpperCase(Locale.ROOT).replace(".", ""))
                    .map(sign -> Map.entry(currency.getCurrencyCode(), sign)));
  }
}
