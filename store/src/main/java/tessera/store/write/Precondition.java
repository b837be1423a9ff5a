package tessera.store.write;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.listing.Listing;
import tessera.index.listing.Projection;
import tessera.index.schema.Attributes;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A line's {@code if}: a filter, which sees what is indexed, and perhaps {@code $stored}, which
 * sees values as they were written. Immutable.
 */
final class Precondition {
  private static final String STORED = "$stored";

  private final ListingFilter filter;

  /**
   * The whole {@code if}, when it has {@code $stored}. Text is far smaller than its tree, and the
   * client's own is kept, since {@code 1e0} would be written again as an integer.
   */
  private final byte @Nullable [] stored;

  Precondition(byte[] json, boolean isForOneListing, Schema schema) {
    JsonNode given = Json.read(json);
    JsonNode values = given instanceof ObjectNode object ? object.remove(STORED) : null;
    if (values != null && (!values.isObject() || !isForOneListing)) {
      throw INVALID_REQUEST.because(
          STORED + ": must map members to their values, on a line that names one listing");
    }
    stored = values == null ? null : json;
    filter =
        ListingFilter.parse(values == null ? json : Json.MAPPER.writeValueAsBytes(given), schema);
  }

  int valueCount() {
    return filter.valueCount();
  }

  int conditionCount() {
    return filter.conditionCount();
  }

  boolean hasWords() {
    return filter.hasWords();
  }

  boolean holdsFor(@Nullable Listing listing, Schema schema) {
    if (!filter.holdsFor(listing)) {
      return false;
    }
    if (stored == null) {
      return true;
    }
    JsonNode expected = Json.read(stored).required(STORED);
    List<String> names =
        expected.propertyNames().stream().map(name -> pathOf(name, schema).getFirst()).toList();
    JsonNode members = membersOf(listing, names, schema);
    for (Map.Entry<String, JsonNode> member : expected.properties()) {
      JsonNode found = members;
      for (String name : pathOf(member.getKey(), schema)) {
        found = found.path(name);
      }
      JsonNode wanted = member.getValue();
      if (found.isMissingNode() ? !wanted.isNull() : !found.equals(Precondition::compare, wanted)) {
        return false;
      }
    }
    return true;
  }

  /** Numbers go by their values, since few JSON libraries keep the zero of 17.50. */
  private static int compare(JsonNode one, JsonNode other) {
    if (one.isNumber() && other.isNumber()) {
      return one.decimalValue().compareTo(other.decimalValue());
    }
    return one.equals(other) ? 0 : 1;
  }

  /** A member's name, or an attribute's after its field's. */
  private static List<String> pathOf(String name, Schema schema) {
    return Attributes.resolve(name, schema).isPresent()
        ? List.of(name.split("\\.", 2))
        : List.of(name);
  }

  private static JsonNode membersOf(@Nullable Listing listing, List<String> names, Schema schema) {
    if (listing == null) {
      return Json.MAPPER.createObjectNode();
    }
    var json = new BytesRefBuilder();
    Projection.of(names, schema).write(new BytesRef(listing.stored()), json);
    return Json.read(Arrays.copyOf(json.bytes(), json.length()));
  }
}
