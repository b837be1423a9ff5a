package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.StringNode;

/**
 * A filter that asks for one value in each of some ids, keywords, attributes, integers and
 * booleans. Those that hold for a listing can be looked up by its values, however many there are.
 *
 * @param values by the name of the field. With none it holds for every listing.
 */
public record ExactFilter(SortedMap<String, JsonNode> values) {
  /** The most that one filter may come to, and the most characters in their values. */
  public static final int MAX_COUNT = 10_000;

  private static final int MAX_CHARS = 2 << 20;

  /** A key starts with this byte, which UTF-8 lacks, and so no listing's id does. */
  static final byte KEY_MARK = (byte) 0xFF;

  private static final int DIGEST_BYTES = 16;
  private static final ExactFilter ALL = new ExactFilter(new TreeMap<>());
  private static final JsonNode EXISTS = Json.MAPPER.createObjectNode().put("exists", true);

  /**
   * The exact filters among the alternatives of any filter: its lists and its {@code $or}s are
   * multiplied out. Throws {@code too_large} if they are too many.
   */
  public static List<ExactFilter> allIn(JsonNode filter, Schema schema) {
    return everyOf(
        filter.propertyStream().map(entry -> allIn(entry.getKey(), entry.getValue(), schema)));
  }

  private static List<ExactFilter> allIn(String name, JsonNode wanted, Schema schema) {
    if (name.equals("$and")) {
      return everyOf(wanted.valueStream().map(part -> allIn(part, schema)));
    } else if (name.equals("$or")) {
      return bounded(wanted.valueStream().flatMap(part -> allIn(part, schema).stream()));
    } else if (name.equals("id") && wanted.equals(EXISTS)) {
      return List.of(ALL);
    }
    Optional<Field> field = fieldOf(name, schema);
    return bounded(
        (wanted.isArray() ? wanted.valueStream() : Stream.of(wanted))
            .flatMap(value -> field.flatMap(own -> canonical(value, own)).stream())
            .map(value -> ALL.with(name, value)));
  }

  private static List<ExactFilter> everyOf(Stream<List<ExactFilter>> conditions) {
    List<List<ExactFilter>> all = conditions.toList();
    List<ExactFilter> joined = all.contains(List.of()) ? List.of() : List.of(ALL);
    for (List<ExactFilter> next : all) {
      requireFew((long) joined.size() * next.size(), 0);
      joined =
          bounded(
              joined.stream().flatMap(one -> next.stream().flatMap(it -> one.and(it).stream())));
    }
    return joined;
  }

  private static List<ExactFilter> bounded(Stream<ExactFilter> filters) {
    List<ExactFilter> some = filters.limit(MAX_COUNT + 1).toList();
    requireFew(some.size(), some.stream().mapToLong(ExactFilter::chars).sum());
    return some;
  }

  private static void requireFew(long count, long chars) {
    if (count > MAX_COUNT || chars > MAX_CHARS) {
      throw TOO_LARGE.because(
          "with a version or \"forget\", its lists may make up to %d combinations of values, of %d characters in all"
              .formatted(MAX_COUNT, MAX_CHARS));
    }
  }

  private static Optional<Field> fieldOf(String name, Schema schema) {
    return schema
        .field(name)
        .filter(field -> field.type() != FieldType.ATTRIBUTES)
        .or(() -> Attributes.resolve(name, schema));
  }

  /** The one spelling of a value, if it is one that the field can have and be looked up by. */
  private static Optional<JsonNode> canonical(JsonNode value, Field field) {
    return switch (field.type()) {
      case ID ->
          value.isString() || value.isIntegralNumber()
              ? Optional.of(StringNode.valueOf(value.asString()))
              : Optional.empty();
      case KEYWORD, ATTRIBUTES -> Optional.of(value).filter(JsonNode::isString);
      case BOOLEAN -> Optional.of(value).filter(JsonNode::isBoolean);
      case INTEGER -> {
        OptionalLong least =
            value.isNumber() ? field.lowerBound(value, true) : OptionalLong.empty();
        yield least.isPresent() && least.equals(field.upperBound(value, true))
            ? Optional.of(LongNode.valueOf(least.getAsLong()))
            : Optional.empty();
      }
      case TEXT, DECIMAL, NUMBER, TIME, POINT -> Optional.empty();
    };
  }

  /** The values by which exact filters on this field hold for a listing. */
  public static List<JsonNode> valuesOf(Listing listing, String name, Schema schema) {
    Field field = fieldOf(name, schema).orElse(null);
    if (field == null) {
      return List.of();
    }
    Stream<JsonNode> values =
        switch (field.type()) {
          case ID, KEYWORD -> listing.strings(field).stream().map(StringNode::valueOf);
          case ATTRIBUTES -> {
            byte[] prefix = Attributes.prefix(field);
            yield listing.keywords(field).stream()
                .filter(keyword -> StringHelper.startsWith(keyword, new BytesRef(prefix)))
                .map(
                    it ->
                        new BytesRef(
                            it.bytes, it.offset + prefix.length, it.length - prefix.length))
                .map(value -> StringNode.valueOf(value.utf8ToString()));
          }
          case INTEGER -> listing.number(field).stream().mapToObj(LongNode::valueOf);
          case BOOLEAN ->
              listing.number(field).stream().mapToObj(it -> BooleanNode.valueOf(it != 0));
          case TEXT, DECIMAL, NUMBER, TIME, POINT -> Stream.empty();
        };
    return values.toList();
  }

  /** Each filter that has one of the values for every name. */
  public static List<ExactFilter> combining(Map<String, List<JsonNode>> choices) {
    List<ExactFilter> all = choices.containsValue(List.of()) ? List.of() : List.of(ALL);
    for (Map.Entry<String, List<JsonNode>> choice : choices.entrySet()) {
      List<ExactFilter> longer = new ArrayList<>();
      for (ExactFilter each : all) {
        choice.getValue().forEach(value -> longer.add(each.with(choice.getKey(), value)));
      }
      all = longer;
    }
    return all;
  }

  /** Whether an id among the rows of versions is a filter's, and so belongs to every partition. */
  public static boolean isKey(BytesRef id) {
    return id.length > 0 && id.bytes[id.offset] == KEY_MARK;
  }

  /** The id of its row of versions. It is stored, so its form cannot change. */
  public byte[] key() {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(toString().getBytes(UTF_8));
      return ByteBuffer.allocate(1 + DIGEST_BYTES)
          .put(KEY_MARK)
          .put(Arrays.copyOf(digest, DIGEST_BYTES))
          .array();
    } catch (NoSuchAlgorithmException required) {
      throw new IllegalStateException(required);
    }
  }

  public List<String> names() {
    return List.copyOf(values.keySet());
  }

  /** About the length of its JSON. */
  public long chars() {
    return values.entrySet().stream()
        .mapToLong(each -> (long) each.getKey().length() + each.getValue().asString().length())
        .sum();
  }

  /** Its JSON, as a write takes it. */
  @Override
  public String toString() {
    return Json.MAPPER.writeValueAsString(values.isEmpty() ? Map.of("id", EXISTS) : values);
  }

  private ExactFilter with(String name, JsonNode value) {
    SortedMap<String, JsonNode> more = new TreeMap<>(values);
    more.put(name, value);
    return new ExactFilter(more);
  }

  /** Empty if they ask for two values of one field. */
  private Optional<ExactFilter> and(ExactFilter other) {
    SortedMap<String, JsonNode> both = new TreeMap<>(values);
    for (Map.Entry<String, JsonNode> each : other.values.entrySet()) {
      JsonNode own = both.put(each.getKey(), each.getValue());
      if (own != null && !own.equals(each.getValue())) {
        return Optional.empty();
      }
    }
    return Optional.of(new ExactFilter(both));
  }
}
