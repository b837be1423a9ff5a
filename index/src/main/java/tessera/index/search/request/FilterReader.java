package tessera.index.search.request;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** Reads one {@code filter} or {@code exclude}, and holds it to the limits. Used once. */
final class FilterReader {
  static final String MUST_BE_AN_OBJECT = "must be an object that maps fields to values";

  /** An entry that a stored rule has added is named by this and the rule's name. */
  static final String OF_RULE = "$rules.";

  private static final int MAX_VALUES = 10_000;
  private static final int MAX_CONDITIONS = 500;
  private static final int MAX_DEPTH = 16;

  /**
   * One member of a filter's object.
   *
   * @param order a field's ordinal; operators come after all fields
   */
  record Entry(int order, String name, Condition condition) {}

  private static final Comparator<Entry> IN_ORDER =
      Comparator.comparingInt(Entry::order).thenComparing(Entry::name);

  private final Schema schema;
  private final TextConditions texts;
  private int valueCount;
  private int conditionCount;

  /** That of the part which is being read. */
  private Effect effect;

  private FilterReader(Schema schema, Effect effect) {
    this.effect = effect;
    this.schema = schema;
    texts = new TextConditions(schema);
  }

  /** Those of a filter that shows the listings for which it holds. */
  static List<Entry> read(JsonNode filter, Schema schema) {
    return read(filter, schema, Effect.SHOWS);
  }

  /** The entries in the schema's order, so that their order in the request changes nothing. */
  static List<Entry> read(JsonNode filter, Schema schema, Effect effect) {
    return new FilterReader(schema, effect).entries(filter, 0);
  }

  /** As an {@code $and} of the list, but with the limits for each of its filters. */
  static Entry readEach(JsonNode list, Schema schema) {
    List<Condition> filters = new ArrayList<>();
    for (JsonNode filter : list) {
      filters.add(readWhole(filter, schema));
    }
    return new Entry(Integer.MAX_VALUE, Scopes.PAIR, new Condition.All(filters));
  }

  /** An entry for each filter that {@link Ranking#RULES} lists. */
  static List<Entry> readOfRules(JsonNode rules, Schema schema) {
    if (!rules.isObject()) {
      var _ = RequestBody.flag(rules);
    }
    return rules
        .propertyStream()
        .map(
            rule ->
                new Entry(
                    Integer.MAX_VALUE, OF_RULE + rule.getKey(), readWhole(rule.getValue(), schema)))
        .toList();
  }

  private static Condition readWhole(JsonNode filter, Schema schema) {
    return all(read(filter, schema).stream().map(Entry::condition).toList());
  }

  private List<Entry> entries(JsonNode filter, int depth) {
    RequestBody.require(filter.isObject(), MUST_BE_AN_OBJECT);
    if (depth > MAX_DEPTH) {
      throw TOO_LARGE.because("$and, $or and $not may nest up to " + MAX_DEPTH + " deep");
    }
    List<Entry> entries = new ArrayList<>(filter.size());
    for (Map.Entry<String, JsonNode> member : filter.properties()) {
      String name = member.getKey();
      if (name.startsWith("$")) {
        entries.add(new Entry(Integer.MAX_VALUE, name, operator(name, member.getValue(), depth)));
      } else {
        Field field = RequestBody.fieldOrAttribute(name, schema);
        entries.add(new Entry(field.ordinal(), name, onField(field, member.getValue())));
      }
    }
    entries.sort(IN_ORDER);
    return List.copyOf(entries);
  }

  private Condition operator(String name, JsonNode operand, int depth) {
    return switch (name) {
      case "$and" -> all(filters(name, operand, depth));
      case "$or" -> any(filters(name, operand, depth));
      case "$not" -> {
        effect = effect.negated();
        Condition part = nested(name, operand, depth);
        effect = effect.negated();
        yield new Condition.Not(part);
      }
      default ->
          throw INVALID_REQUEST.because(
              "unknown operator " + Json.excerpt(name) + "; there are $and, $or and $not");
    };
  }

  private List<Condition> filters(String operator, JsonNode list, int depth) {
    RequestBody.require(list.isArray(), operator + ": must be a list of filters");
    if (list.isEmpty()) {
      countCondition(0);
    }
    List<Condition> filters = new ArrayList<>();
    for (JsonNode filter : list) {
      filters.add(nested(operator + "[" + filters.size() + "]", filter, depth));
    }
    return filters;
  }

  private Condition nested(String place, JsonNode filter, int depth) {
    try {
      if (filter.isEmpty()) {
        countCondition(0);
      }
      return all(entries(filter, depth + 1).stream().map(Entry::condition).toList());
    } catch (Refusal refusal) {
      throw refusal.code() == TOO_LARGE ? refusal : refusal.at(place);
    }
  }

  private Condition onField(Field field, JsonNode given) {
    if (given.has("near")) {
      countCondition(1);
      return ConditionReader.near(field, given);
    }
    if (given.has("words") || given.has("phrase")) {
      return text(field, given);
    }
    if (!given.has("all") && !given.has("exists")) {
      return anyOf(field, given.isArray() ? given.values() : List.of(given));
    }
    if (given.size() > 1) {
      throw RequestBody.badField(
          field.name(), "all and exists each stand alone; join them to others with $and");
    }
    return given.has("all") ? allOf(field, given.path("all")) : exists(field, given.path("exists"));
  }

  private Condition anyOf(Field field, Collection<JsonNode> values) {
    countCondition(values.size());
    return ConditionReader.anyOf(field, values);
  }

  private Condition text(Field field, JsonNode given) {
    if (given.size() > 1) {
      throw RequestBody.badField(
          field.name(), "words and phrase each stand alone; join them to others with $and");
    }
    String operator = given.has("words") ? "words" : "phrase";
    countCondition(1);
    return texts.read(field, operator, given.path(operator), effect);
  }

  private Condition allOf(Field field, JsonNode values) {
    if (!values.isArray()) {
      throw RequestBody.badField(field.name(), "all must be a list");
    }
    // No entry holds for an empty list.
    return values.isEmpty()
        ? anyOf(field, List.of())
        : all(values.valueStream().map(value -> anyOf(field, List.of(value))).toList());
  }

  private Condition exists(Field field, JsonNode wanted) {
    if (!wanted.isBoolean()) {
      throw RequestBody.badField(field.name(), "exists must be true or false");
    }
    countCondition(1);
    Condition exists = ConditionReader.exists(field, schema);
    return wanted.booleanValue() ? exists : new Condition.Not(exists);
  }

  private void countCondition(int values) {
    valueCount += values;
    if (valueCount > MAX_VALUES) {
      throw TOO_LARGE.because("may hold up to " + MAX_VALUES + " values");
    }
    if (++conditionCount > MAX_CONDITIONS) {
      throw TOO_LARGE.because(
          "may hold up to " + MAX_CONDITIONS + " conditions, counting each value of an all");
    }
  }

  private static Condition all(List<Condition> parts) {
    return parts.size() == 1 ? parts.getFirst() : new Condition.All(parts);
  }

  private static Condition any(List<Condition> parts) {
    return parts.size() == 1 ? parts.getFirst() : new Condition.Any(parts);
  }
}
