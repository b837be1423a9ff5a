package tessera.verify.random;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** The pools that listings and requests both draw from, so that requests find listings. */
record Values(RandomGenerator random, int idCount) {
  static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  static final List<String> KEYWORD_FIELDS =
      List.of("brand", "category", "seller", "condition", "tags");
  static final List<String> NUMERIC_FIELDS = List.of("price", "stock", "created", "popularity");

  private static final List<String> WORDS =
      List.of(
          "red", "kettle", "steel", "blue", "Kettles", "acme", "lamp", "RED", "café", "cafe", "mug",
          "men's", "X-1234", "x1234", "Straße", "oak", "M8x20", "5,5", "27\"", "東京", "tiny");

  // The last two sort one way by UTF-16 units and the other way by UTF-8 bytes.
  private static final List<String> KEYWORDS =
      List.of("Acme", "acme", "used", "Red Oak", "a", "ab", "é", "q\"\\", "\uFF21", "\uD83D\uDE00");
  private static final List<String> ID_PREFIXES =
      List.of("a", "", "B", "é/ ?", "\uFF21", "\uD83D\uDE00");

  private static final List<String> PRICES =
      List.of("0", "10", "10.0", "10.00", "10.01", "19.99", "-3.5", "1e2", "90071992547409.93");
  private static final List<Integer> PRICE_DECIMALS = List.of(2, 2, 2, 2, 1, 1, 0, 3);
  private static final List<String> STOCKS =
      List.of(
          "0",
          "1",
          "-1",
          "700",
          "3.0",
          "9223372036854775806",
          "9007199254740993",
          "9223372036854775807",
          "-9223372036854775808");
  private static final List<String> TIMES =
      List.of(
          "2024-01-01T00:00:00Z",
          "2024-01-01T02:00:00+02:00",
          "2024-01-01T00:00:00.001Z",
          "2023-12-31T23:59:59.999Z",
          "1969-12-31T23:59:59Z",
          "2100-06-01T12:00:00-07:00");
  private static final List<String> POPULARITIES =
      List.of("0", "-0.0", "1", "1.0", "0.1", "0.30000000000000004", "0.3", "-2.5", "1e300");

  boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  <T> T pick(List<T> pool) {
    return pool.get(random.nextInt(pool.size()));
  }

  String id() {
    int n = random.nextInt(idCount);
    return ID_PREFIXES.get(n % ID_PREFIXES.size()) + n;
  }

  /** An id as a string or, sometimes if it is all digits, as an integer. */
  JsonNode idValue() {
    String id = id();
    return Character.isDigit(id.charAt(0)) && oneIn(2) ? Json.parse(id) : NODES.stringNode(id);
  }

  /** Words of every frequency, from those that most listings have to those that few do. */
  String words(int count) {
    List<String> words = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      words.add(oneIn(6) ? "rare" + "abcdefghij".charAt(random.nextInt(10)) + "z" : skewed(WORDS));
    }
    return String.join(" ", words);
  }

  JsonNode keyword() {
    return NODES.stringNode(oneIn(4) ? "k" + random.nextInt(30) : skewed(KEYWORDS));
  }

  /** A value that a listing may hold in a numeric field: an edge, or one of a spread. */
  JsonNode number(String field) {
    boolean edge = oneIn(3);
    return switch (field) {
      case "price" ->
          edge
              ? Json.parse(pick(PRICES))
              : NODES.numberNode(BigDecimal.valueOf(random.nextInt(5000), 2));
      case "stock" -> edge ? Json.parse(pick(STOCKS)) : NODES.numberNode(random.nextInt(12));
      case "created" ->
          NODES.stringNode(edge ? pick(TIMES) : (2000 + random.nextInt(40)) + "-03-04T05:06:07Z");
      default -> edge ? Json.parse(pick(POPULARITIES)) : NODES.numberNode(random.nextInt(40));
    };
  }

  /**
   * A price near the usual one for this id, with any number of decimals. Two of them are more often
   * within an eighth of each other than not.
   */
  JsonNode usualPrice(String id) {
    long usualCents = new SplittableRandom(id.hashCode()).nextInt(-200, 5000);
    BigDecimal price = BigDecimal.valueOf(Math.round(usualCents * random.nextDouble(0.9, 1.1)), 2);
    return NODES.numberNode(price.setScale(pick(PRICE_DECIMALS), RoundingMode.HALF_UP));
  }

  /** A list of up to three values, which may be empty or repeat one. */
  ArrayNode list(Supplier<JsonNode> element) {
    ArrayNode list = NODES.arrayNode();
    for (int i = random.nextInt(4); i > 0; i--) {
      list.add(element.get());
    }
    return list;
  }

  private String skewed(List<String> pool) {
    return pool.get(random.nextInt(1 + random.nextInt(pool.size())));
  }
}
