package tessera.cli.feed;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds a column outside the schema that gives a field's numbers several currencies or units, which
 * sorts and filters would then compare as if they were one. For one thread.
 */
final class MixedUnitsCheck {
  enum Kind {
    CURRENCY,
    UNIT,
    NONE
  }

  private static final Pattern CURRENCY =
      Pattern.compile(
          "(?:(.*)(?<!con)currency|cur|curr|ccy|währung|waehrung|devise|divisa|moneda|moeda"
              + "|[vw]aluta|валюта|通貨|货币|币种|통화)"
              + "\\.?(code|iso|isocode|id|symbol|name)?(\\(.*\\))?");
  private static final Pattern UNIT = Pattern.compile("(.+?)\\.?(units?|uom|unitofmeasure)");

  /**
   * @param subject the loose name before that of a currency, as in cost_currency
   * @param amounts the fields whose numbers it may be for
   */
  record Column(Kind kind, String subject, List<String> amounts) {}

  private record Sighting(long line, String value) {}

  private final FieldMapping names;
  private final Map<String, Sighting> firstByColumn = new LinkedHashMap<>();
  private @Nullable String complaint;

  MixedUnitsCheck(FieldMapping names) {
    this.names = names;
  }

  /** What a column holds, by its name. */
  static Column columnOf(String column, FieldMapping names) {
    if (!names.isIndexed(column)) {
      Matcher unit = UNIT.matcher(FieldMapping.loose(column));
      Optional<String> measured = unit.matches() ? names.amountIn(unit.group(1)) : Optional.empty();
      if (measured.isPresent()) {
        return new Column(Kind.UNIT, "", List.of(measured.get()));
      }
      Matcher currency = CURRENCY.matcher(FieldMapping.loose(column));
      if (currency.matches()) {
        return new Column(Kind.CURRENCY, Objects.toString(currency.group(1), ""), names.amounts());
      }
    }
    return new Column(Kind.NONE, "", List.of());
  }

  /** Gives each column of a kind that a row fills, with its value. */
  static void forEach(
      Kind kind, ObjectNode row, FieldMapping names, BiConsumer<String, String> action) {
    row.forEachEntry(
        (column, value) -> {
          if (names.denominationIn(column).kind == kind
              && !value.isNull()
              && !JsonValues.text(value).isBlank()
              && !hasUnindexedNumber(names.denominationIn(column).subject, row, names)) {
            action.accept(column, JsonValues.text(value).strip());
          }
        });
  }

  private static boolean hasUnindexedNumber(String subject, ObjectNode row, FieldMapping names) {
    return !subject.isEmpty()
        && row.propertyStream()
            .anyMatch(
                member ->
                    !names.isIndexed(member.getKey())
                        && FieldMapping.loose(member.getKey()).equals(subject)
                        && ParsedNumber.parse(JsonValues.text(member.getValue())).isPresent());
  }

  /** A currency's code agrees with its sign, and a unit with its plural. */
  static boolean agree(String one, String other) {
    return one.equalsIgnoreCase(other)
        || singular(one).equalsIgnoreCase(singular(other))
        || isCodeOf(one, other)
        || isCodeOf(other, one);
  }

  private static String singular(String unit) {
    return unit.replaceFirst("(?i)(?<=..)s?\\.?$", "");
  }

  private static boolean isCodeOf(String sign, String code) {
    return CurrencySigns.isSignOf(code.toUpperCase(Locale.ROOT), sign);
  }

  void see(Kind kind, long line, ObjectNode row) {
    forEach(
        kind,
        row,
        names,
        (column, value) -> {
          if (names.denominationIn(column).amounts.stream().anyMatch(row::hasNonNull)) {
            see(column, new Sighting(line, value));
          }
        });
  }

  void add(MixedUnitsCheck later) {
    later.firstByColumn.forEach(this::see);
    complaint = complaint != null ? complaint : later.complaint;
  }

  Optional<String> complaint() {
    return Optional.ofNullable(complaint);
  }

  private void see(String column, Sighting next) {
    if (firstByColumn.size() < Schema.MAX_FIELDS) {
      firstByColumn.putIfAbsent(column, next);
    }
    Sighting first = firstByColumn.getOrDefault(column, next);
    if (!first.value.equalsIgnoreCase(next.value) && isCodeOf(first.value, next.value)) {
      firstByColumn.put(column, next); // $ agrees with both USD and CAD.
    } else if (complaint == null && !agree(first.value, next.value)) {
      complaint =
          ("line %d has the %s %s and line %d has %s, so their numbers cannot be compared: convert"
                  + " them, %sor to keep both, index the column or rename it with --map '%s=NAME'")
              .formatted(
                  next.line,
                  column,
                  Json.excerpt(next.value),
                  first.line,
                  Json.excerpt(first.value),
                  names.denominationIn(column).kind == Kind.CURRENCY
                      ? "choose one with --currency, "
                      : "",
                  column);
    }
  }
}
