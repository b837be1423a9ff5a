package tessera.cli.feed;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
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
final class Denominations {
  enum Kind {
    CURRENCY,
    UNIT,
    NONE
  }

  private static final Pattern CURRENCY =
      Pattern.compile(
          "(.*(?<!con)currency|cur|curr|ccy|währung|waehrung|devise|divisa|moneda|moeda|[vw]aluta)"
              + "\\.?(code|iso|isocode|id|symbol|name)?");
  private static final Pattern UNIT = Pattern.compile("(.+?)\\.?(units?|uom|unitofmeasure)");

  private record Sighting(long line, String value) {}

  private final Names names;
  private final Map<String, Sighting> firstByColumn = new LinkedHashMap<>();
  private @Nullable String complaint;

  Denominations(Names names) {
    this.names = names;
  }

  /** What a column holds, by its name. */
  static Kind kindOf(String column, Names names) {
    if (names.isIndexed(column)) {
      return Kind.NONE;
    }
    Matcher unit = UNIT.matcher(Names.loose(column));
    if (unit.matches() && names.isAmount(unit.group(1))) {
      return Kind.UNIT;
    }
    return CURRENCY.matcher(Names.loose(column)).matches() ? Kind.CURRENCY : Kind.NONE;
  }

  /** Gives each column of a kind that a row fills, with its value. */
  static void forEach(Kind kind, ObjectNode row, Names names, BiConsumer<String, String> action) {
    row.forEachEntry(
        (column, value) -> {
          if (names.denominationIn(column) == kind
              && !value.isNull()
              && !JsonValues.text(value).isBlank()) {
            action.accept(column, JsonValues.text(value).strip());
          }
        });
  }

  /** A currency's code agrees with its sign. */
  static boolean agree(String one, String other) {
    return one.equalsIgnoreCase(other)
        || CurrencySigns.isSignOf(one.toUpperCase(Locale.ROOT), other)
        || CurrencySigns.isSignOf(other.toUpperCase(Locale.ROOT), one);
  }

  void see(Kind kind, long line, ObjectNode row) {
    forEach(kind, row, names, (column, value) -> see(column, new Sighting(line, value)));
  }

  void add(Denominations later) {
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
    if (complaint == null && !agree(first.value, next.value)) {
      complaint =
          ("line %d has the %s %s and line %d has %s, so their numbers cannot be compared: convert"
                  + " them, %sor to keep both, index the column or rename it with --map '%s=NAME'")
              .formatted(
                  next.line,
                  column,
                  Json.excerpt(next.value),
                  first.line,
                  Json.excerpt(first.value),
                  names.denominationIn(column) == Kind.CURRENCY
                      ? "choose one with --currency, "
                      : "",
                  column);
    }
  }
}
