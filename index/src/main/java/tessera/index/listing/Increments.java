package tessera.index.listing;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** A line's {@code add}: how much each of some numbers is to change by. Immutable. */
public final class Increments {
  /** A whole float below this is written without a point or an exponent. */
  private static final double PLAIN_BELOW = 1e15;

  /** Each amount is {@linkplain Field#sortable sortable}. */
  private final Map<Field, Long> amounts = new LinkedHashMap<>();

  /** Takes the members that the same line sets, of which it may name none. */
  Increments(JsonNode add, List<StoredMember> set, Schema schema) {
    if (!add.isObject() || add.isEmpty()) {
      throw INVALID_REQUEST.because("must be an object that maps fields to amounts");
    }
    for (Map.Entry<String, JsonNode> entry : add.properties()) {
      Field field =
          schema
              .field(entry.getKey())
              .filter(Increments::canAddTo)
              .orElseThrow(
                  () -> refusal(entry.getKey(), "is no decimal, integer or number of the schema"));
      if (set.stream().anyMatch(member -> member.tag() == field.ordinal())) {
        throw refusal(field.name(), "is also set by this line");
      }
      amounts.put(field, field.sortable(entry.getValue()));
    }
  }

  /**
   * The patch, made to set the sums as well. A value that is absent counts as 0.
   *
   * @throws Refusal if a field cannot hold its sum, or the value that it has
   */
  public Operation.Patch addedTo(Operation.Patch patch, @Nullable Listing listing) {
    List<StoredMember> changes = MemberCursor.decode(patch.changes());
    amounts.forEach(
        (field, amount) -> {
          long before = listing == null ? 0 : valueOf(field, listing);
          changes.add(
              new StoredMember(
                  field.ordinal(), StoredMember.NONE, new BytesRef(sum(field, before, amount))));
        });
    Collections.sort(changes);
    return patch.with(changes);
  }

  private static long valueOf(Field field, Listing listing) {
    if (listing.hasMisfit(field)) {
      throw refusal(field.name(), "holds a value that does not fit its type; set it first")
          .at("add");
    }
    return listing.number(field).orElse(0);
  }

  private static boolean canAddTo(Field field) {
    return field.type() == FieldType.DECIMAL
        || field.type() == FieldType.INTEGER
        || field.type() == FieldType.NUMBER;
  }

  private static String sum(Field field, long before, long amount) {
    if (field.type() == FieldType.NUMBER) {
      double sum =
          NumericUtils.sortableLongToDouble(before) + NumericUtils.sortableLongToDouble(amount);
      if (Double.isInfinite(sum)) {
        throw outOfRange(field);
      }
      return sum == Math.rint(sum) && Math.abs(sum) < PLAIN_BELOW
          ? Long.toString((long) sum)
          : Double.toString(sum);
    }
    try {
      return BigDecimal.valueOf(Math.addExact(before, amount), field.places()).toPlainString();
    } catch (ArithmeticException overflow) {
      throw outOfRange(field);
    }
  }

  private static Refusal outOfRange(Field field) {
    return refusal(field.name(), "the sum is out of range").at("add");
  }

  private static Refusal refusal(String field, String cause) {
    return INVALID_REQUEST.because(cause).at("field " + Json.excerpt(field));
  }
}
