package tessera.cli.feed;

import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;

/**
 * Numbers the ids that a file may have more than once, so that later readings need remember only
 * those. A Bloom filter finds them: it misses none, and adds a few. For one thread.
 */
final class RepeatedIds {
  /** With the filter and what is remembered of each, they take some 220 MiB. */
  static final int MAX_IDS = 5_000_000;

  private static final int PROBES = 4;
  private static final int BITS_PER_FILE_BYTE = 64;
  private static final int MIN_BITS = 1 << 16;
  private static final int MAX_BITS = 1 << 29;

  private final FixedBitSet seen;
  private final LongIntHashMap numberByHash = new LongIntHashMap();
  private boolean isComplete = true;

  RepeatedIds(long fileBytes) {
    seen = new FixedBitSet(Math.clamp(fileBytes * BITS_PER_FILE_BYTE, MIN_BITS, MAX_BITS));
  }

  static long hashOf(String id) {
    return StringHelper.murmurhash3_x64_128(new BytesRef(id))[0];
  }

  void see(long hash) {
    boolean wasSeen = true;
    for (long probe = 0; probe < PROBES; probe++) {
      wasSeen &= seen.getAndSet(Math.floorMod(hash + probe * (hash >>> 32), seen.length()));
    }
    if (wasSeen && !numberByHash.containsKey(hash)) {
      if (size() < MAX_IDS) {
        numberByHash.put(hash, size());
      } else {
        isComplete = false;
      }
    }
  }

  int size() {
    return numberByHash.size();
  }

  /** Whether every id that has no number occurs only once. */
  boolean isComplete() {
    return isComplete;
  }

  /** From 0 up to {@link #size}, or -1. */
  int numberOf(String id) {
    return numberByHash.getOrDefault(hashOf(id), -1);
  }
}
