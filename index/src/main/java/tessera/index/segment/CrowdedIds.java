package tessera.index.segment;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tessera.index.io.BytesColumn;
import tessera.index.io.HashIndex;

/**
 * Finds ids in the {@linkplain HashIndex#isCrowded crowded} buckets of one segment. The format does
 * not say whether its writer sorted them, so each is looked through once. Thread-safe.
 */
final class CrowdedIds {
  private final Map<Long, Boolean> sorted = new ConcurrentHashMap<>();

  /** The doc with this id, or -1. */
  int find(byte[] id, long bucket, HashIndex index, BytesColumn ids) {
    int low = (int) bucket;
    int high = (int) (bucket >>> Integer.SIZE);
    Boolean isSorted = sorted.get(bucket);
    if (isSorted == null) {
      isSorted =
          IntStream.range(low + 1, high)
              .allMatch(slot -> ids.compare(index.place(slot - 1), ids, index.place(slot)) < 0);
      sorted.put(bucket, isSorted);
    }
    while (low < high) {
      int slot = isSorted ? (low + high) >>> 1 : low;
      int order = ids.compare(index.place(slot), id, 0, id.length);
      if (order == 0) {
        return index.place(slot);
      } else if (order < 0 || !isSorted) {
        low = slot + 1;
      } else {
        high = slot;
      }
    }
    return -1;
  }
}
