package tessera.index.search.request;

import org.apache.lucene.util.BytesRef;
import tessera.index.listing.Partitioner;
import tools.jackson.databind.JsonNode;

/** One of {@code count} disjoint slices of all listings, chosen by a hash of the id alone. */
public record Slice(int index, int count) {
  static final Slice WHOLE = new Slice(0, 1);

  private static final int MAX_COUNT = 65_536;

  static Slice parse(JsonNode pair) {
    RequestBody.require(
        pair.isArray() && pair.size() == 2, "must be [i, n], for the i-th of n slices");
    JsonNode index = pair.path(0);
    JsonNode count = pair.path(1);
    RequestBody.require(
        RequestBody.isInteger(count, 1, MAX_COUNT)
            && RequestBody.isInteger(index, 0, count.intValue() - 1),
        "must be integers [i, n] with 0 <= i < n <= " + MAX_COUNT);
    return new Slice(index.intValue(), count.intValue());
  }

  public boolean contains(BytesRef id) {
    return Partitioner.partitionOf(id, count) == index;
  }
}
