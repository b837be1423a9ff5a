package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * One entry of {@code facets}.
 *
 * @param ranges what to count in a numeric field; empty for keywords and attributes
 * @param ignoresOwnFilter whether to count as if {@code filter} did not name this field
 * @param sieve which keywords may be listed
 * @param limit how many keywords are listed
 * @param buckets up to so many ranges are chosen to suit the values; 0 if none are
 * @param groups if there is one, its distinct values are counted in place of listings
 */
public record Facet(
    Field field,
    List<Range> ranges,
    boolean ignoresOwnFilter,
    FacetSieve sieve,
    int limit,
    int buckets,
    @Nullable Field groups) {
  private static final List<String> MEMBERS =
      List.of(
          "field",
          "ranges",
          "ignore_own_filter",
          "prefix",
          "depth",
          "separator",
          "q",
          "limit",
          "buckets",
          "distinct");
  private static final int MAX_FACETS = 1_000;
  private static final int MAX_RANGES = 100;
  private static final int MIN_BUCKETS = 4;
  private static final int MAX_LIMIT = 1_000;
  private static final List<Range> FALSE_AND_TRUE =
      List.of(new Range("false", 0, 0), new Range("true", 1, 1));

  /** A {@link ConditionReader.Range}, and how the request gave it. */
  public record Range(String json, long min, long max) {}

  /** What the rest of a request says of its facets. */
  record Defaults(int limit, Optional<Field> distinct) {}

  /** Whether its counts are not sums over listings of fixed values or ranges. */
  public boolean isDerived() {
    return buckets > 0 || groups != null;
  }

  public boolean lists(BytesRef keyword) {
    return sieve.passes(keyword);
  }

  static int limit(JsonNode value) {
    return RequestBody.integer(value, 0, MAX_LIMIT);
  }

  static List<Facet> parseAll(JsonNode list, Defaults defaults, Schema schema) {
    RequestBody.require(list.isArray(), "must be a list of field names or objects");
    if (list.size() > MAX_FACETS) {
      throw TOO_LARGE.because("may name up to " + MAX_FACETS + " fields");
    }
    Map<Field, Facet> facets = new LinkedHashMap<>();
    for (JsonNode entry : list) {
      Facet facet = parse(entry, defaults, schema);
      if (!facets.computeIfAbsent(facet.field(), _ -> facet).equals(facet)) {
        throw RequestBody.badField(facet.field().name(), "is asked for in two ways");
      }
    }
    return List.copyOf(facets.values());
  }

  private static Facet parse(JsonNode entry, Defaults defaults, Schema schema) {
    if (entry.isString()) {
      Field field = RequestBody.fieldOrAttribute(RequestBody.string(entry), schema);
      return new Facet(field, usualRanges(field), false, FacetSieve.NONE, defaults.limit, 0, null);
    }
    RequestBody.require(entry.isObject(), "must be a list of field names or objects");
    RequestBody body = new RequestBody(entry, MEMBERS);
    RequestBody.require(entry.hasNonNull("field"), "an object must name a field");
    Field field =
        RequestBody.fieldOrAttribute(body.read("field", RequestBody::string).orElseThrow(), schema);
    int buckets = body.read("buckets", count -> buckets(field, count)).orElse(0);
    Optional<List<Range>> ranges = body.read("ranges", list -> ranges(field, list));
    RequestBody.require(buckets == 0 || ranges.isEmpty(), "give buckets or ranges, not both");
    if (!field.type().hasKeywords()
        && Stream.of("prefix", "limit", "distinct").anyMatch(entry::hasNonNull)) {
      throw RequestBody.badField(
          field.name(), "is not a keyword field, so it takes no prefix, limit or distinct");
    }
    if (!field.type().hasKeywords()
        && Stream.of("depth", "separator", "q").anyMatch(entry::hasNonNull)) {
      throw RequestBody.badField(
          field.name(), "is not a keyword field, so it takes no depth, separator or q");
    }
    boolean isDistinct = body.read("distinct", RequestBody::flag).orElse(false);
    RequestBody.require(
        !isDistinct || defaults.distinct.isPresent(),
        "distinct: needs the search's own distinct, whose values it counts");
    return new Facet(
        field,
        ranges.orElseGet(() -> buckets > 0 ? List.of() : usualRanges(field)),
        body.read("ignore_own_filter", RequestBody::flag).orElse(false),
        FacetSieve.read(body, field),
        body.read("limit", value -> limit(value)).orElse(defaults.limit),
        buckets,
        isDistinct ? defaults.distinct.orElseThrow() : null);
  }

  private static int buckets(Field field, JsonNode count) {
    if (field.type() != FieldType.DECIMAL && field.type() != FieldType.INTEGER) {
      throw RequestBody.badField(
          field.name(), "is not a decimal or an integer; another number or a time needs ranges");
    }
    return RequestBody.integer(count, MIN_BUCKETS, MAX_RANGES);
  }

  /** Those of a facet that names none. */
  private static List<Range> usualRanges(Field field) {
    if (field.type() == FieldType.BOOLEAN) {
      return FALSE_AND_TRUE;
    }
    if (!field.type().hasKeywords()) {
      String advice = field.type().isOrdered() ? ", so it needs ranges" : "";
      throw RequestBody.badField(field.name(), "is not a keyword field" + advice);
    }
    return List.of();
  }

  private static List<Range> ranges(Field field, JsonNode list) {
    if (!field.type().isOrdered() || field.type() == FieldType.BOOLEAN) {
      throw RequestBody.badField(field.name(), "is not a number or a time");
    }
    RequestBody.require(list.isArray() && !list.isEmpty(), "must be a list of at least one range");
    if (list.size() > MAX_RANGES) {
      throw TOO_LARGE.because("may hold up to " + MAX_RANGES + " ranges");
    }
    List<Range> ranges = new ArrayList<>(list.size());
    for (JsonNode value : list) {
      ConditionReader.Range range = ConditionReader.range(field, value);
      ranges.add(new Range(jsonOf(value), range.min(), range.max()));
    }
    return ranges;
  }

  /** The JSON of a valid range, whose names need no escapes. Setting up a writer takes longer. */
  private static String jsonOf(JsonNode range) {
    if (!range.isObject()) {
      return range.isIntegralNumber() ? range.asString() : range.toString();
    }
    StringJoiner json = new StringJoiner(",", "{", "}");
    for (Map.Entry<String, JsonNode> bound : range.properties()) {
      json.add('"' + bound.getKey() + "\":" + jsonOf(bound.getValue()));
    }
    return json.toString();
  }
}
