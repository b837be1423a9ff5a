package tessera.cli.feed;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.cli.feed.Dialect.DecimalMark;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * How one field's numbers or dates are written: as the user says, or else as the file's first rows
 * prove. {@code 19,99} proves a decimal comma, and {@code 31/01/2026} that the day comes first. The
 * field's own values count before those of other fields. Where they disagree, nothing is proved.
 *
 * @param currency the one that its numbers may bear, or empty
 */
record Conventions(Optional<DecimalMark> mark, String currency, Optional<DateStyle> dates) {
  /** For each numeric field. The usual mark holds where there is no proof of either. */
  static Map<String, Conventions> of(
      Schema schema, List<ObjectNode> sample, Dialect dialect, Optional<DecimalMark> usualMark) {
    Map<String, List<Numeral>> numerals = new HashMap<>();
    Map<String, List<Moment>> moments = new HashMap<>();
    List<Field> fields = schema.fields().stream().filter(f -> f.type().isNumeric()).toList();
    for (Field field : fields) {
      if (field.type() == FieldType.TIME) {
        moments.put(field.name(), values(field, sample, Moment::parse));
      } else {
        numerals.put(field.name(), values(field, sample, Numeral::parse));
      }
    }
    Map<String, Conventions> byField = new HashMap<>();
    for (Field field : fields) {
      String name = field.name();
      Set<DecimalMark> marks = proved(name, numerals, Numeral::readings);
      Set<DateStyle> styles = proved(name, moments, Moment::readings);
      byField.put(
          name,
          new Conventions(
              Optional.ofNullable(dialect.decimalMark)
                  .or(() -> marks.isEmpty() ? usualMark : only(marks)),
              dialect.currency != null
                  ? dialect.currency.toUpperCase(Locale.ROOT)
                  : commonCurrency(field, sample),
              Optional.ofNullable(dialect.dateStyle).or(() -> only(styles))));
    }
    return byField;
  }

  /** A column of bare numbers with a few in pounds is not in pounds. */
  private static String commonCurrency(Field field, List<ObjectNode> sample) {
    if (sample.stream().anyMatch(row -> row.path(field.name()).isPojo())) {
      return "";
    }
    List<Numeral> numerals = values(field, sample, Numeral::parse);
    return only(numerals.stream().map(Numeral::currency).collect(toSet())).orElse("");
  }

  private static <T> List<T> values(
      Field field, List<ObjectNode> rows, Function<String, Optional<T>> parser) {
    return rows.stream()
        .map(row -> row.path(field.name()))
        .filter(JsonNode::isString)
        .flatMap(value -> parser.apply(value.asString()).stream())
        .toList();
  }

  private static <T, K> Set<K> proved(
      String field, Map<String, List<T>> values, Function<T, Map<K, ?>> readings) {
    Set<K> own = soleReadings(values.getOrDefault(field, List.of()).stream(), readings);
    return own.isEmpty()
        ? soleReadings(values.values().stream().flatMap(Collection::stream), readings)
        : own;
  }

  private static <T, K> Set<K> soleReadings(Stream<T> values, Function<T, Map<K, ?>> readings) {
    return values.flatMap(value -> only(readings.apply(value).keySet()).stream()).collect(toSet());
  }

  static <T> Optional<T> only(Set<T> choices) {
    return choices.size() == 1 ? choices.stream().findAny() : Optional.empty();
  }
}
