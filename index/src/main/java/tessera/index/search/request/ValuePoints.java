package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * A boost that maps keywords to points. A listing that has several of them gets the greatest.
 *
 * @param points by the keywords as the field's column has them
 */
public record ValuePoints(Field field, Map<BytesRef, Integer> points) {
  private static final List<String> MEMBERS = List.of("field", "values", "candidates");
  private static final int MAX_VALUES = 1_000;

  static ValuePoints read(JsonNode boost, Schema schema) {
    RequestBody body = new RequestBody(boost, MEMBERS);
    RequestBody.require(boost.hasNonNull("field"), "needs a field beside its values");
    Field field =
        body.read("field", name -> RequestBody.fieldOrAttribute(RequestBody.string(name), schema))
            .orElseThrow();
    if (!field.type().hasKeywords()) {
      throw RequestBody.badField(field.name(), "has no keywords; boost it with a filter or a ramp");
    }
    return new ValuePoints(field, body.read("values", map -> points(map, field)).orElseThrow());
  }

  /** That a listing has a value whose points are above 0. */
  Condition favoured() {
    Set<BytesRef> values = HashSet.newHashSet(points.size());
    points.forEach(
        (value, own) -> {
          if (own > 0) {
            values.add(value);
          }
        });
    return new Condition.Keywords(field, values);
  }

  void addTo(Fingerprint fingerprint) {
    fingerprint.addTypeOf(field);
    fingerprint.add(points);
  }

  private static Map<BytesRef, Integer> points(JsonNode map, Field field) {
    RequestBody.require(map.isObject(), "must be an object that maps values to points");
    if (map.size() > MAX_VALUES) {
      throw TOO_LARGE.because("may hold up to " + MAX_VALUES);
    }
    Map<BytesRef, Integer> points = HashMap.newHashMap(map.size());
    map.forEachEntry(
        (value, given) -> {
          RequestBody.require(
              UnicodeUtil.validUTF16String(value), "holds half of a surrogate pair");
          points.put(
              field.type() == FieldType.ATTRIBUTES
                  ? Attributes.keyword(Attributes.nameIn(field), value)
                  : new BytesRef(value),
              Relevance.points(given));
        });
    return points;
  }
}
