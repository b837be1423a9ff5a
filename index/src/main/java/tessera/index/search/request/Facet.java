package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * One entry of {@code facets}.
 *
 * @param ranges what to count in a numeric field; empty for keywords and attributes
 * @param ignoresOwnFilter whether to count as if {@code filter} did not name this field
 */
public record Facet(Field field, List<Range> ranges, boolean ignoresOwnFilter) {
  private static final List<String> MEMBERS = List.of("field", "ranges", "ignore_own_filter");
  private static final int MAX_FACETS = 1_000;
  private static final int MAX_RANGES = 100;
  private static final List<Range> FALSE_AND_TRUE =
      List.of(new Range("false", 0, 0), new Range("true", 1, 1));

  /** A {@link ConditionReader.Range}, and how the request gave it. */
  public record Range(String json, long min, long max) {}

  static List<Facet> parseAll(JsonNode list, Schema schema) {
    RequestBody.require(list.isArray(), "must be a list of field names or objects");
    if (list.size() > MAX_FACETS) {
      throw TOO_LARGE.because("may name up to " + MAX_FACETS + " fields");
    }
    Map<Field, Facet> facets = new LinkedHashMap<>();
    for (JsonNode entry : list) {
      Facet facet = parse(entry, schema);
      if (!facets.computeIfAbsent(facet.field(), _ -> facet).equals(facet)) {
        throw RequestBody.badField(facet.field().name(), "is asked for in two ways");
      }
    }
    return List.copyOf(facets.values());
  }

  private static Facet parse(JsonNode entry, Schema schema) {
    if (entry.isString()) {
      return checked(
          RequestBody.fieldOrAttribute(RequestBody.string(entry), schema), List.of(), false);
    }
    RequestBody.require(entry.isObject(), "must be a list of field names or objects");
    RequestBody body = new RequestBody(entry, MEMBERS);
    RequestBody.require(entry.hasNonNull("field"), "an object must name a field");
    Field field =
        RequestBody.fieldOrAttribute(body.read("field", RequestBody::string).orElseThrow(), schema);
    return checked(
        field,
        body.read("ranges", ranges -> ranges(field, ranges)).orElse(List.of()),
        body.read("ignore_own_filter", RequestBody::flag).orElse(false));
  }

  private static Facet checked(Field field, List<Range> ranges, boolean ignoresOwnFilter) {
    if (field.type() == FieldType.BOOLEAN) {
      return new Facet(field, FALSE_AND_TRUE, ignoresOwnFilter);
    }
    if (ranges.isEmpty() && !field.type().hasKeywords()) {
      String advice = field.type().isNumeric() ? ", so it needs ranges" : "";
      throw RequestBody.badField(field.name(), "is not a keyword field" + advice);
    }
    return new Facet(field, ranges, ignoresOwnFilter);
  }

  private static List<Range> ranges(Field field, JsonNode list) {
    if (!field.type().isNumeric() || field.type() == FieldType.BOOLEAN) {
      throw RequestBody.badField(field.name(), "is not a number or a time");
    }
    RequestBody.require(list.isArray() && !list.isEmpty(), "must be a list of at least one range");
    if (list.size() > MAX_RANGES) {
      throw TOO_LARGE.because("may hold up to " + MAX_RANGES + " ranges");
    }
    List<Range> ranges = new ArrayList<>(list.size());
    for (JsonNode value : list) {
      ConditionReader.Range range = ConditionReader.range(field, value);
      ranges.add(new Range(value.toString(), range.min(), range.max()));
    }
    return ranges;
  }
}
