package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** What a request's {@code sort} and {@code distinct} make of its matches. */
record Ordering(JsonNode request, Schema schema) {
  Comparator<Match> comparator() {
    List<String> keys = Json.values(request.path("sort")).stream().map(JsonNode::asString).toList();
    Comparator<Match> order = (_, _) -> 0;
    for (String key : request.has("sort") ? keys : List.of("best_match")) {
      order = order.thenComparing(by(key));
    }
    return order.thenComparing(Match.RANK_ORDER);
  }

  /** Those that are on some page, in any order. */
  List<Match> shown(List<Match> matches) {
    if (!request.has("distinct")) {
      return matches;
    }
    String name = request.path("distinct").stringValue();
    Set<Object> seen = new HashSet<>();
    List<Match> shown = new ArrayList<>();
    for (Match match : matches.stream().sorted(comparator()).toList()) {
      List<?> values = valuesOf(match.item(), name);
      if (Collections.disjoint(seen, values)) {
        seen.addAll(values);
        shown.add(match);
      }
    }
    return shown;
  }

  private List<?> valuesOf(Item item, String name) {
    Field field = schema.field(name).orElse(null);
    if (field == null || !field.type().isNumeric()) {
      return new Filters(schema).values(item, name);
    }
    BigDecimal number = item.number(field);
    return number == null ? List.of() : List.of(number.stripTrailingZeros());
  }

  private Comparator<Match> by(String key) {
    if (key.equals("best_match")) {
      return Comparator.comparing(Match::nearness, Nearness.BEST_FIRST);
    }
    Field field = schema.field(key.substring(0, key.lastIndexOf(':'))).orElseThrow();
    int direction = key.endsWith(":asc") ? 1 : -1;
    return (a, b) -> {
      BigDecimal x = a.item().number(field);
      BigDecimal y = b.item().number(field);
      if (x == null || y == null) {
        return Boolean.compare(x == null, y == null);
      }
      return direction * x.compareTo(y);
    };
  }
}
