package tessera.index.search.plan;

import java.util.Arrays;

/**
 * A batch of docs as a one-hash Bloom filter. A list can be read past it for less than a nanosecond
 * a member, where probing the list for a doc costs several.
 */
final class DocBloomFilter {
  /** So about one stranger in a hundred gets through. */
  private static final int LONGS_PER_DOC = 2;

  private static final int MIN_LONGS = 64;

  private final long[] bits = new long[LONGS_PER_DOC * UnionScratch.CAPACITY];
  private int mask;

  /** Starts afresh with some docs, in any order. */
  void reset(int[] docs, int count) {
    int longs = Math.max(MIN_LONGS, LONGS_PER_DOC * count);
    mask = -1 >>> Integer.numberOfLeadingZeros(longs - 1);
    Arrays.fill(bits, 0, mask + 1, 0);
    for (int i = 0; i < count; i++) {
      bits[(docs[i] >>> 6) & mask] |= 1L << docs[i];
    }
  }

  boolean mayHave(int doc) {
    return (bits[(doc >>> 6) & mask] & (1L << doc)) != 0;
  }

  /** Keeps the docs of the batch, and a few others. */
  int keepLikely(int[] docs, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = docs[i];
      if (mayHave(doc)) {
        docs[kept++] = doc;
      }
    }
    return kept;
  }
}
