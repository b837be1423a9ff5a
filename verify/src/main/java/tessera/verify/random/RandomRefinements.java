package tessera.verify.random;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds to a read the members that 0.3.0 does not know. */
public final class RandomRefinements {
  /** The default one, and a point. */
  public static final Schema SCHEMA = Schema.listings().with("{\"place\": {\"type\": \"point\"}}");

  private final RandomGenerator random;
  private final Values values;
  private final RandomRequests requests;

  /** Give the {@code idCount} that the batches were drawn with. */
  public RandomRefinements(RandomGenerator random, int idCount) {
    this.random = random;
    values = new Values(random, idCount);
    requests = new RandomRequests(random, idCount);
  }

  /** A batch that gives listings places, moves them, and changes some by the newer filters. */
  public Stream<ObjectNode> batch(int lines) {
    return Stream.generate(this::change).limit(lines);
  }

  private ObjectNode change() {
    if (values.oneIn(values.idCount())) {
      ObjectNode where = values.oneIn(4) ? Json.object().set("$not", entry()) : entry();
      // This selects the same, and keeps a circle with no radius or an empty text from a refusal.
      where.putIfAbsent("id", Json.object().put("exists", true));
      ObjectNode line = Json.object().set("patch_where", where);
      return line.set("set", Json.object().put("stock", random.nextInt(12)));
    }
    ObjectNode listing = Json.object().put("id", values.id());
    listing.set("place", values.oneIn(12) ? null : new RandomPlaces(random).point());
    if (values.oneIn(3)) {
      listing.put("title", values.words(1 + random.nextInt(6)));
    }
    return Json.object().set(values.oneIn(12) ? "put" : "patch", listing);
  }

  /** The body of an export. */
  public ObjectNode export() {
    return narrow(requests.export());
  }

  /** The body of a search for a first page. */
  public ObjectNode search() {
    ObjectNode search = narrow(requests.pageOfSomeFields());
    if (values.oneIn(5)) {
      search.put("sort", "relevance").put("window", 1 + random.nextInt(20)).put("scores", true);
    }
    if (values.oneIn(4)) {
      addOperators(search);
    }

    for (JsonNode boost : search.path("boosts")) {
      boost.asObject().set("filter", filter());
    }
    if (values.oneIn(4)) {
      addCentre(search);
    }
    if (search.path("sort").asString(search.has("preset") ? "relevance" : "").equals("relevance")
        && !search.path("sort").isArray()) {
      addRanking(search);
    }
    for (int i = values.oneIn(3) ? random.nextInt(values.oneIn(8) ? 1_001 : 30) : 0; i > 0; i--) {
      search
          .withArrayProperty("also")
          .addObject()
          .put("points", random.nextInt(-20, 200))
          .set("id", values.idValue());
    }
    if (values.oneIn(3)) {
      addSidebar(search);
    }
    if (values.oneIn(2)) {
      search.put("suggest", random.nextInt(6));
    }
    return search;
  }

  private ObjectNode narrow(ObjectNode read) {
    if (values.oneIn(2)) {
      read.set("scope", filter());
    }
    for (String member : List.of("filter", "exclude")) {
      if (values.oneIn(4)) {
        read.withObjectProperty(member).setAll(nested(random.nextInt(3)));
      }
    }
    return read;
  }

  /** Most random filters leave few listings, so their opposites are wanted too. */
  private ObjectNode filter() {
    ObjectNode filter =
        values.oneIn(2) ? requests.filter(random.nextInt(2)) : nested(random.nextInt(3));
    return values.oneIn(2) ? filter : Json.object().set("$not", filter);
  }

  /** A filter with the newer conditions, nested up to so deep. */
  public ObjectNode nested(int depth) {
    if (depth == 0) {
      return entry();
    }
    ObjectNode filter = Json.object();
    if (values.oneIn(4)) {
      return filter.set("$not", nested(depth - 1));
    }
    filter
        .putArray(values.oneIn(3) ? "$and" : "$or")
        .add(nested(depth - 1))
        .add(values.oneIn(2) ? entry() : requests.filter(0));
    return filter;
  }

  private ObjectNode entry() {
    ObjectNode entry = Json.object();
    if (values.oneIn(4)) {
      return entry.set("place", new RandomPlaces(random).circle());
    }
    boolean isPhrase = values.oneIn(2);
    entry
        .putObject(values.pick(List.of("title", "brand", "description")))
        .put(isPhrase ? "phrase" : "words", values.words(isPhrase || values.oneIn(3) ? 2 : 1));
    return entry;
  }

  private void addOperators(ObjectNode search) {
    String q = search.path("q").asString("");
    for (int i = random.nextInt(3); i >= 0; i--) {
      String operator =
          values
              .pick(List.of("-%s", "-%s", "\"%s\"", "\"%s %s\"", "-“%s %s”", "\"%s", "- %s"))
              .formatted(values.words(1), values.words(1));
      q = values.oneIn(2) ? operator + " " + q : q + " " + operator;
    }
    search.put("preset", "shopper").put("q", q);
  }

  /** It replaces the filter, so that the centre is beyond doubt. */
  private void addCentre(ObjectNode search) {
    ObjectNode filter = search.putObject("filter").set("place", new RandomPlaces(random).circle());
    if (values.oneIn(3)) {
      filter.setAll(requests.filter(1));
    }
    if (!search.has("scores")) {
      String place = values.oneIn(4) ? "place:desc" : "place:asc";
      values
          .pick(
              List.of(
                  List.of(place),
                  List.of(place, "price:asc"),
                  List.of("stock:desc", place, "best_match")))
          .forEach(search.putArray("sort")::add);
      return;
    }
    search
        .withArrayProperty("boosts")
        .addObject()
        .put("field", "place")
        .put("from", 1 << random.nextInt(14))
        .put("to", 0.5)
        .put("points", 80);
    search
        .withArrayProperty("candidates")
        .addObject()
        .put("sort", "place:asc")
        .put("limit", 1 + random.nextInt(9));
  }

  private void addRanking(ObjectNode search) {
    for (int i = random.nextInt(3); i > 0; i--) {
      String field = values.pick(Values.NUMERIC_FIELDS);
      // No listing has this value, so the two ends differ.
      JsonNode other = Json.parse(field.equals("created") ? "\"2030-01-01T00:00:00Z\"" : "57");
      boolean rises = values.oneIn(2);
      ObjectNode ramp = search.withArrayProperty("boosts").addObject().put("field", field);
      ramp.put("points", random.nextInt(-100, 300))
          .set(rises ? "from" : "to", values.number(field))
          .set(rises ? "to" : "from", other);
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      ObjectNode list = search.withArrayProperty("candidates").addObject();
      JsonNode sort = requests.page().path("sort");
      if (!sort.isMissingNode() && !sort.toString().contains("relevance")) {
        list.set("sort", sort);
      }
      if (values.oneIn(3)) {
        list.set("filter", filter());
      }
      if (!values.oneIn(4)) {
        list.put("limit", 1 + random.nextInt(12));
      }
    }
  }

  private void addSidebar(ObjectNode search) {
    ArrayNode facets = search.putArray("facets");
    for (String field :
        Stream.concat(Values.KEYWORD_FIELDS.stream(), Stream.of("price", "stock"))
            .filter(_ -> values.oneIn(2))
            .toList()) {
      ObjectNode facet =
          facets
              .insertObject(random.nextInt(1 + facets.size()))
              .put("field", field)
              .put("ignore_own_filter", values.oneIn(2));
      if (Values.NUMERIC_FIELDS.contains(field)) {
        facet.put("buckets", values.pick(List.of(4, 7, 20, 100)));
        continue;
      }
      facet.put("prefix", values.pick(List.of("", "", "a", "k1", "é", "none")));
      facet.put(
          "distinct",
          search.has("distinct") && !search.path("count_up_to").isString() && !values.oneIn(4));
      if (values.oneIn(2)) {
        facet.put("limit", random.nextInt(25));
      }
      // A hash keeps a seed's other draws as they are.
      switch (Math.floorMod(Json.hash(search), 8)) {
        case 0 -> facet.put("q", "K1");
        case 1 -> facet.put("q", "E");
        case 2 -> facet.put("depth", 1).put("separator", "1");
        default -> {}
      }
    }
  }
}
