package tessera.verify.search;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Values for the fields of any schema, spread as a large shop's are. Listings and requests draw on
 * the same ones, so requests find listings.
 *
 * @param rankLevels how many values the rank field takes; with few, ids decide most of the order
 */
record FieldValues(Schema schema, int rankLevels, RandomGenerator random) {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** For the keyword fields in turn: they need ordinals of one, two and three bytes. */
  private static final List<Integer> KEYWORD_COUNTS = List.of(2_000, 200, 1_000_000, 3, 40);

  /** For the fields in turn, the share of listings that have them. */
  private static final List<Double> PRESENCE =
      List.of(1.0, 1.0, 0.9, 0.7, 1.0, 1.0, 0.9, 0.6, 0.95, 1.0, 0.9, 0.8, 0.01);

  private static final int LISTED_KEYWORD_COUNT = 40;
  private static final int VOCABULARY = 6_000;
  private static final long FIRST_SECOND = 1_700_000_000;
  private static final List<String> SYLLABLES =
      List.of("ka", "ket", "lo", "lam", "mi", "mor", "ne", "ru", "sta", "ste", "tu", "vo");

  boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  <T> T pick(List<T> pool) {
    return pool.get(random.nextInt(pool.size()));
  }

  /** Most ids share their first 42 bytes, and many are the start of others. */
  static String id(int number) {
    return switch (number % 8) {
      case 0 -> Integer.toString(number);
      case 1 -> "https://shop.example/listings/2027/spring/é" + number;
      default -> "https://shop.example/listings/2027/spring/" + number;
    };
  }

  /** All but the id. */
  List<Field> fields() {
    return schema.fields().subList(1, schema.fields().size());
  }

  ObjectNode listing(String id) {
    ObjectNode listing = Json.object().put("id", id);
    double rank = random.nextDouble();
    for (Field field : fields()) {
      if (random.nextDouble() < PRESENCE.get(field.ordinal() % PRESENCE.size())) {
        listing.set(field.name(), value(field, rank));
      }
    }
    return oneIn(2) ? listing.set("updated_at", outsideValue()) : listing;
  }

  JsonNode value(Field field) {
    return value(field, random.nextDouble());
  }

  /** A value for a member that the schema does not have. Its length and its type vary. */
  JsonNode outsideValue() {
    return switch (random.nextInt(12)) {
      case 0 -> NODES.numberNode(new BigDecimal("1.50"));
      case 1 -> Json.parse("{\"a\":[1,null,{}],\"price\":\"\\\"}\"}");
      case 2 -> NODES.stringNode("é".repeat(random.nextInt(400)));
      default -> time(random.nextLong(90_000_000_000L) * 1_000);
    };
  }

  /** One of a keyword field's values. The first are the commonest. */
  JsonNode keyword(Field field) {
    int count = keywordCount(field);
    int number =
        count > 100_000 && !oneIn(4)
            ? random.nextInt(count)
            : (int) Math.pow(count + 1, random.nextDouble()) - 1;
    return NODES.stringNode(
        List.of("k", "Home & Garden > Kitchen > ", "é").get(number % 3) + number);
  }

  /** A word that any share of the listings may have, from all of them to next to none. */
  String word() {
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> gradedWord();
      case 3 -> pick(List.of("every", "every", "leading", "trailing", "middling"));
      default -> vocabularyWord();
    };
  }

  /** A number or a time. It rises with the share, which is about that of the listings below it. */
  JsonNode numberAt(Field field, double share) {
    return number(field, unitsAt(field, share));
  }

  /** The value a few of the field's least steps away. */
  JsonNode stepped(Field field, JsonNode value, long steps) {
    return number(field, unitsOf(field, value).add(BigDecimal.valueOf(steps)));
  }

  JsonNode scaled(Field field, JsonNode value, double factor) {
    return number(field, unitsOf(field, value).multiply(BigDecimal.valueOf(factor)));
  }

  /** The least or the greatest that the field can hold, or near enough. */
  JsonNode extreme(Field field) {
    return number(field, BigDecimal.valueOf(oneIn(2) ? Long.MIN_VALUE : Long.MAX_VALUE));
  }

  private JsonNode value(Field field, double rank) {
    if (field.type() == FieldType.TEXT) {
      return NODES.stringNode(text(field, rank));
    }
    if (field.type() != FieldType.KEYWORD) {
      return numberAt(field, field.equals(schema.rank()) ? rank : random.nextDouble());
    }
    if (keywordCount(field) != LISTED_KEYWORD_COUNT) {
      return keyword(field);
    }
    ArrayNode list = NODES.arrayNode();
    Stream.generate(() -> keyword(field)).limit(random.nextInt(5)).forEach(list::add);
    return list;
  }

  /** Some words crowd into one stretch of rank order, where their lists are dense. */
  private String text(Field field, double rank) {
    String crowded =
        rank > 0.98 ? " leading" : rank < 0.2 ? " trailing" : rank < 0.21 ? " middling" : "";
    return Stream.generate(() -> oneIn(3) ? gradedWord() : vocabularyWord())
        .limit(1 + random.nextInt(field.headline() ? 4 : 8))
        .collect(Collectors.joining(" ", field.headline() ? "every " : "", crowded));
  }

  /** Each of these is half as common as the one before. */
  private String gradedWord() {
    return "grade" + (char) ('a' + Integer.numberOfTrailingZeros(random.nextInt() | 1 << 15)) + "z";
  }

  /** They follow Zipf's law, and are made of few syllables, so starts and typos find several. */
  private String vocabularyWord() {
    StringBuilder word = new StringBuilder();
    int number = SYLLABLES.size() + (int) Math.pow(VOCABULARY, random.nextDouble());
    for (; number > 0; number /= SYLLABLES.size()) {
      word.append(SYLLABLES.get(number % SYLLABLES.size()));
    }
    return word.toString();
  }

  private int keywordCount(Field field) {
    int before = 0;
    for (Field other : schema.fields().subList(0, field.ordinal())) {
      before += other.type() == FieldType.KEYWORD ? 1 : 0;
    }
    return KEYWORD_COUNTS.get(before % KEYWORD_COUNTS.size());
  }

  private BigDecimal unitsAt(Field field, double share) {
    if (field.equals(schema.rank())) {
      return BigDecimal.valueOf((long) (share * share * rankLevels));
    }
    return BigDecimal.valueOf(
        switch (field.type()) {
          case DECIMAL -> (long) Math.pow(200_000, share);
          case INTEGER ->
              field.name().equals("stock")
                  ? Math.max(0, (long) Math.pow(900, share) - 4)
                  : (long) ((share - 0.5) * 0x1p63);
          case TIME -> Math.round(share * 90_000_000) * 1_000_000;
          default -> (long) ((share - 0.3) * 100_000);
        });
  }

  private static BigDecimal unitsOf(Field field, JsonNode value) {
    return switch (field.type()) {
      case TIME -> {
        Instant time = OffsetDateTime.parse(value.stringValue()).toInstant();
        yield BigDecimal.valueOf(
            (time.getEpochSecond() - FIRST_SECOND) * 1_000_000 + time.getNano() / 1_000);
      }
      case NUMBER -> value.decimalValue().movePointRight(1);
      default -> value.decimalValue().movePointRight(field.places());
    };
  }

  /** A unit is the field's least step, or for a float a tenth. A value has several spellings. */
  private JsonNode number(Field field, BigDecimal wanted) {
    long units =
        wanted
            .max(BigDecimal.valueOf(Long.MIN_VALUE))
            .min(BigDecimal.valueOf(Long.MAX_VALUE))
            .setScale(0, RoundingMode.HALF_UP)
            .longValueExact();
    if (field.type() == FieldType.TIME) {
      return time(units);
    }
    BigDecimal value =
        BigDecimal.valueOf(units, field.type() == FieldType.NUMBER ? 1 : field.places());
    return NODES.numberNode(
        switch (random.nextInt(30)) {
          case 0 -> value.setScale(value.scale() + 1);
          case 1, 2, 3 -> value.stripTrailingZeros();
          default -> value;
        });
  }

  private JsonNode time(long micros) {
    long withinYears = Math.clamp(micros, -60_000_000_000_000_000L, 250_000_000_000_000_000L);
    Instant time =
        Instant.ofEpochSecond(
            FIRST_SECOND + withinYears / 1_000_000, withinYears % 1_000_000 * 1_000);
    ZoneOffset zone = oneIn(10) ? ZoneOffset.ofHours(2) : ZoneOffset.UTC;
    return NODES.stringNode(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(zone)));
  }
}
