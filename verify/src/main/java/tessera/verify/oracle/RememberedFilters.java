package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** The filters of exact values that versioned deletes have had, each alternative by itself. */
final class RememberedFilters {
  /** The newest version of all, and the newest that no export brought. */
  private record Newest(long ofAll, long ofDeletes) {}

  /** One field's value in a filter. */
  record Wanted(String name, JsonNode value) {}

  private final Map<Set<Wanted>, Newest> filters = new HashMap<>();

  RememberedFilters copy() {
    RememberedFilters copy = new RememberedFilters();
    copy.filters.putAll(filters);
    return copy;
  }

  void remember(JsonNode filter, long version, boolean isRestored, Schema schema) {
    for (Set<Wanted> exact : alternatives(filter, schema)) {
      filters.merge(
          exact,
          new Newest(version, isRestored ? -1 : version),
          (a, b) -> new Newest(Math.max(a.ofAll, b.ofAll), Math.max(a.ofDeletes, b.ofDeletes)));
    }
  }

  void forget(JsonNode filter, Schema schema) {
    alternatives(filter, schema).forEach(filters::remove);
  }

  void forgetBelow(long floor) {
    filters.values().removeIf(newest -> newest.ofAll < floor);
  }

  /** The oldest above a version that holds, given whether a listing had a value just below one. */
  OptionalLong oldestAbove(long version, boolean isRestore, BiPredicate<Wanted, Long> had) {
    return filters.entrySet().stream()
        .mapToLong(
            filter -> {
              long own = isRestore ? filter.getValue().ofDeletes : filter.getValue().ofAll;
              return own > version && filter.getKey().stream().allMatch(each -> had.test(each, own))
                  ? own
                  : -1;
            })
        .filter(own -> own >= 0)
        .min();
  }

  private static List<Set<Wanted>> alternatives(JsonNode filter, Schema schema) {
    List<Set<Wanted>> all = List.of(Set.of());
    for (Map.Entry<String, JsonNode> entry : filter.properties()) {
      JsonNode wanted = entry.getValue();
      switch (entry.getKey()) {
        case "$and" -> {
          for (JsonNode part : wanted) {
            all = both(all, alternatives(part, schema));
          }
        }
        case "$or" ->
            all =
                both(
                    all,
                    wanted.valueStream().flatMap(it -> alternatives(it, schema).stream()).toList());
        case "$not" -> all = List.of();
        case String name when name.equals("id") && wanted.path("exists").asBoolean(false) -> {}
        case String name when !wanted.path("all").isEmpty() -> {
          for (JsonNode value : wanted.path("all")) {
            all = both(all, values(name, value, schema));
          }
        }
        case String name -> all = both(all, values(name, wanted, schema));
      }
    }
    return all;
  }

  private static List<Set<Wanted>> values(String name, JsonNode wanted, Schema schema) {
    Field field = schema.field(name.split("\\.", 2)[0]).orElseThrow();
    return Json.values(wanted).stream()
        .filter(value -> !value.isObject())
        .flatMap(
            value ->
                switch (field.type()) {
                  case ID -> Stream.<JsonNode>of(StringNode.valueOf(value.asString()));
                  case KEYWORD, BOOLEAN -> Stream.of(value);
                  case ATTRIBUTES -> Stream.of(value).filter(_ -> name.contains("."));
                  case INTEGER -> {
                    BigDecimal number = Vocabulary.number(field, value).stripTrailingZeros();
                    yield Stream.of(Json.parse(number.toPlainString()));
                  }
                  default -> Stream.<JsonNode>empty();
                })
        .map(value -> Set.of(new Wanted(name, value)))
        .toList();
  }

  private static List<Set<Wanted>> both(List<Set<Wanted>> some, List<Set<Wanted>> others) {
    List<Set<Wanted>> joined = new ArrayList<>();
    for (Set<Wanted> one : some) {
      for (Set<Wanted> other : others) {
        Set<Wanted> all = new HashSet<>(one);
        all.addAll(other);
        joined.add(all);
      }
    }
    return joined;
  }
}
