package tessera.verify.oracle;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static tessera.verify.oracle.StoredRankings.OWN_FILTER;
import static tessera.verify.oracle.StoredRankings.RULE_FILTERS;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.text.WordStarts;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns all of a request's matches into its answer: order, page, total and facets.
 *
 * @param began the snapshot of its first page
 * @param matcher gives the matches of another request, in the same snapshot
 * @param settler gives another request its own nearest there
 */
record Search(
    JsonNode request,
    long began,
    Schema schema,
    Selection selection,
    Function<JsonNode, List<Match>> matcher,
    UnaryOperator<JsonNode> settler) {
  private static final int DEFAULT_LIMIT = 20;
  private static final int DEFAULT_COUNT_UP_TO = 1000;
  private static final int MAX_DISTINCT_TOTAL = 1_000_000;
  private static final int DEFAULT_FACET_LIMIT = 10;

  /** A request with the members that its {@code preset} stands for. */
  static JsonNode speltOut(JsonNode request) {
    if (!request.has("preset")) {
      return request.has("similar") || request.has("score")
          ? Json.object().put("sort", "relevance").setAll(request.asObject())
          : request;
    }
    ObjectNode shopper =
        Json.object().put("match", "most").put("typos", true).put("sort", "relevance");
    return shopper.setAll(request.asObject());
  }

  Pages pages(List<Match> matches) {
    Pages usual = pages(matches, _ -> true);
    if (request.path("candidates").findValue("positions") == null) {
      return usual;
    }
    // Once the pages have passed all slots, those do not change hands.
    return after ->
        (after != null && after.lastHit.index() == Placed.UNMOVED
                ? pages(matches, after.shown::contains)
                : usual)
            .after(after);
  }

  private Pages pages(List<Match> matches, Predicate<String> mayHoldSlot) {
    ObjectNode counts = counts(matches);
    Ordering ordering = new Ordering(request, schema, matcher);
    List<Placed> shown = ordering.shown(matches, mayHoldSlot);
    if (request.path("count_distinct").asBoolean(false)) {
      counts.set("distinct_total", total(shown.size(), Math.min(countUpTo(), MAX_DISTINCT_TOTAL)));
    }
    Function<Match, List<Match>> members = hit -> ordering.members(hit, matches);
    Composing composing = new Composing(request, schema);
    Comparator<Placed> order = ordering.comparator();
    boolean isComposed = composing.movesHits();
    List<Placed> hits = isComposed ? shown.stream().sorted(order).toList() : shown;
    Predicate<Match> leads = request.has("spread") ? ordering.leads(matches) : _ -> true;
    return after -> {
      List<String> earlier = after == null ? List.of() : after.shown;
      Placed place =
          after != null && after.lastHit.index() == Placed.UNMOVED ? after.lastHit : null;
      Stream<Placed> rest =
          hits.stream().filter(hit -> place == null || order.compare(hit, place) > 0);
      int offset = after == null ? request.path("offset").asInt(0) : 0;
      int count = offset + request.path("limit").asInt(DEFAULT_LIMIT);
      if (!isComposed) {
        return page(first(count, order, rest), offset, counts, List.of(), members);
      }
      List<Placed> all = rest.toList();
      List<Placed> taken =
          (place != null ? Composing.less(earlier, all) : composing.compose(all, earlier, leads))
              .stream().limit(count).toList();
      return page(taken, offset, counts, Composing.shownAfter(earlier, taken, all), members);
    };
  }

  private Page page(
      List<Placed> withOffset,
      int offset,
      ObjectNode counts,
      List<String> shown,
      Function<Match, List<Match>> members) {
    int limit = request.path("limit").asInt(DEFAULT_LIMIT);
    List<Placed> hits = withOffset.stream().skip(offset).toList();

    ObjectNode answer = Json.object();
    answer.putArray("hits").addAll(hits.stream().map(hit -> asHit(hit.match())).toList());
    if (request.path("scores").asBoolean(false)) {
      ArrayNode scores = answer.putArray("scores");
      hits.forEach(hit -> scores.add(hit.score()));
    }
    if (request.has("members")) {
      ArrayNode all = answer.putArray("members");
      hits.forEach(
          hit ->
              all.addArray().addAll(members.apply(hit.match()).stream().map(this::asHit).toList()));
    }
    List<Item> items = hits.stream().map(hit -> hit.match().item()).toList();
    if (request.has("suggest")) {
      new Suggestions(request, schema, selection, items, matcher).addTo(answer);
    }
    Highlights highlights = new Highlights(request, schema, selection, items);
    boolean full = limit > 0 && hits.size() == limit;
    return new Page(
        answer.setAll(counts),
        full ? new Place(hits.getLast(), began, shown) : null,
        highlights::faultIn);
  }

  /** The members that every page shares. */
  private ObjectNode counts(List<Match> matches) {
    ObjectNode answer = Json.object().set("total", total(matches));
    if (request.path("match").asString("all").equals("most")) {
      answer.put("fallback", matches.stream().anyMatch(match -> match.nearness().fellBack()));
    }
    if (request.has("explain")) {
      ArrayNode all = answer.putArray("explanations");
      request.path("explain").forEach(id -> explain(id.asString(), matches, all.addObject()));
    }
    if (request.has("facets")) {
      answer.putObject("facets");
      answer.putObject("facet_totals");
      request.path("facets").forEach(facet -> addFacet(facet, matches, answer));
    }
    return answer;
  }

  private void explain(String id, List<Match> matches, ObjectNode explanation) {
    ObjectNode byId = request.deepCopy().asObject().retain("scope");
    byId.putObject("filter").put("id", id);
    List<Match> found = matcher.apply(byId);
    explanation.put("id", id).put("exists", !found.isEmpty());
    explanation.put("matches", matches.stream().anyMatch(match -> match.item().id().equals(id)));
    for (Match match : found) {
      selection.missingWords(match.item()).forEach(explanation.putArray("missing_words")::add);
      addEntries("filter", false, match.item(), explanation.putArray("failed_filters"));
      addEntries("exclude", true, match.item(), explanation.putArray("excluded_by"));
    }
  }

  private void addEntries(String member, boolean holding, Item item, ArrayNode names) {
    boolean isRuled = member.equals("filter") && request.has(OWN_FILTER);
    for (Map.Entry<String, JsonNode> entry :
        request.path(isRuled ? OWN_FILTER : member).properties()) {
      if (new Filters(schema, false, holding).entry(entry.getKey(), entry.getValue()).test(item)
          == holding) {
        names.add(entry.getKey());
      }
    }
    for (Map.Entry<String, JsonNode> rule : request.path(RULE_FILTERS).properties()) {
      if (isRuled && !new Filters(schema).of(rule.getValue()).test(item)) {
        names.add("$rules." + rule.getKey());
      }
    }
    new Phrases(schema)
        .read(request).operators().stream()
            .filter(operator -> operator.isNegated() == holding && !operator.admits(item))
            .map(Phrases.Operator::typed)
            .distinct()
            .forEach(names::add);
  }

  private ObjectNode asHit(Match match) {
    List<String> vectors = schema.vectorFields().stream().map(Field::name).toList();
    return request.has("fields") ? project(match) : project(match).remove(vectors);
  }

  ObjectNode project(Match match) {
    return project(match.item().toJson(), request);
  }

  static ObjectNode project(ObjectNode listing, JsonNode request) {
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
    return total(matches.size(), countUpTo());
  }

  private static ObjectNode total(int count, long bound) {
    return Json.object().put("value", Math.min(count, bound)).put("exact", count <= bound);
  }

  private void addFacet(JsonNode facet, List<Match> matches, ObjectNode answer) {
    String name = (facet.isObject() ? facet.path("field") : facet).stringValue();
    List<Match> covered = matches;
    if (facet.path("ignore_own_filter").asBoolean(false) && request.path("filter").has(name)) {
      ObjectNode wider = request.deepCopy().asObject();
      wider.withObjectProperty("filter").remove(name);
      covered = matcher.apply(settler.apply(wider));
    }
    answer.withObjectProperty("facet_totals").set(name, total(covered));
    if (Similarity.retrieves(request)) {
      answer.withObjectProperty("facet_totals").withObjectProperty(name).put("exact", false);
    }
    if (covered.size() > countUpTo()) {
      covered = first(countUpTo(), Match.RANK_ORDER, covered.stream());
    }
    List<Item> counted = covered.stream().map(Match::item).toList();
    ArrayNode counts = answer.withObjectProperty("facets").putArray(name);
    if (!facet.has("ranges") && !facet.has("buckets")) {
      addCommonest(name, facet, counted, counts);
    }
    for (JsonNode range :
        facet.has("buckets")
            ? buckets(name, facet.path("buckets").intValue(), counted)
            : facet.path("ranges")) {
      long count = counted.stream().filter(new Filters(schema).entry(name, range)).count();
      counts.addObject().put("count", count).set("value", range);
    }
  }

  private ArrayNode buckets(String name, int most, List<Item> counted) {
    Field field = schema.field(name).orElseThrow();
    List<BigDecimal> values =
        counted.stream().map(item -> item.number(field)).filter(Objects::nonNull).sorted().toList();
    ArrayNode ranges = Json.object().arrayNode();
    for (int step = 0; !values.isEmpty() && (ranges.isEmpty() || ranges.size() > most); step++) {
      BigDecimal width =
          BigDecimal.valueOf(List.of(1, 2, 5).get(step % 3), field.places() - step / 3);
      BigDecimal from = values.getFirst();
      BigDecimal to = from.divide(width, 0, RoundingMode.FLOOR).multiply(width).add(width);
      for (ranges.removeAll();
          to.compareTo(values.getLast()) <= 0 && ranges.size() < most;
          from = to, to = to.add(width)) {
        ranges.addObject().put("gte", from).put("lt", to);
      }
      ranges.addObject().put("gte", from).put("lte", values.getLast());
    }
    return ranges;
  }

  private void addCommonest(String name, JsonNode asked, List<Item> counted, ArrayNode facet) {
    Set<List<Object>> pairs = new HashSet<>();
    counted.stream()
        .flatMap(
            item ->
                new Filters(schema)
                    .values(item, name).stream()
                        .distinct()
                        .filter(
                            value ->
                                !asked.path("distinct").asBoolean(false)
                                    || pairs.add(
                                        List.of(value, new Groups(request, schema).groupOf(item)))))
        .filter(value -> isListed(value.asString(), asked))
        .collect(groupingBy(value -> value, counting()))
        .entrySet()
        .stream()
        .sorted(
            Map.Entry.<JsonNode, Long>comparingByValue()
                .reversed()
                .thenComparing(entry -> entry.getKey().asString(), Item.BY_UTF8))
        .limit(asked.path("limit").asInt(request.path("facet_limit").asInt(DEFAULT_FACET_LIMIT)))
        .forEach(
            entry -> facet.addObject().set("value", entry.getKey()).put("count", entry.getValue()));
  }

  private static boolean isListed(String value, JsonNode facet) {
    String prefix = facet.path("prefix").asString("");
    String separator = Pattern.quote(facet.path("separator").asString("/"));
    return value.startsWith(prefix)
        && value.substring(prefix.length()).split(separator, -1).length
            <= facet.path("depth").asInt(Integer.MAX_VALUE)
        && (!facet.has("q") || WordStarts.of(facet.path("q").stringValue()).areIn(value));
  }

  /** The same as sorting and then cutting, without sorting a million matches for twenty. */
  static <T> List<T> first(long count, Comparator<T> order, Stream<T> items) {
    PriorityQueue<T> lastOnTop = new PriorityQueue<>(order.reversed());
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
