package tessera.verify.oracle;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** JSON trees whose numbers are exact. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final Comparator<JsonNode> BY_VALUE =
      (a, b) -> {
        if (a.isNumber() && b.isNumber()) {
          return a.decimalValue().compareTo(b.decimalValue());
        }
        return a.equals(b) ? 0 : 1;
      };

  private Json() {}

  public static JsonNode parse(String text) {
    return MAPPER.readTree(text);
  }

  public static JsonNode parse(byte[] utf8) {
    return MAPPER.readTree(utf8);
  }

  public static byte[] bytes(JsonNode value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static JsonNode tree(Object value) {
    return MAPPER.valueToTree(value);
  }

  public static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  /** Whether the values are equal, whatever the order of members and the spelling of numbers. */
  public static boolean same(JsonNode a, JsonNode b) {
    return a.equals(BY_VALUE, b);
  }

  /** As {@link #same}, but 17.50 is not 17.5. */
  public static boolean sameDigits(JsonNode a, JsonNode b) {
    return a.equals(BY_VALUE.thenComparingInt(n -> n.isNumber() ? n.decimalValue().scale() : 0), b);
  }

  /** A 64-bit hash that is equal for values that are the {@linkplain #same same}. */
  public static long hash(JsonNode value) {
    if (value.isObject()) {
      long sum = 1;
      for (Map.Entry<String, JsonNode> member : value.properties()) {
        sum += mix(hash(member.getKey(), 2), hash(member.getValue()));
      }
      return sum;
    }
    if (value.isArray()) {
      long chained = 3;
      for (JsonNode element : value) {
        chained = mix(chained, hash(element));
      }
      return chained;
    }
    if (value.isNumber()) {
      return hash(value.decimalValue().stripTrailingZeros().toString(), 4);
    }
    return hash(value.asString(), value.isString() ? 5 : 6);
  }

  /** The elements of a list, nothing for an absent member, or else the one value. */
  public static List<JsonNode> values(JsonNode value) {
    if (value.isMissingNode()) {
      return List.of();
    }
    return value.isArray() ? value.valueStream().toList() : List.of(value);
  }

  private static long hash(String text, long kind) {
    long chained = kind;
    for (int i = 0; i < text.length(); i++) {
      chained = mix(chained, text.charAt(i));
    }
    return chained;
  }

  private static long mix(long a, long b) {
    long mixed = (a * 0x9E3779B97F4A7C15L + b) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 31);
  }
}
