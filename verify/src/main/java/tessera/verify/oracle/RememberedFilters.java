package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** The filters of exact values that versioned deletes have had, each alternative by itself. */
final class RememberedFilters {
  private static final int MOST_VERSIONS = 8;

  /** Its last versions, newest first, and the newest that no export brought. */
  private record Newest(List<Long> ofAll, long ofDeletes) {}

  /** One field's value in a filter. */
  record Wanted(String name, JsonNode value) {}

  private final Map<Set<Wanted>, Newest> filters = new HashMap<>();

  /** The version of the newest filter that has named each field. */
  private final Map<String, Long> byField = new HashMap<>();

  /** That of the newest filter ever, though the floor may have passed it. */
  long newestEver = -1;

  RememberedFilters copy() {
    RememberedFilters copy = new RememberedFilters();
    copy.newestEver = newestEver;
    copy.byField.putAll(byField);
    copy.filters.putAll(filters);
    return copy;
  }

  void remember(
      JsonNode filter, long version, boolean isRestored, boolean keepsEarlier, Schema schema) {
    for (Set<Wanted> exact : alternatives(filter, schema)) {
      filters.merge(
          exact,
          new Newest(List.of(version), isRestored ? -1 : version),
          (a, b) ->
              new Newest(
                  Stream.concat(a.ofAll.stream(), b.ofAll.stream())
                      .distinct()
                      .sorted(Comparator.reverseOrder())
                      .limit(keepsEarlier ? MOST_VERSIONS : 1)
                      .toList(),
                  Math.max(a.ofDeletes, b.ofDeletes)));
    }
  }

  void noteFieldsOf(JsonNode filter, long version, Schema schema) {
    List<Set<Wanted>> all = alternatives(filter, schema);
    newestEver = all.isEmpty() ? newestEver : Math.max(newestEver, version);
    all.stream()
        .flatMap(Set::stream)
        .forEach(wanted -> byField.merge(Past.fieldOf(wanted.name), version, Math::max));
  }

  long newestOn(String field) {
    return byField.getOrDefault(field, -1L);
  }

  void forget(JsonNode filter, Schema schema) {
    alternatives(filter, schema).forEach(filters::remove);
  }

  void forgetBelow(long floor) {
    filters.values().removeIf(newest -> newest.ofAll.getFirst() < floor);
    byField.values().removeIf(newest -> newest < floor);
  }

  /**
   * The versions above one at which a filter holds, ascending, given whether a listing had a value
   * just below one.
   */
  List<Long> selectingAbove(long version, boolean isRestore, BiPredicate<Wanted, Long> had) {
    Set<Long> selecting = new TreeSet<>();
    filters.forEach(
        (filter, own) -> {
          List<Long> runs = new ArrayList<>(isRestore ? List.of(own.ofDeletes) : own.ofAll);
          runs.removeIf(run -> run <= version);
          if (runs.size() == MOST_VERSIONS) {
            runs.add(version + 1);
          }
          runs.stream()
              .filter(run -> filter.stream().allMatch(each -> had.test(each, run)))
              .forEach(selecting::add);
        });
    return List.copyOf(selecting);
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
