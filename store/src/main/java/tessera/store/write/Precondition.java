package tessera.store.write;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.listing.Listing;
import tessera.index.listing.Projection;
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

  boolean holdsFor(@Nullable Listing listing, Schema schema) {
    if (!filter.holdsFor(listing)) {
      return false;
    }
    if (stored == null) {
      return true;
    }
    JsonNode expected = Json.read(stored).required(STORED);
    JsonNode found = membersOf(listing, List.copyOf(expected.propertyNames()), schema);
    return expected
        .propertyStream()
        .allMatch(
            member ->
                member.getValue().isNull()
                    ? !found.has(member.getKey())
                    : member.getValue().equals(found.get(member.getKey())));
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
