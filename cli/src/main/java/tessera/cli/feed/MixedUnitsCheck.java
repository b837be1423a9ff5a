package tessera.cli.feed;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds a column outside the schema that gives a field's numbers several currencies or units, which
 * sorts and filters would then compare as if they were one. A column of currencies is known by its
 * name, or by having no other values. For one thread.
 */
final class MixedUnitsCheck {
  enum Kind {
    CURRENCY,
    UNIT,
    /** Its name says nothing, so its values decide whether it holds currencies. */
    UNNAMED,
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

  private enum Evidence {
    MAYBE_CURRENCY,
    CURRENCY,
    OTHER;

    static Evidence of(JsonNode value) {
      String text = value.isString() ? value.asString().strip() : "";
      if (!Currencies.isName(text)) {
        return OTHER;
      }
      return Currencies.isSurelyName(text) ? CURRENCY : MAYBE_CURRENCY;
    }
  }

  private static final int MAX_UNNAMED_COLUMNS = 10_000;

  private record Sighting(long line, String value) {}

  private final FieldMapping names;
  private final Map<String, Sighting> firstByColumn = new LinkedHashMap<>();
  private final Map<String, String> complaintByColumn = new LinkedHashMap<>();

  /** For each unnamed column, the strongest evidence among its values. */
  private final Map<String, Evidence> evidence = new HashMap<>();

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
      if (!names.isRenamedTo(column)
          && !column.equals(FieldMapping.ID)
          && !MetadataMembers.isCarried(column)) {
        return new Column(Kind.UNNAMED, "", names.amounts());
      }
    }
    return new Column(Kind.NONE, "", List.of());
  }

  /** Gives each of the chosen columns that a row fills, with its value. */
  static void forEach(
      Predicate<String> chosen,
      ObjectNode row,
      FieldMapping names,
      BiConsumer<String, String> action) {
    row.forEachEntry(
        (column, value) -> {
          if (chosen.test(column)
              && isFilled(value)
              && !hasUnindexedNumber(names.denominationIn(column).subject, row, names)) {
            action.accept(column, JsonValues.text(value).strip());
          }
        });
  }

  private static boolean isFilled(JsonNode value) {
    return !value.isNull() && !(value.isString() && value.asString().isBlank());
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

  void see(long line, ObjectNode row) {
    row.forEachEntry(
        (column, value) -> {
          if (isWatched(column) && kindOf(column) == Kind.UNNAMED && isFilled(value)) {
            weigh(column, Evidence.of(value));
          }
        });
    forEach(
        this::isWatched,
        row,
        names,
        (column, value) -> {
          if (names.denominationIn(column).amounts.stream().anyMatch(row::hasNonNull)) {
            see(column, new Sighting(line, value));
          }
        });
  }

  void add(MixedUnitsCheck later) {
    later.evidence.forEach(this::weigh);
    later.firstByColumn.forEach(this::see);
    later.complaintByColumn.forEach(
        (column, complaint) -> {
          if (firstByColumn.containsKey(column)) {
            complaintByColumn.putIfAbsent(column, complaint);
          }
        });
  }

  /** Any thread may ask, once the whole file has been seen. */
  boolean holdsCurrencies(String column) {
    return kindOf(column) == Kind.CURRENCY || evidence.get(column) == Evidence.CURRENCY;
  }

  /**
   * @param hasChosenCurrency whether rows in other currencies are rejected one by one
   */
  Optional<String> complaint(boolean hasChosenCurrency) {
    return complaintByColumn.entrySet().stream()
        .filter(
            found ->
                kindOf(found.getKey()) == Kind.UNIT
                    || (!hasChosenCurrency && holdsCurrencies(found.getKey())))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private Kind kindOf(String column) {
    return names.denominationIn(column).kind;
  }

  private boolean isWatched(String column) {
    return kindOf(column) != Kind.NONE && evidence.get(column) != Evidence.OTHER;
  }

  private void weigh(String column, Evidence next) {
    if (evidence.size() < MAX_UNNAMED_COLUMNS || evidence.containsKey(column)) {
      evidence.merge(column, next, BinaryOperator.maxBy(Comparator.<Evidence>naturalOrder()));
    }
  }

  private void see(String column, Sighting next) {
    if (firstByColumn.size() < Schema.MAX_FIELDS) {
      firstByColumn.putIfAbsent(column, next);
    }
    Sighting first = firstByColumn.getOrDefault(column, next);
    if (!first.value.equalsIgnoreCase(next.value) && isCodeOf(first.value, next.value)) {
      firstByColumn.put(column, next); // $ agrees with both USD and CAD.
    } else if (!complaintByColumn.containsKey(column) && !agree(first.value, next.value)) {
      complaintByColumn.put(
          column,
          ("line %d has the %s %s and line %d has %s, so their numbers cannot be compared: convert"
                  + " them, %sor to keep both, index the column or rename it with --map '%s=NAME'")
              .formatted(
                  next.line,
                  column,
                  Json.excerpt(next.value),
                  first.line,
                  Json.excerpt(first.value),
                  kindOf(column) != Kind.UNIT ? "choose one with --currency, " : "",
                  column));
    }
  }
}
