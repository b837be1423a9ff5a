package tessera.index.search.request;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** Reads what a filter asks of one field. */
final class ConditionReader {
  /** Sortable values from one to another, both included; none if they are the wrong way round. */
  record Range(long min, long max) {
    static final Range ALL = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
    static final Range NONE = new Range(Long.MAX_VALUE, Long.MIN_VALUE);

    Range above(OptionalLong least) {
      return least.isEmpty() ? NONE : new Range(Math.max(min, least.getAsLong()), max);
    }

    Range below(OptionalLong greatest) {
      return greatest.isEmpty() ? NONE : new Range(min, Math.min(max, greatest.getAsLong()));
    }
  }

  private ConditionReader() {}

  /** The condition that a listing has any of the values. */
  static Condition anyOf(Field field, Collection<JsonNode> values) {
    for (JsonNode value : values) {
      if (value.isNull()) {
        throw RequestBody.badField(field.name(), "must not be null");
      }
    }
    return switch (field.type()) {
      case ID -> new Condition.Ids(field, strings(field, values));
      case KEYWORD, ATTRIBUTES -> new Condition.Keywords(field, strings(field, values));
      case DECIMAL, INTEGER, TIME, NUMBER, BOOLEAN -> ranges(field, values);
      case VECTOR ->
          throw RequestBody.badField(
              field.name(),
              "is a vector, so a filter can only ask whether it exists; search it with similar");
      case POINT ->
          throw RequestBody.badField(
              field.name(),
              "is a point, so it takes {\"near\": [LATITUDE, LONGITUDE], \"km\": NUMBER}");
      case TEXT ->
          throw RequestBody.badField(
              field.name(), "is text, so it takes {\"words\": TEXT} or {\"phrase\": TEXT}");
    };
  }

  /** The condition that a listing has a value in the field. */
  static Condition exists(Field field, Schema schema) {
    String attribute = Attributes.nameIn(field);
    if (!attribute.isEmpty()) {
      Field whole = schema.fields().get(field.ordinal());
      return new Condition.Keywords(whole, Set.of(Attributes.presence(attribute)));
    }
    return switch (field.type()) {
      case ID, TEXT, KEYWORD, ATTRIBUTES, VECTOR -> new Condition.Exists(field);
      case DECIMAL, INTEGER, TIME, NUMBER, BOOLEAN, POINT ->
          new Condition.Ranges(field, new long[] {Range.ALL.min}, new long[] {Range.ALL.max});
    };
  }

  /** Reads an object that has {@code near}. */
  static Condition near(Field field, JsonNode given) {
    if (field.type() != FieldType.POINT) {
      throw RequestBody.badField(field.name(), "is not a point, so it takes no near");
    }
    if (given.path("km").isNull()) {
      throw RequestBody.badField(field.name(), "km is null; give a number, or leave it out");
    }
    long centre = field.sortable(given.path("near"));
    long radius =
        new RequestBody(given, List.of("near", "km"))
            .read("km", ConditionReader::metres)
            .orElse(Ring.MAX_METRES);
    return new Condition.Near(field, new Ring(centre, 0, radius));
  }

  /** Reads kilometres, to the nearest metre. */
  static long metres(JsonNode km) {
    double value = km.isNumber() ? Double.parseDouble(km.asString()) : -1;
    RequestBody.require(value >= 0, "must be a number of kilometres, 0 or more");
    return Math.round(value * 1_000);
  }

  private static Set<BytesRef> strings(Field field, Collection<JsonNode> values) {
    boolean isAttribute = field.type() == FieldType.ATTRIBUTES;
    Set<BytesRef> strings = new HashSet<>();
    for (JsonNode value : values) {
      if (!value.isString() && !(field.type() == FieldType.ID && value.isIntegralNumber())) {
        throw isAttribute ? notAnAttribute(field) : field.wrongType();
      }
      String text = value.asString();
      if (!UnicodeUtil.validUTF16String(text)) {
        throw RequestBody.badField(field.name(), "holds half of a surrogate pair");
      }
      strings.add(
          isAttribute ? Attributes.keyword(Attributes.nameIn(field), text) : new BytesRef(text));
    }
    return strings;
  }

  private static Refusal notAnAttribute(Field field) {
    return RequestBody.badField(
        field.name(),
        Attributes.nameIn(field).isEmpty()
            ? "takes names of attributes; to give values, name one as " + field.name() + ".NAME"
            : "must be a string or a list of strings");
  }

  private static Condition ranges(Field field, Collection<JsonNode> values) {
    List<Range> ranges = new ArrayList<>(values.size());
    for (JsonNode value : values) {
      ranges.add(range(field, value));
    }
    ranges.removeIf(range -> range.min() > range.max());
    ranges.sort(Comparator.comparingLong(Range::min));
    long[] mins = new long[ranges.size()];
    long[] maxes = new long[ranges.size()];
    int count = 0;
    for (Range range : ranges) {
      if (count > 0 && range.min() <= maxes[count - 1]) {
        maxes[count - 1] = Math.max(maxes[count - 1], range.max());
      } else {
        mins[count] = range.min();
        maxes[count++] = range.max();
      }
    }
    return new Condition.Ranges(field, Arrays.copyOf(mins, count), Arrays.copyOf(maxes, count));
  }

  static Range range(Field field, JsonNode value) {
    if (!value.isObject() || field.type() == FieldType.BOOLEAN) {
      return Range.ALL.above(field.lowerBound(value, true)).below(field.upperBound(value, true));
    }
    Range range = Range.ALL;
    for (Map.Entry<String, JsonNode> bound : value.properties()) {
      range =
          switch (bound.getKey()) {
            case "gt" -> range.above(field.lowerBound(bound.getValue(), false));
            case "gte" -> range.above(field.lowerBound(bound.getValue(), true));
            case "lt" -> range.below(field.upperBound(bound.getValue(), false));
            case "lte" -> range.below(field.upperBound(bound.getValue(), true));
            default ->
                throw RequestBody.badField(
                    field.name(),
                    "unknown member %s; a range takes gt, gte, lt and lte"
                        .formatted(Json.excerpt(bound.getKey())));
          };
    }
    return range;
  }
}
