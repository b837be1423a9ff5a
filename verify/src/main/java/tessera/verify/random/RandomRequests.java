package tessera.verify.random;

import static tessera.verify.random.Values.NODES;

import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Valid reads of the listings that {@link RandomBatches} writes. None chooses a snapshot. */
public final class RandomRequests {
  private static final List<String> PROJECTED =
      List.of("id", "title", "brand", "tags", "price", "popularity", "note", "unheard_of");
  private static final List<String> ODD_QUERIES = List.of("?!", "nowhere", "red red", "red, oak!");

  private final RandomGenerator random;
  private final Values values;
  private long pageCount;

  /** Give the {@code idCount} that the batches were drawn with. */
  public RandomRequests(long seed, int idCount) {
    this(new SplittableRandom(seed), idCount);
  }

  public RandomRequests(RandomGenerator random, int idCount) {
    this.random = random;
    values = new Values(random, idCount);
  }

  /** An id to get, which may not exist. */
  public String id() {
    return values.id();
  }

  /** The body of an export. */
  public ObjectNode export() {
    ObjectNode request = Json.object();
    if (!values.oneIn(3)) {
      int wordCount = 1 + random.nextInt(1 + random.nextInt(3));
      request.put("q", values.oneIn(15) ? values.pick(ODD_QUERIES) : values.words(wordCount));
    }
    if (values.oneIn(2)) {
      addEntries(request.putObject("filter"));
    }
    if (values.oneIn(4)) {
      addEntries(request.putObject("exclude"));
    }
    if (values.oneIn(2)) {
      addSome(PROJECTED, request.putArray("fields"));
    }
    if (request.has("q") && values.oneIn(2)) {
      new RandomLeniency(random).loosen(request);
    }
    addNested(request);
    return request;
  }

  /** A filter with operators, {@code all} and {@code exists}, nested up to so deep. */
  public ObjectNode filter(int depth) {
    return new RandomFilters(
            random,
            () -> {
              ObjectNode entries = Json.object();
              addEntries(entries);
              if (values.oneIn(12)) {
                entries.putObject("description").put("exists", random.nextBoolean());
              }
              return entries;
            })
        .nested(depth);
  }

  /** It draws on a generator of its own, so that it moves no other choice that a seed makes. */
  private void addNested(ObjectNode request) {
    RandomRequests own = new RandomRequests(Json.hash(request), values.idCount());
    if (own.values.oneIn(3)) {
      request
          .withObjectProperty(own.values.oneIn(4) ? "exclude" : "filter")
          .setAll(own.filter(own.random.nextInt(4)));
    }
  }

  /** The body of a search for a first page. */
  public ObjectNode search() {
    ObjectNode request = export();
    if (values.oneIn(2)) {
      String direction = values.oneIn(2) ? ":asc" : ":desc";
      request.put(
          "sort", values.oneIn(8) ? "best_match" : values.pick(Values.NUMERIC_FIELDS) + direction);
    }
    if (!values.oneIn(4)) {
      request.put("limit", values.pick(List.of(1, 2, 3, 7, 50, 1000)));
    }
    if (values.oneIn(8)) {
      request.put("count_up_to", "all");
    } else if (values.oneIn(2)) {
      request.put("count_up_to", 1 + random.nextInt(1 + random.nextInt(60)));
    }
    if (values.oneIn(3)) {
      addFacets(request);
      if (values.oneIn(2)) {
        request.put("facet_limit", 1 + random.nextInt(15));
      }
    }
    return request;
  }

  /** The same, perhaps with members that reorder its matches or leave some off its pages. */
  public ObjectNode page() {
    ObjectNode search = search();
    // A generator of its own keeps a seed's other draws as they are.
    var own = new SplittableRandom(search.toString().hashCode() + pageCount++);
    var other = new RandomRequests(own, values.idCount());
    var pool = new RandomOrders.Pool(other::id, other::filter);
    return new RandomOrders(own, Schema.listings(), pool).vary(search);
  }

  /** A page that may seek its words only in the headline, which must be the default schema's. */
  public ObjectNode pageOfSomeFields() {
    ObjectNode page = page();
    if (page.has("q") && Json.hash(page) % 6 == 0) {
      page.putArray("in").add("title").add("brand");
    }
    return page;
  }

  private JsonNode filter() {
    ObjectNode filter = Json.object();
    addEntries(filter);
    return filter;
  }

  /** The body of a get of many ids. */
  public ObjectNode gets() {
    ObjectNode request = Json.object();
    ArrayNode ids = request.putArray("ids");
    for (int i = random.nextInt(values.oneIn(8) ? 600 : 12); i > 0; i--) {
      ids.add(values.idValue());
    }
    if (values.oneIn(2)) {
      addSome(PROJECTED, request.putArray("fields"));
    }
    return request;
  }

  private void addFacets(ObjectNode request) {
    ArrayNode facets = request.putArray("facets");
    for (String field :
        Stream.concat(Values.KEYWORD_FIELDS.stream(), Values.NUMERIC_FIELDS.stream()).toList()) {
      boolean numeric = Values.NUMERIC_FIELDS.contains(field);
      if (!request.path("filter").has(field) && !values.oneIn(numeric ? 8 : 3)) {
        continue;
      }
      if (!numeric && values.oneIn(2)) {
        facets.add(field);
        continue;
      }
      ObjectNode facet = facets.addObject().put("field", field);
      facet.put("ignore_own_filter", !values.oneIn(3));
      for (int i = numeric ? 1 + random.nextInt(4) : 0; i > 0; i--) {
        facet
            .withArrayProperty("ranges")
            .add(values.oneIn(5) ? values.number(field) : range(field));
      }
    }
  }

  private void addSome(List<String> names, ArrayNode list) {
    names.stream().filter(_ -> values.oneIn(3)).forEach(list::add);
  }

  private void addEntries(ObjectNode entries) {
    for (int i = values.oneIn(12) ? 0 : values.oneIn(3) ? 2 : 1; i > 0; i--) {
      if (values.oneIn(10)) {
        entries.set("id", oneOrMany(values::idValue));
      } else if (values.oneIn(2)) {
        entries.set(values.pick(Values.KEYWORD_FIELDS), oneOrMany(values::keyword));
      } else {
        String field = values.pick(Values.NUMERIC_FIELDS);
        entries.set(field, values.oneIn(4) ? oneOrMany(() -> values.number(field)) : range(field));
      }
    }
  }

  private JsonNode oneOrMany(Supplier<JsonNode> value) {
    return values.oneIn(2) ? value.get() : values.list(value);
  }

  private ObjectNode range(String field) {
    ObjectNode range = Json.object();
    int sides = random.nextInt(3);
    if (sides != 0) {
      range.set(values.oneIn(2) ? "gt" : "gte", bound(field));
    }
    if (sides != 1) {
      range.set(values.oneIn(2) ? "lt" : "lte", bound(field));
    }
    return range;
  }

  /** Sometimes falls between two values that the field can hold. */
  private JsonNode bound(String field) {
    JsonNode value = values.number(field);
    return value.isNumber() && values.oneIn(6)
        ? NODES.numberNode(value.decimalValue().add(new BigDecimal("0.005")))
        : value;
  }
}
