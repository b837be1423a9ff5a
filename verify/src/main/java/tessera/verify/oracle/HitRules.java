package tessera.verify.oracle;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What must hold of a page's hits whatever else the catalogue has: no id twice, the filters, the
 * order by values, and {@code distinct}. It looks at no text, so it is cheap enough for every page.
 */
public final class HitRules {
  private final Schema schema;
  private final JsonNode request;
  private final Predicate<String> isKnown;
  private final Set<String> needed;

  /** A rule that needs a field that is not known is left out. */
  public HitRules(Schema schema, JsonNode request, Predicate<String> isKnown) {
    this.schema = schema;
    this.request = Search.speltOut(request);
    this.isKnown = isKnown;
    needed =
        Stream.of(
                Stream.of("id", schema.rank().name(), request.path("distinct").asString("id")),
                sortKeys().stream(),
                namesIn(request.path("filter")),
                namesIn(request.path("exclude")))
            .flatMap(names -> names.map(HitRules::fieldOf))
            .collect(toSet());
  }

  public boolean needs(String field) {
    return needed.contains(field);
  }

  /** Takes the hits' listings, in the order of the page, with the known fields that it needs. */
  public Optional<String> brokenBy(List<ObjectNode> listings) {
    List<Item> hits = items(listings);
    return repeat(hits, "id")
        .or(() -> repeat(hits, request.path("distinct").asString("")))
        .or(() -> misfit(hits, "filter", true))
        .or(() -> misfit(hits, "exclude", false))
        .or(() -> disorder(hits));
  }

  private List<Item> items(List<ObjectNode> listings) {
    var vocabulary = new Vocabulary();
    return listings.stream()
        .map(
            listing -> {
              ObjectNode some = Json.object();
              for (String name : needed) {
                some.set(name, listing.get(name));
              }
              return Item.of(some, schema, vocabulary);
            })
        .toList();
  }

  private Optional<String> repeat(List<Item> hits, String name) {
    if (name.isEmpty() || !isKnown.test(fieldOf(name))) {
      return Optional.empty();
    }
    Set<JsonNode> seen = new HashSet<>();
    return hits.stream()
        .flatMap(hit -> new Filters(schema).values(hit, name).stream().distinct())
        .filter(value -> !seen.add(value))
        .findFirst()
        .map(value -> "two hits have the " + name + " " + value);
  }

  private Optional<String> misfit(List<Item> hits, String member, boolean mustHold) {
    for (Map.Entry<String, JsonNode> entry : request.path(member).properties()) {
      if (namesIn(entry).map(HitRules::fieldOf).allMatch(isKnown)) {
        Predicate<Item> holds =
            new Filters(schema, false, !mustHold).entry(entry.getKey(), entry.getValue());
        for (Item hit : hits) {
          if (holds.test(hit) != mustHold) {
            return Optional.of(
                "%s is ruled out by the %s %s".formatted(hit.toJson(), member, entry));
          }
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> disorder(List<Item> hits) {
    if (Scoring.isAskedFor(request) || new Composing(request, schema).movesHits()) {
      return Optional.empty();
    }
    List<String> pins = Composing.pinnedIds(request);
    List<Match> matches =
        hits.stream()
            .dropWhile(hit -> pins.contains(hit.id()))
            .map(hit -> new Match(hit, Nearness.PERFECT))
            .toList();
    Comparator<Match> order = knownOrder();
    for (int n = 1; n < matches.size(); n++) {
      if (order.compare(matches.get(n - 1), matches.get(n)) > 0) {
        return Optional.of(
            matches.get(n - 1).item().toJson() + " is before " + matches.get(n).item().toJson());
      }
    }
    return Optional.empty();
  }

  /** Ties all that the first unknown key would decide. */
  private Comparator<Match> knownOrder() {
    var ordering = new Ordering(request, schema, _ -> List.of());
    Comparator<Match> order = (_, _) -> 0;
    for (String key : sortKeys()) {
      if (key.contains(":") ? !isKnown.test(fieldOf(key)) : request.has("q")) {
        return order;
      }
      order = order.thenComparing(ordering.by(key));
    }
    return isKnown.test(schema.rank().name()) ? order.thenComparing(Match.RANK_ORDER) : order;
  }

  private List<String> sortKeys() {
    return request.has("sort")
        ? Json.values(request.path("sort")).stream().map(JsonNode::asString).toList()
        : List.of("best_match");
  }

  private static Stream<String> namesIn(JsonNode filter) {
    return filter.propertyStream().flatMap(HitRules::namesIn);
  }

  private static Stream<String> namesIn(Map.Entry<String, JsonNode> entry) {
    return entry.getKey().startsWith("$")
        ? Json.values(entry.getValue()).stream().flatMap(HitRules::namesIn)
        : Stream.of(entry.getKey());
  }

  /** Of a sort key, or of an attribute's name. */
  private static String fieldOf(String name) {
    int end = name.indexOf(name.contains(".") ? '.' : ':');
    return end < 0 ? name : name.substring(0, end);
  }
}
