package tessera.index.search.request;

import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What the empty objects and lists of a valid filter leave of it. An empty object asks nothing,
 * whether it is a filter or a range, and an empty list of values is met by nothing.
 */
enum EmptyFilters {
  // In this order, "and" is the least of its parts and "or" the greatest.
  SELECTS_NONE,
  HAS_CONDITION,
  SELECTS_ALL;

  static EmptyFilters of(JsonNode filter) {
    return all(filter.propertyStream().map(entry -> ofEntry(entry.getKey(), entry.getValue())));
  }

  private static EmptyFilters ofEntry(String name, JsonNode operand) {
    return switch (name) {
      case "$and" -> all(operand.valueStream().map(EmptyFilters::of));
      case "$or" -> any(operand.valueStream().map(EmptyFilters::of));
      case "$not" -> of(operand).opposite();
      default -> ofValues(operand);
    };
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
