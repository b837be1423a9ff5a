package tessera.index.search.facet;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * Chooses the values with the greatest counts, and of equals those with the least bytes. One thread
 * reuses it.
 *
 * <p>Most values occur once or twice. A histogram of the counts gives a bar that rules those out
 * without a comparison, and only the values that reach it are looked up in the table.
 */
final class TopValues {
  /** Greater counts are taken as this in the histogram. */
  private static final int MAX_BAR = 63;

  private final int[] histogram = new int[MAX_BAR + 1];

  // For each candidate, in the order of their ids.
  private int[] counts = {};
  private long[] heads = {};

  /** The best candidates so far, best first. */
  private int[] best = {};

  /** Takes distinct ids, which it overwrites, and clears their counters. */
  Bucket[] take(int[] ids, int idCount, int[] counters, int limit, ValueTable table) {
    int candidates = keepReaching(ids, idCount, barFor(ids, idCount, counters, limit));
    heads = ArrayUtil.growNoCopy(heads, candidates);
    for (int i = 0; i < candidates; i++) {
      heads[i] = table.head(ids[i]);
    }
    Bucket[] buckets = new Bucket[Math.min(limit, candidates)];
    rank(ids, candidates, buckets.length, table);
    for (int i = 0; i < buckets.length; i++) {
      buckets[i] = new Bucket(table.value(ids[best[i]]), counts[best[i]]);
    }
    return buckets;
  }

  /** Moves the counts out of the counters, and returns one that enough of them reach. */
  private int barFor(int[] ids, int idCount, int[] counters, int limit) {
    counts = ArrayUtil.growNoCopy(counts, idCount);
    Arrays.fill(histogram, 0);
    for (int i = 0; i < idCount; i++) {
      counts[i] = counters[ids[i]];
      counters[ids[i]] = 0;
      histogram[Math.min(MAX_BAR, counts[i])]++;
    }
    int bar = MAX_BAR;
    for (int reaching = histogram[bar]; reaching < limit && bar > 1; ) {
      reaching += histogram[--bar];
    }
    return bar;
  }

  private int keepReaching(int[] ids, int idCount, int bar) {
    int kept = 0;
    for (int i = 0; i < idCount; i++) {
      int count = counts[i];
      ids[kept] = ids[i];
      counts[kept] = count;
      kept += (bar - 1 - count) >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  private void rank(int[] ids, int candidates, int wanted, ValueTable table) {
    best = ArrayUtil.growNoCopy(best, wanted + 1);
    for (int i = 0, size = 0; i < candidates && wanted > 0; i++) {
      if (size < wanted || precedes(i, best[size - 1], ids, table)) {
        int low = 0;
        for (int high = size; low < high; ) {
          int middle = (low + high) >>> 1;
          if (precedes(i, best[middle], ids, table)) {
            high = middle;
          } else {
            low = middle + 1;
          }
        }
        System.arraycopy(best, low, best, low + 1, size - low);
        best[low] = i;
        size = Math.min(wanted, size + 1);
      }
    }
  }

  private boolean precedes(int a, int b, int[] ids, ValueTable table) {
    if (counts[a] != counts[b]) {
      return counts[a] > counts[b];
    }
    return heads[a] != heads[b]
        ? heads[a] < heads[b]
        : Arrays.compareUnsigned(table.key(ids[a]), table.key(ids[b])) < 0;
  }
}
