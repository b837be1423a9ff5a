package tessera.index.search.request;

import java.util.List;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * What the empty parts of a valid filter leave of it. An empty filter or range asks nothing, nor
 * does a circle with no radius. An empty list of values, or a text with no word, is met by nothing.
 * A blank value counts as that too, since it is most often a variable that was not set.
 */
enum EmptyFilters {
  // In this order, "and" is the least of its parts and "or" the greatest.
  SELECTS_NONE,
  HAS_CONDITION,
  SELECTS_ALL;

  static EmptyFilters of(JsonNode filter, Schema schema) {
    return all(
        filter.propertyStream().map(entry -> ofEntry(entry.getKey(), entry.getValue(), schema)));
  }

  private static EmptyFilters ofEntry(String name, JsonNode operand, Schema schema) {
    return switch (name) {
      case "$and" -> all(operand.valueStream().map(part -> of(part, schema)));
      case "$or" -> any(operand.valueStream().map(part -> of(part, schema)));
      case "$not" -> of(operand, schema).opposite();
      default ->
          operand.has("words") || operand.has("phrase")
              ? ofText(RequestBody.field(name, schema), operand, schema)
              : ofValues(operand);
    };
  }

  private static EmptyFilters ofText(Field field, JsonNode operand, Schema schema) {
    String text = operand.iterator().next().stringValue();
    Condition.Text condition =
        new TextConditions(schema).of(List.of(field), text, operand.has("phrase"), Effect.SPARES);
    return condition.pattern().words().isEmpty() ? SELECTS_NONE : HAS_CONDITION;
  }

  private static EmptyFilters ofValues(JsonNode given) {
    if (given.isArray()) {
      return any(given.valueStream().map(EmptyFilters::ofValues));
    }
    if (given.has("all")) {
      JsonNode values = given.path("all");
      return values.isEmpty()
          ? SELECTS_NONE
          : all(values.valueStream().map(EmptyFilters::ofValues));
    }
    if (given.isString() && given.stringValue().isBlank()) {
      return SELECTS_NONE;
    }
    if (given.has("near")) {
      return given.has("km") ? HAS_CONDITION : SELECTS_ALL;
    }
    return given.isObject() && given.isEmpty() ? SELECTS_ALL : HAS_CONDITION;
  }

  private static EmptyFilters all(Stream<EmptyFilters> parts) {
    return parts.min(EmptyFilters::compareTo).orElse(SELECTS_ALL);
  }

  private static EmptyFilters any(Stream<EmptyFilters> parts) {
    return parts.max(EmptyFilters::compareTo).orElse(SELECTS_NONE);
  }

  private EmptyFilters opposite() {
    return switch (this) {
      case SELECTS_NONE -> SELECTS_ALL;
      case HAS_CONDITION -> HAS_CONDITION;
      case SELECTS_ALL -> SELECTS_NONE;
    };
  }
}
