package tessera.verify.random;

import java.util.List;
import java.util.random.RandomGenerator;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds to a read the members that 0.3.0 does not know. */
public final class RandomRefinements {
  private final RandomGenerator random;
  private final Values values;
  private final RandomRequests requests;

  /** Give the {@code idCount} that the batches were drawn with. */
  public RandomRefinements(RandomGenerator random, int idCount) {
    this.random = random;
    values = new Values(random, idCount);
    requests = new RandomRequests(random, idCount);
  }

  /** The body of an export. */
  public ObjectNode export() {
    return narrow(requests.export());
  }

  /** The body of a search for a first page. */
  public ObjectNode search() {
    ObjectNode search = narrow(requests.page());
    if (values.oneIn(5)) {
      search.put("sort", "relevance").put("window", 1 + random.nextInt(20)).put("scores", true);
    }
    if (values.oneIn(4)) {
      addOperators(search);
    }
    for (JsonNode boost : search.path("boosts")) {
      boost.asObject().set("filter", filter());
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
}
