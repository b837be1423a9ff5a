package tessera.server.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes up searches such as shoppers send, from a catalogue's own listings, and sends them.
 *
 * <p>The compiler leaves out every branch that it has not seen taken, and throws the method away
 * when a shopper takes one. So variety matters more here than likeness to any one shop's traffic.
 */
final class WarmupSearches {
  private static final int MOST_WORDS = 6;
  private static final int MOST_VALUES = 5;
  private static final int MOST_LISTINGS = 1_000;
  private static final List<Integer> PAGE_SIZES = List.of(5, 10, 24, 50);

  private final SplittableRandom random = new SplittableRandom();
  private final SelfClient client;
  private final List<Field> fields;

  /** Those that searches have found. Each is the start of further searches. */
  private final List<JsonNode> listings = new ArrayList<>();

  WarmupSearches(SelfClient client, List<Field> fields) {
    this.client = client;
    this.fields = fields;
  }

  /** Sends one search, and now and then its next page or a get. */
  void runOne() throws IOException {
    ObjectNode search =
        listings.isEmpty() ? Json.MAPPER.createObjectNode() : searchFor(oneOf(listings));
    Optional<JsonNode> answer = client.search(search);
    if (answer.isEmpty() || answer.get().path("hits").isEmpty()) {
      return;
    }
    JsonNode hit = answer.get().path("hits").path(random.nextInt(answer.get().path("hits").size()));
    if (!search.has("fields")) {
      remember(hit);
    }
    if (answer.get().has("next") && oneIn(8)) {
      client.search(search.set("after", answer.get().get("next")));
    } else if (oneIn(8)) {
      client.get(hit.required("id").asString());
    }
  }

  /** A batch that would change some of the listings that it has found, once there are any. */
  Optional<byte[]> batch() {
    return listings.isEmpty()
        ? Optional.empty()
        : Optional.of(new WarmupWrites(listings, fields, random).batch());
  }

  private void remember(JsonNode listing) {
    if (listings.size() < MOST_LISTINGS) {
      listings.add(listing);
    } else {
      listings.set(random.nextInt(MOST_LISTINGS), listing);
    }
  }

  private ObjectNode searchFor(JsonNode wanted) {
    ObjectNode search = Json.MAPPER.createObjectNode();
    if (oneIn(5)) {
      search.put("q", typed(words(wanted))).put("prefix", !oneIn(8)).put("typos", !oneIn(8));
    } else if (!oneIn(5)) {
      search.put("q", words(wanted)).put("match", oneIn(30) ? "most" : "all");
    }
    for (Field field : someFields(search.has("q") ? 8 : 4, WarmupSearches::isKeyword)) {
      search.withObject("filter").set(field.name(), values(field, wanted));
    }
    for (Field field : someFields(10, f -> f.type().isOrdered() && wanted.has(f.name()))) {
      search
          .withObject("filter")
          .set(
              field.name(),
              field.type() == FieldType.BOOLEAN ? wanted.get(field.name()) : range(field, wanted));
    }
    for (Field field : someFields(40, WarmupSearches::isKeyword)) {
      search.withObject("exclude").set(field.name(), values(field, oneOf(listings)));
    }
    for (Field field : someFields(20, f -> f.type().isOrdered())) {
      search.put("sort", field.name() + (oneIn(2) ? ":asc" : ":desc"));
    }
    for (Field field : oneIn(3) ? someFields(3, WarmupSearches::isKeyword) : List.<Field>of()) {
      search.withArray("facets").add(field.name());
    }
    if (search.has("q") && !search.has("prefix") && oneIn(30)) {
      search.put("count_up_to", "all");
    }
    if (oneIn(3)) {
      search.put("limit", oneOf(PAGE_SIZES));
    }
    if (oneIn(20)) {
      addPageMembers(search, wanted);
    }
    for (Field field : someFields(4, f -> f.type() == FieldType.VECTOR)) {
      search.set("similar", similar(field, wanted));
    }
    if (!oneIn(3)) {
      ArrayNode shown = search.putArray("fields").add("id");
      someFields(3, _ -> true).forEach(field -> shown.add(field.name()));
    }
    return search;
  }

  private void addPageMembers(ObjectNode search, JsonNode wanted) {
    if (!search.has("sort")) {
      search.put("sort", "relevance").putArray("pinned").add(wanted.get("id"));
    } else if (oneIn(2)) {
      JsonNode first = search.get("sort");
      search.putArray("sort").add(first).add("best_match");
    }
    someFields(6, WarmupSearches::isKeyword).forEach(field -> search.put("distinct", field.name()));
    someFields(3, Field::headline)
        .forEach(field -> search.withArray("highlight").add(field.name()));
    search.put("offset", oneIn(3) ? random.nextInt(MOST_LISTINGS) : 0);
  }

  /** The code that compares vectors is very slow until it is compiled. */
  private JsonNode similar(Field field, JsonNode wanted) {
    ObjectNode similar = Json.MAPPER.createObjectNode().put("field", field.name());
    if (oneIn(2)) {
      similar.set("id", wanted.get("id"));
    } else {
      random.doubles(field.dimensions(), -1, 1).forEach(similar.putArray("vector")::add);
    }
    return oneIn(2) ? similar : similar.put("limit", oneOf(PAGE_SIZES));
  }

  private String words(JsonNode wanted) {
    List<String> known = wordsOf(wanted);
    List<String> words = new ArrayList<>();
    for (int left = random.nextInt(1 + random.nextInt(MOST_WORDS)); left >= 0; left--) {
      words.add(oneOf(oneIn(10) ? wordsOf(oneOf(listings)) : known));
    }
    return String.join(" ", words);
  }

  private List<String> wordsOf(JsonNode listing) {
    List<String> words = new ArrayList<>();
    for (Field field : fields) {
      if (field.searched() && listing.has(field.name()) && (field.headline() || oneIn(4))) {
        words.addAll(List.of(first(listing.get(field.name())).asString("").split(" ", -1)));
      }
    }
    return words.isEmpty() ? List.of("") : words;
  }

  /** The words after some keystroke, perhaps with a slip. */
  private String typed(String words) {
    int[] letters = words.codePoints().limit(random.nextInt(words.length() + 1) + 2L).toArray();
    if (letters.length > 0 && oneIn(3)) {
      letters[random.nextInt(letters.length)] = letters[random.nextInt(letters.length)];
    }
    return new String(letters, 0, letters.length);
  }

  /** The listing's own keyword, or that among those of other listings. */
  private JsonNode values(Field field, JsonNode wanted) {
    ArrayNode values = Json.MAPPER.createArrayNode().add(keyword(field, wanted));
    for (int more = oneIn(4) ? random.nextInt(MOST_VALUES) : 0; more > 0; more--) {
      values.add(keyword(field, oneOf(listings)));
    }
    return values.size() == 1 ? values.get(0) : values;
  }

  private static String keyword(Field field, JsonNode listing) {
    return first(listing.path(field.name())).asString("none");
  }

  /** Some ranges recur, as one for being in stock does, and others never. */
  private JsonNode range(Field field, JsonNode wanted) {
    ObjectNode range = Json.MAPPER.createObjectNode();
    JsonNode own = wanted.get(field.name());
    JsonNode other = oneOf(listings).path(field.name());
    if (own.isNumber() && oneIn(2)) {
      return range.put("gt", 0);
    }
    boolean below = own.asDouble(0) <= other.asDouble(0);
    range.set(below ? "gte" : "lte", own);
    return other.isNumber() && oneIn(2) ? range.set(below ? "lte" : "gte", other) : range;
  }

  private static JsonNode first(JsonNode value) {
    return value.isArray() ? value.path(0) : value;
  }

  private static boolean isKeyword(Field field) {
    return field.type() == FieldType.KEYWORD;
  }

  /** Of the fields that suit, one in so many. */
  private List<Field> someFields(int oneIn, Predicate<Field> suits) {
    return fields.stream().filter(suits).filter(_ -> oneIn(oneIn)).toList();
  }

  private boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
