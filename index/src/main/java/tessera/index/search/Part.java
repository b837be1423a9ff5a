package tessera.index.search;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tools.jackson.databind.JsonNode;

/** One of {@code count} disjoint slices of all listings, chosen by a hash of the id alone. */
record Part(int index, int count) {
  static final Part WHOLE = new Part(0, 1);

  private static final int MAX_COUNT = 65_536;

  /** Nodes of different versions share an export, so neither the hash nor its seed may change. */
  private static final int SEED = 0;

  static Part parse(JsonNode pair) {
    Body.require(pair.isArray() && pair.size() == 2, "must be [i, n], for the i-th of n slices");
    JsonNode index = pair.path(0);
    JsonNode count = pair.path(1);
    Body.require(
        Body.isInteger(count, 1, MAX_COUNT) && Body.isInteger(index, 0, count.intValue() - 1),
        "must be integers [i, n] with 0 <= i < n <= " + MAX_COUNT);
    return new Part(index.intValue(), count.intValue());
  }

  boolean contains(BytesRef id) {
    return Integer.remainderUnsigned(StringHelper.murmurhash3_x86_32(id, SEED), count) == index;
  }
}
