package tessera.index.search.facet;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.ArrayUtil;

/**
 * Numbers the sets of ids that listings have in one field, such as a category with its ancestors.
 * So a cell of {@link FacetRows} stands for them all, and they are counted as one. Any thread.
 */
final class ValueSets {
  static final int NONE = -1;

  private static final int MAX_SETS = 1 << 15;
  private static final int MAX_MEMBERS = 32;

  /** What a set takes of the heap besides its members, in ints. */
  private static final int OVERHEAD = 8;

  /** Random, so that no seller can choose sets that crowd one slot. */
  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  /** How many more ints all the fields of a table may take. */
  private final AtomicLong room;

  /** Open addressing, at most half full. A slot is 0, or a number plus one. */
  private int[] slots = new int[16];

  private int size;

  /** By number. An entry is written before its number is given to anyone. */
  private volatile int[][] members = {};

  ValueSets(AtomicLong room) {
    this.room = room;
  }

  /** That of a range of ids, or {@link #NONE} if it is new and there is no room. */
  synchronized int numberOf(int[] ids, int from, int to) {
    int slot = slotOf(ids, from, to);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    if (size == MAX_SETS || to - from > MAX_MEMBERS || room.addAndGet(from - to - OVERHEAD) < 0) {
      return NONE;
    }
    int[][] all = ArrayUtil.grow(members, size + 1);
    all[size] = Arrays.copyOfRange(ids, from, to);
    members = all;
    slots[slot] = ++size;
    if (2 * size > slots.length) {
      slots = new int[2 * slots.length];
      for (int number = 0; number < size; number++) {
        slots[slotOf(all[number], 0, all[number].length)] = number + 1;
      }
    }
    return size - 1;
  }

  /** By number, for every set that a finished row names. */
  int[][] members() {
    return members;
  }

  private int slotOf(int[] ids, int from, int to) {
    long hash = 0;
    for (int i = from; i < to; i++) {
      hash = (hash + ids[i] + 1) * MULTIPLIER;
    }
    int[][] all = members;
    for (int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
        ;
        slot = (slot + 1) & (slots.length - 1)) {
      int[] there = slots[slot] == 0 ? null : all[slots[slot] - 1];
      if (there == null || Arrays.equals(there, 0, there.length, ids, from, to)) {
        return slot;
      }
    }
  }
}
