package tessera.index.search.plan;

/**
 * A batch of docs as a set, in which those are ticked off that turn up in some list. So a short
 * list can be read through, where probing it for every doc would cost more.
 */
final class Candidates {
  private static final int SLOT_BITS = 13;
  private static final int EMPTY = 0;
  private static final int TICKED = Integer.MIN_VALUE;

  /** Open addressing. An entry is a doc plus one, and perhaps the tick. */
  private final int[] table = new int[1 << SLOT_BITS];

  private final int[] slots = new int[DocBatch.CAPACITY];
  private int count;
  private int untickedCount;
  private int first;
  private int last;

  /** Starts afresh with some distinct docs, in any order. */
  void reset(int[] docs, int docCount) {
    for (int i = 0; i < count; i++) {
      table[slots[i]] = EMPTY;
    }
    count = docCount;
    untickedCount = count;
    first = Integer.MAX_VALUE;
    last = 0;
    for (int i = 0; i < count; i++) {
      slots[i] = slotOf(docs[i]);
      table[slots[i]] = docs[i] + 1;
      first = Math.min(first, docs[i]);
      last = Math.max(last, docs[i]);
    }
  }

  int first() {
    return first;
  }

  int last() {
    return last;
  }

  int untickedCount() {
    return untickedCount;
  }

  /** False if the doc is not in the set. */
  boolean spans(int doc) {
    return Integer.compareUnsigned(doc - first, last - first) <= 0;
  }

  /** Does nothing if the doc is not in the set. */
  void tick(int doc) {
    int slot = slotOf(doc);
    if (table[slot] > 0) {
      table[slot] |= TICKED;
      untickedCount--;
    }
  }

  void tick(int[] docs, int docCount) {
    for (int i = 0; i < docCount; i++) {
      tick(docs[i]);
    }
  }

  /** As a {@link DocFilter}, keeps the docs that are in the set and not yet ticked. */
  int keepUnticked(int[] docs, int docCount) {
    int kept = 0;
    for (int i = 0; i < docCount; i++) {
      docs[kept] = docs[i];
      kept += table[slotOf(docs[i])] > 0 ? 1 : 0;
    }
    return kept;
  }

  /** Writes those that are ticked, or those that are not, in their order, and returns how many. */
  int list(boolean ticked, int[] docs) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int entry = table[slots[i]];
      docs[listed] = (entry & ~TICKED) - 1;
      listed += (entry < 0) == ticked ? 1 : 0;
    }
    return listed;
  }

  /** Where the doc is, or would go. */
  private int slotOf(int doc) {
    int slot = (doc * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    while (table[slot] != EMPTY && (table[slot] & ~TICKED) != doc + 1) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }
}
