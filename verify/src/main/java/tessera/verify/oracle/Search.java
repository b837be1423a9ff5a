package tessera.verify.oracle;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns all of a request's matches into its answer: order, page, total and facets. */
record Search(JsonNode request, Schema schema, Selection selection) {
  private static final int DEFAULT_LIMIT = 20;
  private static final int DEFAULT_COUNT_UP_TO = 1000;
  private static final int DEFAULT_FACET_LIMIT = 10;

  Page answer(List<Item> matches, @Nullable Place after) {
    Comparator<Item> order = order();
    int limit = request.path("limit").asInt(DEFAULT_LIMIT);
    List<Item> hits =
        first(
            limit,
            order,
            matches.stream()
                .filter(item -> after == null || order.compare(item, after.lastHit) > 0));
    JsonNode bound = request.path("count_up_to");
    long countUpTo = bound.isString() ? Long.MAX_VALUE : bound.asLong(DEFAULT_COUNT_UP_TO);

    ObjectNode answer = Json.object();
    answer.putArray("hits").addAll(hits.stream().map(this::project).toList());
    answer
        .putObject("total")
        .put("value", Math.min(matches.size(), countUpTo))
        .put("exact", matches.size() <= countUpTo);
    if (request.has("facets")) {
      List<Item> counted = first(countUpTo, Item.RANK_ORDER, matches.stream());
      ObjectNode facets = answer.putObject("facets");
      for (JsonNode name : request.path("facets")) {
        Field field = schema.field(name.stringValue()).orElseThrow();
        addCommonest(field, counted, facets.putArray(field.name()));
      }
    }
    boolean full = limit > 0 && hits.size() == limit;
    return new Page(answer, full ? new Place(hits.getLast()) : null);
  }

  ObjectNode project(Item item) {
    ObjectNode listing = item.toJson();
    if (!request.has("fields")) {
      return listing;
    }
    List<String> names = new ArrayList<>(List.of("id"));
    request.path("fields").forEach(name -> names.add(name.stringValue()));
    return listing.retain(names);
  }

  private Comparator<Item> order() {
    String sort = request.path("sort").asString("best_match");
    if (sort.equals("best_match")) {
      return Comparator.comparing((Item item) -> !selection.matchesInHeadline(item))
          .thenComparing(Item.RANK_ORDER);
    }
    Field field = schema.field(sort.substring(0, sort.lastIndexOf(':'))).orElseThrow();
    int direction = sort.endsWith(":asc") ? 1 : -1;
    Comparator<Item> byValue =
        (a, b) -> {
          BigDecimal x = a.number(field);
          BigDecimal y = b.number(field);
          if (x == null || y == null) {
            return Boolean.compare(x == null, y == null);
          }
          return direction * x.compareTo(y);
        };
    return byValue.thenComparing(Item.RANK_ORDER);
  }

  private void addCommonest(Field field, List<Item> counted, ArrayNode facet) {
    counted.stream()
        .flatMap(item -> keywords(item, field).distinct())
        .collect(groupingBy(value -> value, counting()))
        .entrySet()
        .stream()
        .sorted(
            Map.Entry.<String, Long>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry::getKey, Item.BY_UTF8))
        .limit(request.path("facet_limit").asInt(DEFAULT_FACET_LIMIT))
        .forEach(
            entry -> facet.addObject().put("value", entry.getKey()).put("count", entry.getValue()));
  }

  private static Stream<String> keywords(Item item, Field field) {
    Cell cell = item.cell(field);
    return cell == null
        ? Stream.empty()
        : Json.values(cell.given()).stream().map(JsonNode::stringValue);
  }

  /** The same as sorting and then cutting, without sorting a million matches for twenty. */
  private static List<Item> first(long count, Comparator<Item> order, Stream<Item> items) {
    PriorityQueue<Item> lastOnTop = new PriorityQueue<>(order.reversed());
    items.forEach(
        item -> {
          if (lastOnTop.size() < count) {
            lastOnTop.add(item);
          } else if (count > 0 && order.compare(item, lastOnTop.element()) < 0) {
            lastOnTop.remove();
            lastOnTop.add(item);
          }
        });
    return lastOnTop.stream().sorted(order).toList();
  }
}
