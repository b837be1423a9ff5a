package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a request's {@code sort}, {@code pinned} and {@code distinct} make of its matches.
 *
 * @param matcher gives the matches of another request, in the same snapshot
 */
record Ordering(JsonNode request, Schema schema, Function<JsonNode, List<Match>> matcher) {
  Comparator<Placed> comparator() {
    Comparator<Placed> unpinned =
        Comparator.comparing(
                Placed::score,
                Comparator.nullsLast(
                    Comparator.comparing(
                        (JsonNode score) -> score.get("score").decimalValue().negate())))
            .thenComparing(Placed::match, bySort(request));
    return Comparator.comparingInt(Placed::pin)
        .thenComparing(
            (a, b) ->
                a.pin() == Placed.UNPINNED
                    ? unpinned.compare(a, b)
                    : Match.RANK_ORDER.compare(a.match(), b.match()));
  }

  /**
   * Those that are on some page, in any order.
   *
   * @param mayHold whether the listing of an id may fill a slot
   */
  List<Placed> shown(List<Match> matches, Predicate<String> mayHold) {
    return distinct(withSlots(withPins(scored(matches)), matches, mayHold));
  }

  /** The first matches that have a hit's least {@code distinct} value. With none, it is alone. */
  List<Match> members(Match hit, List<Match> matches) {
    Groups groups = new Groups(request, schema);
    Object group = groups.groupOf(hit.item());
    return group instanceof Item
        ? List.of(hit)
        : Search.first(
            request.path("members").asInt(),
            bySort(request),
            matches.stream().filter(match -> groups.valuesOf(match.item()).contains(group)));
  }

  /** Whether no match before it in order of {@code sort} shares a {@code distinct} value. */
  Predicate<Match> leads(List<Match> matches) {
    if (!request.has("distinct")) {
      return _ -> true;
    }
    Groups groups = new Groups(request, schema);
    Map<Object, Item> first = new HashMap<>();
    for (Match match : matches.stream().sorted(bySort(request)).toList()) {
      groups.valuesOf(match.item()).forEach(value -> first.putIfAbsent(value, match.item()));
    }
    return match ->
        groups.valuesOf(match.item()).stream()
            .allMatch(value -> match.item().equals(first.get(value)));
  }

  private Comparator<Match> bySort(JsonNode sorted) {
    List<String> keys = Json.values(sorted.path("sort")).stream().map(JsonNode::asString).toList();
    Comparator<Match> order = (_, _) -> 0;
    for (String key : sorted.has("sort") ? keys : List.of("best_match")) {
      order =
          order.thenComparing(
              by(key, sorted.equals(request) ? Json.object() : sorted.path("filter")));
    }
    return order.thenComparing(Match.RANK_ORDER);
  }

  private List<Placed> scored(List<Match> matches) {
    if (!Scoring.isAskedFor(request)) {
      return matches.stream().map(Placed::new).toList();
    }
    boolean fellBack = matches.stream().anyMatch(match -> match.nearness().fellBack());
    Set<Match> inWindow =
        new HashSet<>(
            Search.first(Scoring.window(request, fellBack), bySort(request), matches.stream()));
    if (request.has("distinct")) {
      distinct(matches.stream().sorted(bySort(request)), Match::item)
          .limit(Scoring.window(request, fellBack))
          .forEach(inWindow::add);
    }
    for (JsonNode list : request.path("candidates")) {
      if (!list.has("positions")) {
        inWindow.addAll(firstOf(list, matches));
      }
    }
    for (JsonNode boost : request.path("boosts")) {
      if (boost.has("candidates")) {
        inWindow.addAll(firstOf(candidatesOf(boost), matches));
      }
    }
    Set<String> named = Set.copyOf(Similarity.namedBy(request));
    matches.stream().filter(match -> named.contains(match.item().id())).forEach(inWindow::add);
    List<Match> window = List.copyOf(inWindow);
    Scoring scoring = new Scoring(request, schema);
    return matches.stream()
        .map(
            match ->
                inWindow.contains(match)
                    ? new Placed(match, Placed.UNPINNED, scoring.score(match, window))
                    : new Placed(match))
        .toList();
  }

  private List<Match> firstOf(JsonNode list, List<Match> matches) {
    Predicate<Item> passes = new Filters(schema).of(list.path("filter"));
    Stream<Match> passing = matches.stream().filter(match -> passes.test(match.item()));
    int positions = new Composing(request, schema).positions().size();
    int usual = list.has("positions") ? positions + 2 * list.get("positions").size() : 100;
    int limit = list.path("limit").asInt(usual);
    return request.has("distinct")
        ? new Groups(request, schema)
            .leaders(passing.sorted(bySort(list)).toList(), Match::item)
            .limit(limit)
            .toList()
        : Search.first(limit, bySort(list), passing);
  }

  /** The list that a boost's {@code candidates} stands for. */
  private JsonNode candidatesOf(JsonNode boost) {
    ObjectNode list = Json.object().set("limit", boost.get("candidates"));
    if (boost.has("filter")) {
      return list.set("filter", boost.get("filter"));
    }
    String name = boost.get("field").stringValue();
    if (boost.has("values")) {
      ArrayNode favoured = list.putObject("filter").putArray(name);
      boost
          .get("values")
          .propertyStream()
          .filter(entry -> entry.getValue().intValue() > 0)
          .forEach(entry -> favoured.add(entry.getKey()));
      return list;
    }
    Field field = schema.field(name).orElseThrow();
    boolean rises =
        Vocabulary.number(field, boost.get("to"))
                .compareTo(Vocabulary.number(field, boost.get("from")))
            > 0;
    return list.put(
        "sort", name + (rises == (boost.get("points").intValue() >= 0) ? ":desc" : ":asc"));
  }

  /** Those that fill slots count as further pins. */
  private List<Placed> withSlots(List<Placed> all, List<Match> matches, Predicate<String> mayHold) {
    List<Placed> pinned =
        new ArrayList<>(all.stream().filter(hit -> hit.pin() != Placed.UNPINNED).toList());
    Groups groups = new Groups(request, schema);
    int end = Composing.pinnedIds(request).size();
    // A holder that so many have outbid goes back to its own place.
    int mostOffered =
        request.hasNonNull("distinct")
            ? Integer.MAX_VALUE
            : new Composing(request, schema).positions().size();
    for (JsonNode list : request.path("candidates")) {
      int slot = end;
      end += list.path("positions").size();
      List<Match> offered = slot < end ? firstOf(list, matches) : List.of();
      for (Match match : offered.subList(0, Math.min(offered.size(), mostOffered))) {
        Predicate<Item> rulesOut =
            item ->
                item.id().equals(match.item().id())
                    || !Collections.disjoint(groups.valuesOf(item), groups.valuesOf(match.item()));
        if (slot < end
            && mayHold.test(match.item().id())
            && pinned.stream().map(hit -> hit.match().item()).noneMatch(rulesOut)) {
          pinned.add(new Placed(match, slot++, null));
        }
      }
    }
    Set<String> ids = new HashSet<>();
    pinned.forEach(hit -> ids.add(hit.match().item().id()));
    return ids.isEmpty()
        ? all
        : Stream.concat(
                pinned.stream(), all.stream().filter(hit -> !ids.contains(hit.match().item().id())))
            .toList();
  }

  private List<Placed> withPins(List<Placed> others) {
    List<String> ids = Composing.pinnedIds(request);
    if (ids.isEmpty()) {
      return others;
    }
    ObjectNode byIds = request.deepCopy().asObject().retain("scope", "exclude");
    ObjectNode filter = byIds.putObject("filter").set("id", Json.tree(ids));
    filter.putArray("$and").addAll(Json.values(request.path("filter")));
    List<Phrases.Operator> operators = new Phrases(schema).read(request).operators();
    Stream<Placed> pinned =
        matcher.apply(byIds).stream()
            .filter(match -> operators.stream().allMatch(each -> each.admits(match.item())))
            .filter(match -> !Similarity.isSource(match.item(), request))
            .map(match -> new Placed(match, ids.indexOf(match.item().id()), null));
    return Stream.concat(
            pinned, others.stream().filter(other -> !ids.contains(other.match().item().id())))
        .toList();
  }

  private List<Placed> distinct(List<Placed> all) {
    if (!request.has("distinct")) {
      return all;
    }
    return distinct(all.stream().sorted(comparator()), each -> each.match().item()).toList();
  }

  private <T> Stream<T> distinct(Stream<T> sorted, Function<T, Item> itemOf) {
    Set<Object> seen = new HashSet<>();
    List<T> shown = new ArrayList<>();
    for (T each : sorted.toList()) {
      List<?> values = new Groups(request, schema).valuesOf(itemOf.apply(each));
      if (Collections.disjoint(seen, values)) {
        seen.addAll(values);
        shown.add(each);
      }
    }
    return shown.stream();
  }

  Comparator<Match> by(String key) {
    return by(key, Json.object());
  }

  private Comparator<Match> by(String key, JsonNode ownFilter) {
    if (key.equals("best_match") || key.equals("relevance")) {
      return Comparator.comparing(Match::nearness, Nearness.BEST_FIRST);
    }
    Field field = schema.field(key.substring(0, key.lastIndexOf(':'))).orElseThrow();
    JsonNode centre = Distances.centreOf(request, ownFilter, field);
    boolean isPoint = field.type() == FieldType.POINT;
    int direction = key.endsWith(":asc") ? 1 : -1;
    return (a, b) -> {
      BigDecimal x = isPoint ? Distances.km(a.item(), field, centre) : a.item().number(field);
      BigDecimal y = isPoint ? Distances.km(b.item(), field, centre) : b.item().number(field);
      if (x == null || y == null) {
        return Boolean.compare(x == null, y == null);
      }
      return direction * x.compareTo(y);
    };
  }
}
