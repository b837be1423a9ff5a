package tessera.verify.oracle;

import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.CellOrder;
import tessera.index.vector.Codebook;
import tessera.index.vector.QueryVector;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Vectors and {@code similar}, worked out from their definitions. It shares with the product what a
 * codebook says of one vector: its cells, their levels, and the estimate of a sign code.
 */
final class Similarity {
  /** The member in which a settled request has the ids of its nearest. */
  private static final String NEAREST = "$nearest";

  private record Vector(long codebook, JsonNode code) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Placed(int cell, byte[] signs) {}

  private record Entry(Item item, int level, long estimate) {}

  private final Map<Vector, List<Placed>> places = new ConcurrentHashMap<>();

  /** What the field keeps of a value; null if it does not take it. */
  static @Nullable ArrayNode rounded(Field field, JsonNode given) {
    double[] values = numbersOf(given, field.dimensions());
    double largest = Arrays.stream(values).map(Math::abs).max().orElse(0);
    if (values.length != field.dimensions() || !Double.isFinite(largest) || largest == 0) {
      return null;
    }
    ArrayNode code = Json.object().arrayNode();
    Arrays.stream(values).forEach(value -> code.add((int) Math.round(value / largest * 127)));
    return code;
  }

  /** Whether a request's matches depend on which listings are nearest. */
  static boolean retrieves(JsonNode request) {
    return request.has("similar") && request.path("similar").path("limit").asInt(100) > 0;
  }

  /** The listings that a settled request names, in {@code also} or as the nearest. */
  static List<String> namedBy(JsonNode request) {
    List<String> ids = new ArrayList<>(request.path("also").findValuesAsString("id"));
    request.path(NEAREST).forEach(id -> ids.add(id.stringValue()));
    return ids;
  }

  static boolean isSource(Item item, JsonNode request) {
    JsonNode id = request.path("similar").path("id");
    return !id.isMissingNode() && id.asString().equals(item.id());
  }

  /** To six places, with the vector of a settled request. It is 0 if either has none. */
  static BigDecimal cosine(Item item, JsonNode request, Schema schema) {
    JsonNode query = request.path("similar").path("vector");
    JsonNode own = codeOf(item, fieldOf(request, schema));
    if (own == null || query.isMissingNode()) {
      return BigDecimal.ZERO;
    }
    double lengths = Math.sqrt(dot(own, own) * dot(query, query));
    return BigDecimal.valueOf((long) Math.floor(1e6 * dot(own, query) / lengths), 6);
  }

  /**
   * The request with its vector rounded or looked up, and with its nearest.
   *
   * @param matcher gives the matches of another request, in the same snapshot
   */
  JsonNode settled(JsonNode given, Schema schema, Function<JsonNode, List<Match>> matcher) {
    if (!given.has("similar")) {
      return given;
    }
    ObjectNode request = given.deepCopy().asObject();
    ObjectNode similar = request.withObjectProperty("similar");
    Field field = fieldOf(request, schema);
    if (similar.has("id")) {
      ObjectNode byId = given.deepCopy().asObject().retain("scope");
      byId.putObject("filter").set("id", similar.get("id"));
      matcher.apply(byId).stream()
          .map(match -> codeOf(match.item(), field))
          .filter(Objects::nonNull)
          .forEach(code -> similar.set("vector", code));
    } else {
      similar.set("vector", rounded(field, similar.get("vector")));
    }
    if (similar.has("vector")) {
      List<Phrases.Operator> operators = new Phrases(schema).read(request).operators();
      List<Item> passing =
          matcher.apply(given.deepCopy().asObject().retain("scope", "filter", "exclude")).stream()
              .map(Match::item)
              .filter(item -> item.cell(field) != null && !isSource(item, request))
              .filter(item -> operators.stream().allMatch(each -> each.admits(item)))
              .toList();
      nearest(passing, request, schema).forEach(request.putArray(NEAREST)::add);
    }
    return request;
  }

  private List<String> nearest(List<Item> passing, JsonNode request, Schema schema) {
    JsonNode similar = request.path("similar");
    Codebook codebook = schema.codebook(fieldOf(request, schema));
    boolean isExact = codebook == null || similar.path("effort").isString();
    List<Item> compared = isExact ? passing : rescored(passing, request, schema);
    BigDecimal least = similar.path("least").decimalValue(BigDecimal.valueOf(-1));
    List<Item> sorted =
        compared.stream()
            .distinct()
            .map(item -> Map.entry(item, cosine(item, request, schema)))
            .filter(each -> each.getValue().compareTo(least) >= 0)
            .sorted(
                Map.Entry.<Item, BigDecimal>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry::getKey, Item.RANK_ORDER))
            .map(Map.Entry::getKey)
            .toList();
    int limit = similar.path("limit").asInt(100);
    return Stream.concat(
            sorted.stream().limit(limit),
            new Groups(request, schema).leaders(sorted, item -> item).limit(limit))
        .map(Item::id)
        .distinct()
        .toList();
  }

  private List<Item> rescored(List<Item> passing, JsonNode request, Schema schema) {
    JsonNode similar = request.path("similar");
    Field field = fieldOf(request, schema);
    Codebook codebook = Objects.requireNonNull(schema.codebook(field));
    CellOrder order = new CellOrder(codebook, new QueryVector(bytesOf(similar.path("vector"))));
    order.open(CellOrder.LEVELS - 1);
    List<Entry> entries = new ArrayList<>();
    for (Item item : passing) {
      for (Placed each : placesOf(Objects.requireNonNull(codeOf(item, field)), codebook)) {
        long estimate = order.estimate(MemorySegment.ofArray(each.signs), 0, each.cell);
        entries.add(new Entry(item, order.levelOf(each.cell), estimate));
      }
    }
    int rescored = 2 * (similar.path("limit").asInt(100) + 30);
    int usualEffort = Math.max(12_000, 4 * codebook.cellCount());
    int effort = Math.max(4 * rescored, similar.path("effort").asInt(usualEffort));
    int[] cellLevels = IntStream.range(0, codebook.cellCount()).map(order::levelOf).toArray();
    int[] entryLevels = entries.stream().mapToInt(Entry::level).toArray();
    int lastLevel =
        Arrays.stream(cellLevels)
            .distinct()
            .sorted()
            .filter(
                level -> {
                  long cells = Arrays.stream(cellLevels).filter(own -> own <= level).count();
                  long held = Arrays.stream(entryLevels).filter(own -> own <= level).count();
                  return held >= effort || (4 * held >= effort && held * cells >= 32L * effort);
                })
            .findFirst()
            .orElse(CellOrder.LEVELS);
    List<Item> best =
        entries.stream()
            .filter(entry -> entry.level <= lastLevel)
            .sorted(
                Comparator.comparingLong(Entry::estimate)
                    .reversed()
                    .thenComparing(Entry::item, Item.RANK_ORDER))
            .map(Entry::item)
            .toList();
    return Stream.concat(
            best.stream().limit(rescored),
            new Groups(request, schema).leaders(best, item -> item).limit(rescored / 2))
        .toList();
  }

  private List<Placed> placesOf(JsonNode code, Codebook codebook) {
    return places.computeIfAbsent(
        new Vector(codebook.fingerprint(), code),
        _ ->
            IntStream.of(0, 1)
                .map(entry -> Codebook.cellIn(codebook.cellsOf(bytesOf(code)), entry))
                .mapToObj(cell -> new Placed(cell, codebook.signsOf(bytesOf(code), cell)))
                .toList());
  }

  private static Field fieldOf(JsonNode request, Schema schema) {
    return schema.field(request.path("similar").path("field").stringValue()).orElseThrow();
  }

  private static @Nullable JsonNode codeOf(Item item, Field field) {
    Cell cell = item.cell(field);
    return cell == null ? null : cell.kept();
  }

  private static double dot(JsonNode a, JsonNode b) {
    double sum = 0;
    for (int i = 0; i < a.size(); i++) {
      sum += a.get(i).doubleValue() * b.get(i).doubleValue();
    }
    return sum;
  }

  private static byte[] bytesOf(JsonNode code) {
    byte[] bytes = new byte[code.size()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) code.get(i).intValue();
    }
    return bytes;
  }

  /** None unless it is a list of numbers, or base64 of so many bytes or floats. */
  private static double[] numbersOf(JsonNode given, int count) {
    if (given.isArray() && given.valueStream().allMatch(JsonNode::isNumber)) {
      return given.valueStream().mapToDouble(it -> Double.parseDouble(it.toString())).toArray();
    }
    try {
      byte[] bytes = Base64.getDecoder().decode(given.stringValue(""));
      ByteBuffer floats = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
      return bytes.length == 4 * count
          ? IntStream.range(0, count).mapToDouble(i -> floats.getFloat(4 * i)).toArray()
          : IntStream.range(0, bytes.length).mapToDouble(i -> bytes[i]).toArray();
    } catch (IllegalArgumentException notBase64) {
      return new double[0];
    }
  }
}
