package tessera.verify.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import tessera.index.schema.Field;
import tools.jackson.databind.JsonNode;

/** Which values a field takes. Only one that is older than its field can be any other. */
final class Fit {
  private static final int MAX_KEYWORD_BYTES = 4096;
  private static final int MAX_NAME_BYTES = 256;
  private static final int MAX_KEYWORDS = 1000;

  private Fit() {}

  static boolean fits(Field field, JsonNode value) {
    return switch (field.type()) {
      case ID -> true;
      case TEXT -> Json.values(value).stream().allMatch(JsonNode::isString);
      case KEYWORD ->
          value.size() <= MAX_KEYWORDS && Json.values(value).stream().allMatch(Fit::isKeyword);
      case DECIMAL, INTEGER ->
          value.isNumber() && isLong(value.decimalValue().movePointRight(field.places()));
      case NUMBER -> value.isNumber() && Double.isFinite(Double.parseDouble(value.toString()));
      case TIME -> value.isString() && isTime(value.stringValue());
      case POINT ->
          value.isArray()
              && value.size() == 2
              && isWithin(90, value.get(0))
              && isWithin(180, value.get(1));
      case VECTOR -> Similarity.rounded(field, value) != null;
      case BOOLEAN -> value.isBoolean();
      case ATTRIBUTES -> value.isObject() && areAttributes(value);
    };
  }

  private static boolean areAttributes(JsonNode object) {
    List<JsonNode> values =
        object
            .valueStream()
            .flatMap(value -> Vocabulary.valuesOfAttribute(value).stream())
            .toList();
    return values.size() <= MAX_KEYWORDS
        && values.stream().allMatch(Fit::isKeyword)
        && object.propertyNames().stream()
            .allMatch(name -> !name.isEmpty() && name.getBytes(UTF_8).length <= MAX_NAME_BYTES);
  }

  private static boolean isWithin(int degrees, JsonNode value) {
    return value.isNumber() && Math.abs(Double.parseDouble(value.toString())) <= degrees;
  }

  private static boolean isKeyword(JsonNode value) {
    return value.isString() && value.stringValue().getBytes(UTF_8).length <= MAX_KEYWORD_BYTES;
  }

  private static boolean isLong(BigDecimal units) {
    return units.stripTrailingZeros().scale() <= 0 && units.toBigInteger().bitLength() < Long.SIZE;
  }

  private static boolean isTime(String text) {
    try {
      var _ = OffsetDateTime.parse(text);
      return true;
    } catch (DateTimeParseException e) {
      return false;
    }
  }
}
