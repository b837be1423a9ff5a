package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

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
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** Reads {@code filter} and {@code exclude}. */
final class Conditions {
  private static final int MAX_VALUES = 10_000;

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

  private Conditions() {}

  /** The entries in the schema's order, so that their order in the request changes nothing. */
  static List<Condition> parse(JsonNode entries, Schema schema) {
    RequestBody.require(entries.isObject(), "must be an object that maps fields to values");
    List<Condition> conditions = new ArrayList<>(entries.size());
    int valueCount = 0;
    for (Map.Entry<String, JsonNode> entry : entries.properties()) {
      Field field = RequestBody.field(entry.getKey(), schema);
      JsonNode given = entry.getValue();
      Collection<JsonNode> values = given.isArray() ? given.values() : List.of(given);
      valueCount += values.size();
      if (valueCount > MAX_VALUES) {
        throw TOO_LARGE.because("may hold up to " + MAX_VALUES + " values");
      }
      conditions.add(condition(field, values));
    }
    conditions.sort(Comparator.comparingInt(condition -> condition.field().ordinal()));
    return conditions;
  }

  private static Condition condition(Field field, Collection<JsonNode> values) {
    for (JsonNode value : values) {
      if (value.isNull()) {
        throw RequestBody.badField(field.name(), "must not be null");
      }
    }
    return switch (field.type()) {
      case ID -> new Condition.Ids(field, strings(field, values));
      case KEYWORD -> new Condition.Keywords(field, strings(field, values));
      case DECIMAL, INTEGER, TIME, NUMBER -> ranges(field, values);
      case TEXT -> throw RequestBody.badField(field.name(), "is text, which only q searches");
    };
  }

  private static Set<BytesRef> strings(Field field, Collection<JsonNode> values) {
    Set<BytesRef> strings = new HashSet<>();
    for (JsonNode value : values) {
      if (!value.isString() && !(field.type() == FieldType.ID && value.isIntegralNumber())) {
        throw field.wrongType();
      }
      if (!UnicodeUtil.validUTF16String(value.asString())) {
        throw RequestBody.badField(field.name(), "holds half of a surrogate pair");
      }
      strings.add(new BytesRef(value.asString()));
    }
    return strings;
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
    if (!value.isObject()) {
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
