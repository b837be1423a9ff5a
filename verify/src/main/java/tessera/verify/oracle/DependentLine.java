package tessera.verify.oracle;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A line with a filter, an {@code if} or an {@code add}, and the plain lines that it comes to. */
record DependentLine(ObjectNode json, Schema schema) {
  private static final double PLAIN_FLOATS_BELOW = 1e15;

  static boolean isOne(JsonNode line) {
    return Stream.of("delete_where", "patch_where", "restore_filter", "if", "add")
        .anyMatch(line::hasNonNull);
  }

  /** The filter that selects its listings; nothing if it names one. */
  Optional<JsonNode> where() {
    return json.optional("delete_where").or(() -> json.optional("patch_where"));
  }

  /** What holds for each listing that a line with a filter changes. */
  JsonNode whereAndIf() {
    ObjectNode both = Json.object();
    both.putArray("$and").add(where().orElseThrow());
    json.optional("if").ifPresent(both.withArrayProperty("$and")::add);
    return both;
  }

  boolean admits(@Nullable Item listing) {
    Filters filters = Filters.ofWrite(schema);
    JsonNode filter = json.path("if");
    return listing == null ? filters.holdsForNoListing(filter) : filters.of(filter).test(listing);
  }

  /**
   * The line without its filter, {@code if} and {@code add}. The id is for a line with a filter.
   */
  ObjectNode plain(String id) {
    ObjectNode line = json.deepCopy();
    if (line.has("delete_where") || line.has("restore_filter")) {
      line.putObject("delete").put("id", id);
    } else if (line.has("patch_where")) {
      line.putObject("patch").put("id", id).setAll(line.withObjectProperty("set"));
    }
    return line.without(
        List.of("delete_where", "patch_where", "restore_filter", "set", "if", "add", "at_most"));
  }

  Set<String> added() {
    return Set.copyOf(json.path("add").propertyNames());
  }

  /** Puts the sums into a plain patch, and says whether the fields can hold them all. */
  boolean addSums(ObjectNode plain, @Nullable Item listing) {
    for (Map.Entry<String, JsonNode> amount : json.path("add").properties()) {
      Field field = schema.field(amount.getKey()).orElseThrow();
      BigDecimal before = listing == null ? null : listing.number(field);
      JsonNode sum = sum(field, before == null ? BigDecimal.ZERO : before, amount.getValue());
      if (!Fit.fits(field, sum)) {
        return false;
      }
      plain.withObjectProperty("patch").set(field.name(), sum);
    }
    return true;
  }

  private static JsonNode sum(Field field, BigDecimal before, JsonNode amount) {
    BigDecimal exact = before.add(Vocabulary.number(field, amount));
    if (field.type() != FieldType.NUMBER) {
      return Json.parse(exact.setScale(field.places(), RoundingMode.UNNECESSARY).toPlainString());
    }
    double nearest = exact.doubleValue();
    if (nearest == Math.rint(nearest) && Math.abs(nearest) < PLAIN_FLOATS_BELOW) {
      return Json.parse(Long.toString((long) nearest));
    }
    return Json.parse(Double.isFinite(nearest) ? Double.toString(nearest) : exact.toString());
  }
}
