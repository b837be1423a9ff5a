package tessera.index.search.request;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * A boost that grows evenly with a listing's value: nothing up to one value, and all its points
 * from another on.
 *
 * @param around for a point, the value is the distance from its centre
 */
public record Ramp(Field field, @Nullable Ring around, BigDecimal from, BigDecimal to, int points) {
  private static final List<String> NEEDED = List.of("field", "from", "to", "points");
  private static final List<String> MEMBERS =
      List.of("field", "from", "to", "points", "candidates");

  static Ramp read(JsonNode ramp, Query query, Schema schema) {
    RequestBody body = new RequestBody(ramp, MEMBERS);
    RequestBody.require(
        NEEDED.stream().allMatch(ramp::hasNonNull), "a ramp needs field, from, to and points");
    Field field =
        body.read("field", name -> RequestBody.field(RequestBody.string(name), schema))
            .orElseThrow();
    if (!field.type().isNumeric()) {
      throw RequestBody.badField(field.name(), "is not a number or a time; boost it with a filter");
    }
    Ring around = query.ringOf(field, List.of());
    Function<JsonNode, BigDecimal> end =
        value ->
            amountOf(around == null ? field.sortable(value) : ConditionReader.metres(value), field);
    BigDecimal from = body.read("from", end).orElseThrow();
    BigDecimal to = body.read("to", end).orElseThrow();
    RequestBody.require(from.compareTo(to) != 0, "from and to must differ");
    return new Ramp(field, around, from, to, body.read("points", Relevance::points).orElseThrow());
  }

  /**
   * What a sortable value earns, in thousandths of a point. Its share is rounded down to three
   * places.
   */
  public int thousandthsFor(long value) {
    BigDecimal amount =
        amountOf(around == null ? value : around.metresTo(value), field)
            .max(from.min(to))
            .min(from.max(to));
    return points
        * amount
            .subtract(from)
            .movePointRight(3)
            .divide(to.subtract(from), 0, RoundingMode.DOWN)
            .intValue();
  }

  void addTo(Fingerprint fingerprint) {
    fingerprint.addTypeOf(field);
    fingerprint.add(from + " " + to);
    fingerprint.add(points);
  }

  /** A float counts as its shortest decimal, so 0.3 is three tenths. */
  private static BigDecimal amountOf(long sortable, Field field) {
    return field.type() == FieldType.NUMBER
        ? BigDecimal.valueOf(NumericUtils.sortableLongToDouble(sortable))
        : BigDecimal.valueOf(sortable);
  }
}
