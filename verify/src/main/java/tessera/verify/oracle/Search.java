package tessera.verify.oracle;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns all of a request's matches into its answer: order, page, total and facets.
 *
 * @param matcher gives the matches of another request, in the same snapshot
 */
record Search(
    JsonNode request, Schema schema, Selection selection, Function<JsonNode, List<Match>> matcher) {
  private static final int DEFAULT_LIMIT = 20;
  private static final int DEFAULT_COUNT_UP_TO = 1000;
  private static final int DEFAULT_FACET_LIMIT = 10;

  Pages pages(List<Match> matches) {
    ObjectNode counts = counts(matches);
    return after -> page(matches, counts, after);
  }

  private Page page(List<Match> matches, ObjectNode counts, @Nullable Place after) {
    Comparator<Match> order = order();
    int limit = request.path("limit").asInt(DEFAULT_LIMIT);
    List<Match> hits =
        first(
            limit,
            order,
            matches.stream()
                .filter(match -> after == null || order.compare(match, after.lastHit) > 0));

    ObjectNode answer = Json.object();
    answer.putArray("hits").addAll(hits.stream().map(this::project).toList());
    boolean full = limit > 0 && hits.size() == limit;
    return new Page(answer.setAll(counts), full ? new Place(hits.getLast()) : null);
  }

  /** The members that every page shares. */
  private ObjectNode counts(List<Match> matches) {
    ObjectNode answer = Json.object().set("total", total(matches));
    if (request.path("match").asString("all").equals("most")) {
      answer.put(
          "fallback", matches.stream().anyMatch(match -> match.nearness().wordsLacked() > 0));
    }
    if (request.has("facets")) {
      answer.putObject("facets");
      answer.putObject("facet_totals");
      request.path("facets").forEach(facet -> addFacet(facet, matches, answer));
    }
    return answer;
  }

  ObjectNode project(Match match) {
    ObjectNode listing = match.item().toJson();
    if (!request.has("fields")) {
      return listing;
    }
    List<String> names = new ArrayList<>(List.of("id"));
    request.path("fields").forEach(name -> names.add(name.stringValue()));
    return listing.retain(names);
  }

  private long countUpTo() {
    JsonNode bound = request.path("count_up_to");
    return bound.isString() ? Long.MAX_VALUE : bound.asLong(DEFAULT_COUNT_UP_TO);
  }

  private ObjectNode total(List<Match> matches) {
    return Json.object()
        .put("value", Math.min(matches.size(), countUpTo()))
        .put("exact", matches.size() <= countUpTo());
  }

  private void addFacet(JsonNode facet, List<Match> matches, ObjectNode answer) {
    String name = (facet.isObject() ? facet.path("field") : facet).stringValue();
    List<Match> covered = matches;
    if (facet.path("ignore_own_filter").asBoolean(false) && request.path("filter").has(name)) {
      ObjectNode wider = request.deepCopy().asObject();
      wider.withObjectProperty("filter").remove(name);
      covered = matcher.apply(wider);
    }
    answer.withObjectProperty("facet_totals").set(name, total(covered));
    if (covered.size() > countUpTo()) {
      covered = first(countUpTo(), Match.RANK_ORDER, covered.stream());
    }
    List<Item> counted = covered.stream().map(Match::item).toList();
    ArrayNode counts = answer.withObjectProperty("facets").putArray(name);
    if (!facet.has("ranges")) {
      addCommonest(name, counted, counts);
    }
    for (JsonNode range : facet.path("ranges")) {
      long count = counted.stream().filter(new Filters(schema).entry(name, range)).count();
      counts.addObject().put("count", count).set("value", range);
    }
  }

  private Comparator<Match> order() {
    String sort = request.path("sort").asString("best_match");
    if (sort.equals("best_match")) {
      return Comparator.comparing(Match::nearness, Nearness.BEST_FIRST)
          .thenComparing(Match.RANK_ORDER);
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
    return Comparator.comparing(Match::item, byValue).thenComparing(Match.RANK_ORDER);
  }

  private void addCommonest(String name, List<Item> counted, ArrayNode facet) {
    counted.stream()
        .flatMap(item -> new Filters(schema).values(item, name).stream().distinct())
        .collect(groupingBy(value -> value, counting()))
        .entrySet()
        .stream()
        .sorted(
            Map.Entry.<JsonNode, Long>comparingByValue()
                .reversed()
                .thenComparing(entry -> entry.getKey().asString(), Item.BY_UTF8))
        .limit(request.path("facet_limit").asInt(DEFAULT_FACET_LIMIT))
        .forEach(
            entry -> facet.addObject().set("value", entry.getKey()).put("count", entry.getValue()));
  }

  /** The same as sorting and then cutting, without sorting a million matches for twenty. */
  private static List<Match> first(long count, Comparator<Match> order, Stream<Match> items) {
    PriorityQueue<Match> lastOnTop = new PriorityQueue<>(order.reversed());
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
