package tessera.verify.oracle;

import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.text.Presence;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** What a filter means, worked out from each listing's JSON. */
record Filters(Schema schema, boolean isOfWrite, boolean isNegated) {
  /** Those of a search. */
  Filters(Schema schema) {
    this(schema, false, false);
  }

  static Filters ofWrite(Schema schema) {
    return new Filters(schema, true, false);
  }

  /** Those under {@code $not} or in {@code exclude}. */
  Filters negated() {
    return new Filters(schema, isOfWrite, !isNegated);
  }

  static boolean hasWords(JsonNode filter) {
    return filter
        .propertyStream()
        .anyMatch(
            entry ->
                switch (entry.getKey()) {
                  case "$and", "$or" -> entry.getValue().valueStream().anyMatch(Filters::hasWords);
                  case "$not" -> hasWords(entry.getValue());
                  default -> entry.getValue().has("words") || entry.getValue().has("phrase");
                });
  }

  /** Holds if every entry does. */
  Predicate<Item> of(JsonNode filter) {
    return all(filter.propertyStream().map(entry -> entry(entry.getKey(), entry.getValue())));
  }

  Predicate<Item> entry(String name, JsonNode wanted) {
    return switch (name) {
      case "$and" -> all(wanted.valueStream().map(this::of));
      case "$or" -> all(wanted.valueStream().map(filter -> of(filter).negate())).negate();
      case "$not" -> negated().of(wanted).negate();
      default -> onField(name, wanted);
    };
  }

  /** Whether it has a remembered filter's value, whose field may have had another type then. */
  boolean hasExactly(String name, JsonNode value, Item item) {
    FieldType type = fieldOf(name).type();
    if (type == FieldType.TIME || type == FieldType.POINT || type == FieldType.VECTOR) {
      return false;
    } else if (type == FieldType.BOOLEAN || !type.isNumeric()) {
      return values(item, name).stream().anyMatch(own -> own.asString().equals(value.asString()));
    }
    return value.asString().matches("0|-?[1-9]\\d{0,18}")
        && entry(name, Json.parse(value.asString())).test(item);
  }

  /** Whether a filter holds where there is no listing, and so no value in any field. */
  boolean holdsForNoListing(JsonNode filter) {
    return filter
        .propertyStream()
        .allMatch(
            entry ->
                switch (entry.getKey()) {
                  case "$and" -> entry.getValue().valueStream().allMatch(this::holdsForNoListing);
                  case "$or" -> entry.getValue().valueStream().anyMatch(this::holdsForNoListing);
                  case "$not" -> !holdsForNoListing(entry.getValue());
                  default -> !entry.getValue().path("exists").booleanValue(true);
                });
  }

  /** A listing's values under a field's name, or under {@code FIELD.NAME}. */
  List<JsonNode> values(Item item, String name) {
    Field field = fieldOf(name);
    Cell cell = item.cell(field);
    if (cell == null || field.type() != FieldType.ATTRIBUTES) {
      return cell == null ? List.of() : Json.values(cell.given());
    }
    if (!name.equals(field.name())) {
      String attribute = name.substring(field.name().length() + 1);
      return Vocabulary.valuesOfAttribute(cell.given().path(attribute));
    }
    return cell.given()
        .propertyStream()
        .filter(attribute -> !Vocabulary.valuesOfAttribute(attribute.getValue()).isEmpty())
        .<JsonNode>map(attribute -> StringNode.valueOf(attribute.getKey()))
        .toList();
  }

  private Field fieldOf(String name) {
    int dot = name.indexOf('.');
    return schema.field(dot < 0 ? name : name.substring(0, dot)).orElseThrow();
  }

  private Predicate<Item> onField(String name, JsonNode wanted) {
    Field field = fieldOf(name);
    if (wanted.has("exists")) {
      return item ->
          wanted.path("exists").booleanValue()
              == (field.type().isOrdered()
                  ? item.number(field) != null
                  : !values(item, name).isEmpty());
    }
    if (wanted.has("words") || wanted.has("phrase")) {
      String text = wanted.values().iterator().next().stringValue();
      if (isOfWrite && !isNegated) {
        return new Phrases(schema).asTyped(field, text, wanted.has("phrase"));
      }
      Presence least =
          isOfWrite != isNegated
              ? Presence.CERTAIN
              : isOfWrite ? Presence.GUESSED : Presence.LIKELY;
      return new Phrases(schema).in(List.of(field), text, wanted.has("phrase"), least);
    }
    if (wanted.has("near")) {
      return item -> {
        BigDecimal km = Distances.km(item, field, wanted.path("near"));
        return km != null
            && (!wanted.has("km")
                || km.compareTo(Vocabulary.number(field, wanted.path("km"))) <= 0);
      };
    }
    if (wanted.has("all")) {
      JsonNode values = wanted.path("all");
      return all(values.valueStream().map(value -> onField(name, value)))
          .and(_ -> !values.isEmpty());
    }
    if (field.type().isNumeric()) {
      Predicate<BigDecimal> holds = anyOf(field, wanted);
      return item -> {
        BigDecimal number = item.number(field);
        return number != null && holds.test(number);
      };
    }
    Set<String> strings = Json.values(wanted).stream().map(JsonNode::asString).collect(toSet());
    return item -> {
      for (JsonNode value : values(item, name)) {
        if (strings.contains(value.asString())) {
          return true;
        }
      }
      return false;
    };
  }

  private static Predicate<Item> all(Stream<Predicate<Item>> parts) {
    List<Predicate<Item>> each = parts.toList();
    return item -> each.stream().allMatch(part -> part.test(item));
  }

  private static Predicate<BigDecimal> anyOf(Field field, JsonNode wanted) {
    List<Predicate<BigDecimal>> each =
        Json.values(wanted).stream()
            .map(value -> value.isObject() ? range(field, value) : equalTo(field, value))
            .toList();
    return number -> each.stream().anyMatch(holds -> holds.test(number));
  }

  private static Predicate<BigDecimal> equalTo(Field field, JsonNode value) {
    BigDecimal wanted = Vocabulary.number(field, value);
    return number -> number.compareTo(wanted) == 0;
  }

  private static Predicate<BigDecimal> range(Field field, JsonNode bounds) {
    Predicate<BigDecimal> holds = _ -> true;
    for (Map.Entry<String, JsonNode> entry : bounds.properties()) {
      BigDecimal bound = Vocabulary.number(field, entry.getValue());
      IntPredicate accepts =
          switch (entry.getKey()) {
            case "gt" -> sign -> sign > 0;
            case "gte" -> sign -> sign >= 0;
            case "lt" -> sign -> sign < 0;
            case "lte" -> sign -> sign <= 0;
            default -> throw new IllegalArgumentException("not a bound: " + entry.getKey());
          };
      holds = holds.and(number -> accepts.test(number.compareTo(bound)));
    }
    return holds;
  }
}
