package tessera.verify.search;

import static tessera.index.schema.FieldType.KEYWORD;
import static tessera.index.schema.FieldType.TEXT;

import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomLeniency;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Searches of a large catalogue of any schema, of each kind that has its own way to be slow. */
final class RandomSearches {
  private final FieldValues values;
  private final RandomGenerator random;
  private final int idCount;
  private final List<Field> keywords;
  private final List<Field> numbers;

  RandomSearches(FieldValues values, int idCount) {
    this.values = values;
    this.random = values.random();
    this.idCount = idCount;
    keywords = fields(field -> field.type() == KEYWORD);
    numbers = fields(field -> field.type().isNumeric());
  }

  ObjectNode search() {
    int kind = random.nextInt(9);
    ObjectNode search = kind == 4 || kind == 5 ? withFewFilters() : selection();
    switch (kind) {
      case 0 -> sortFromMidRange(search);
      case 1 -> addNarrowRange(sometimesSorted(search));
      case 2 -> addSidebar(sometimesSorted(search).put("count_up_to", "all"));
      case 3 -> addSidebar(sometimesSorted(search));
      case 4 -> addFacets(search.put("count_up_to", "all"));
      case 5 -> addFacets(search.put("count_up_to", countUpTo()));
      case 6 -> sort(search, values.pick(numbers));
      case 7 -> addFacets(search);
      default -> search.put("count_up_to", countUpTo());
    }
    int limit = values.pick(List.of(0, 1, 10, 20, 20, 20, 48, 48, 200, 1_000));
    if (limit > 48 || values.oneIn(2)) {
      search.putArray("fields").add(values.pick(values.fields()).name()).add("updated_at");
    }
    return search.put("limit", limit);
  }

  /** Words, filters and exclusions: all that an export takes. */
  ObjectNode selection() {
    ObjectNode request = Json.object();
    if (!values.oneIn(4)) {
      int words = 1 + random.nextInt(1 + random.nextInt(4));
      request.put("q", Stream.generate(values::word).limit(words).collect(Collectors.joining(" ")));
      if (values.oneIn(4)) {
        new RandomLeniency(random).loosen(request);
      }
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      addEntry(request.withObjectProperty(values.oneIn(5) ? "exclude" : "filter"));
    }
    return request;
  }

  /**
   * A search that a listing with just these values would be near the top of. Made from a listing as
   * it was before a change, and as it is after, it finds one that is left behind or has not
   * arrived.
   */
  ObjectNode around(JsonNode listing) {
    ObjectNode search = Json.object().put("count_up_to", values.oneIn(2) ? 1_000 : idCount);
    ObjectNode filter = search.putObject("filter");
    for (Field field : values.fields()) {
      List<JsonNode> own = Json.values(listing.path(field.name()));
      if (own.isEmpty() || !values.oneIn(Math.max(1, values.fields().size() / 4))) {
        continue;
      }
      JsonNode value = values.pick(own);
      if (field.type() == TEXT) {
        search.put("q", values.pick(List.of(value.stringValue().split(" "))));
      } else if (field.type() == KEYWORD || search.has("sort") || values.oneIn(3)) {
        filter.set(field.name(), value);
      } else {
        boolean rising = values.oneIn(2);
        filter.putObject(field.name()).set(rising ? "gte" : "lte", value);
        search.put("sort", field.name() + (rising ? ":asc" : ":desc"));
      }
    }
    addFacets(search);
    return search;
  }

  /** Everything, or all that pass one filter. */
  private ObjectNode withFewFilters() {
    ObjectNode search = Json.object();
    if (!values.oneIn(3)) {
      addEntry(search.putObject("filter"));
    }
    return search;
  }

  private void addEntry(ObjectNode entries) {
    int kind = random.nextInt(12);
    Field number = values.pick(numbers);
    if (kind < 6 && !keywords.isEmpty()) {
      Field field = values.pick(keywords);
      ArrayNode list = entries.putArray(field.name());
      for (int i = kind < 4 ? 1 : values.pick(List.of(2, 3, 10, 150)); i > 0; i--) {
        list.add(values.keyword(field));
      }
    } else if (kind == 6 && values.oneIn(2)) {
      ArrayNode ids = entries.putArray("id");
      random
          .ints(values.pick(List.of(1, 30, 500)), 0, idCount)
          .forEach(n -> ids.add(FieldValues.id(n)));
    } else if (kind < 9) {
      Field field = values.schema().field("stock").orElse(number);
      entries
          .putObject(field.name())
          .set(values.oneIn(5) ? "lte" : "gt", values.numberAt(field, 0));
    } else {
      entries.set(number.name(), range(number, random.nextDouble()));
    }
  }

  private ObjectNode range(Field field, double width) {
    double from = random.nextDouble() * (1 - width);
    ObjectNode range = Json.object();
    range.set(values.oneIn(4) ? "gt" : "gte", values.numberAt(field, from));
    return range.set(values.oneIn(4) ? "lt" : "lte", values.numberAt(field, from + width));
  }

  private void addNarrowRange(ObjectNode search) {
    Field field = values.pick(numbers);
    ArrayNode ranges = search.withObjectProperty("filter").putArray(field.name());
    for (int i = values.oneIn(4) ? 3 : 1; i > 0; i--) {
      ranges.add(range(field, values.pick(List.of(0.0, 0.0002, 0.002, 0.02))));
    }
  }

  private void sortFromMidRange(ObjectNode search) {
    Field field = values.pick(numbers);
    ObjectNode range = range(field, random.nextDouble());
    range.remove(values.pick(List.of(List.of("gt", "gte"), List.of("lt", "lte"), List.of())));
    sort(search, field).withObjectProperty("filter").set(field.name(), range);
  }

  private ObjectNode sometimesSorted(ObjectNode search) {
    return values.oneIn(3) ? sort(search, values.pick(numbers)) : search;
  }

  private ObjectNode sort(ObjectNode search, Field field) {
    return search.put("sort", field.name() + (values.oneIn(2) ? ":asc" : ":desc"));
  }

  private void addFacets(ObjectNode search) {
    ArrayNode facets = search.putArray("facets");
    for (int i = Math.min(keywords.size(), 1 + random.nextInt(3)); i > 0; i--) {
      facets.add(values.pick(keywords).name());
    }
    search.put("facet_limit", values.pick(List.of(1, 10, 10, 100)));
  }

  /** A facet for each field that is filtered, and for a few more. */
  private void addSidebar(ObjectNode search) {
    addEntry(search.withObjectProperty("filter"));
    ArrayNode facets = search.putArray("facets");
    for (Field field : fields(field -> field.type() != TEXT)) {
      if (search.path("filter").has(field.name()) || values.oneIn(values.fields().size() / 2 + 1)) {
        ObjectNode facet = facets.addObject().put("field", field.name());
        facet.put("ignore_own_filter", !values.oneIn(5));
        for (int i = field.type() == KEYWORD ? 0 : 1 + random.nextInt(5); i > 0; i--) {
          facet.withArrayProperty("ranges").add(range(field, random.nextDouble(0.4)));
        }
      }
    }
  }

  private int countUpTo() {
    return values.pick(List.of(0, 1, 63, 999, 1_000, 1_000, 5_000, 30_000));
  }

  private List<Field> fields(Predicate<Field> wanted) {
    return values.fields().stream().filter(wanted).toList();
  }
}
