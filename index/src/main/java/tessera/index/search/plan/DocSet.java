package tessera.index.search.plan;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Docs that are collected in any order, with repeats, and then used once as a filter. */
final class DocSet {
  /** Nearly every doc that is tested is absent, and finds its slot empty at the first try. */
  private static final int SLOTS_PER_DOC = 16;

  private static final int MAX_SPARE_SLOTS = 1 << 13;

  private int[] docs = new int[DocBatch.CAPACITY];
  private int count;

  /** Open addressing. An entry is a doc plus one. */
  private int[] table = {};

  void clear() {
    count = 0;
  }

  int size() {
    return count;
  }

  void add(int[] more, int moreCount) {
    docs = ArrayUtil.grow(docs, count + moreCount);
    System.arraycopy(more, 0, docs, count, moreCount);
    count += moreCount;
  }

  /** As {@link DocFilter#keep}. */
  int keep(int[] batch, int batchCount) {
    if (count == 0) {
      return 0;
    }
    int wanted = Math.min(SLOTS_PER_DOC * count, 2 * count + MAX_SPARE_SLOTS);
    int shift = Integer.numberOfLeadingZeros(wanted - 1);
    table = ArrayUtil.growNoCopy(table, (-1 >>> shift) + 1);
    Arrays.fill(table, 0, (-1 >>> shift) + 1, 0);
    for (int i = 0; i < count; i++) {
      table[slotOf(docs[i], shift)] = docs[i] + 1;
    }
    int kept = 0;
    for (int i = 0; i < batchCount; i++) {
      if (table[slotOf(batch[i], shift)] != 0) {
        batch[kept++] = batch[i];
      }
    }
    return kept;
  }

  /** Where the doc is, or would go. */
  private int slotOf(int doc, int shift) {
    int slot = (doc * 0x9E3779B9) >>> shift;
    while (table[slot] != 0 && table[slot] != doc + 1) {
      slot = (slot + 1) & (-1 >>> shift);
    }
    return slot;
  }
}
