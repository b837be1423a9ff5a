package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** How a request's {@code distinct} groups listings. Without that, each is a group. */
record Groups(JsonNode request, Schema schema) {
  private static final int LISTINGS_PER_GROUP = 100;

  List<?> valuesOf(Item item) {
    if (!request.has("distinct")) {
      return List.of();
    }
    String name = request.path("distinct").stringValue();
    Field field = schema.field(name).orElse(null);
    if (field == null || !field.type().isNumeric()) {
      return new Filters(schema).values(item, name);
    }
    BigDecimal number = item.number(field);
    return number == null ? List.of() : List.of(number.stripTrailingZeros());
  }

  /** Its least value, or else itself. */
  Object groupOf(Item item) {
    List<?> values = valuesOf(item);
    return values.isEmpty()
        ? item
        : Collections.min(
            values,
            Comparator.comparing(
                value -> value instanceof JsonNode text ? text.asString() : "", Item.BY_UTF8));
  }

  /** The first of each group among some listings in their order; none without {@code distinct}. */
  <T> Stream<T> leaders(List<T> sorted, Function<T, Item> itemOf) {
    Map<Object, T> first = new LinkedHashMap<>();
    if (request.has("distinct")) {
      sorted.forEach(each -> first.putIfAbsent(groupOf(itemOf.apply(each)), each));
    }
    return first.values().stream();
  }

  /**
   * How many groups some listings are, up to enough. A hundred times as many listings are enough.
   */
  long count(Stream<Item> items, int enough) {
    int plenty = request.has("distinct") ? LISTINGS_PER_GROUP * enough : enough;
    List<Item> some = items.limit(plenty).toList();
    return some.size() == plenty
        ? enough
        : some.stream().map(this::groupOf).distinct().limit(enough).count();
  }
}
