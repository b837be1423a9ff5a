package tessera.index.search;

/**
 * A batch of positions as a set, in which those are ticked off that turn up in some list. So a
 * short list can be read through, where probing it for every position would cost more.
 */
final class Candidates {
  private static final int SLOT_BITS = 13;
  private static final int EMPTY = 0;
  private static final int TICKED = Integer.MIN_VALUE;

  /** Open addressing. An entry is a position plus one, and perhaps the tick. */
  private final int[] table = new int[1 << SLOT_BITS];

  private final int[] slots = new int[Batch.CAPACITY];
  private int count;
  private int untickedCount;
  private int first;
  private int last;

  /** Starts afresh with some distinct positions, in any order. */
  void reset(int[] positions, int positionCount) {
    for (int i = 0; i < count; i++) {
      table[slots[i]] = EMPTY;
    }
    count = positionCount;
    untickedCount = count;
    first = Integer.MAX_VALUE;
    last = 0;
    for (int i = 0; i < count; i++) {
      slots[i] = slotOf(positions[i]);
      table[slots[i]] = positions[i] + 1;
      first = Math.min(first, positions[i]);
      last = Math.max(last, positions[i]);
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

  /** False if the position is not in the set. */
  boolean spans(int position) {
    return Integer.compareUnsigned(position - first, last - first) <= 0;
  }

  /** Does nothing if the position is not in the set. */
  void tick(int position) {
    int slot = slotOf(position);
    if (table[slot] > 0) {
      table[slot] |= TICKED;
      untickedCount--;
    }
  }

  void tick(int[] positions, int positionCount) {
    for (int i = 0; i < positionCount; i++) {
      tick(positions[i]);
    }
  }

  /** As a {@link Sieve}, keeps the positions that are in the set and not yet ticked. */
  int keepUnticked(int[] positions, int positionCount) {
    int kept = 0;
    for (int i = 0; i < positionCount; i++) {
      positions[kept] = positions[i];
      kept += table[slotOf(positions[i])] > 0 ? 1 : 0;
    }
    return kept;
  }

  /** Writes those that are ticked, or those that are not, in their order, and returns how many. */
  int list(boolean ticked, int[] positions) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int entry = table[slots[i]];
      positions[listed] = (entry & ~TICKED) - 1;
      listed += (entry < 0) == ticked ? 1 : 0;
    }
    return listed;
  }

  /** Where the position is, or would go. */
  private int slotOf(int position) {
    int slot = (position * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    while (table[slot] != EMPTY && (table[slot] & ~TICKED) != position + 1) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }
}
