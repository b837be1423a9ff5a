package tessera.index.search.request;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import tessera.index.columns.ValueCode;

/** Numbers distinct {@linkplain ValueCode codes} from 0, in the order in which they are added. */
public final class CodeIndex {
  public static final int ABSENT = -1;

  /** Random, so that no seller can choose values that crowd one slot. No answer depends on it. */
  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  private static final int FIRST_SLOTS = 256;

  /** Each holds a number plus one, or 0. At most half are in use. */
  private int[] slots = new int[FIRST_SLOTS];

  private long[] codes = new long[FIRST_SLOTS / 2];
  private int size;

  public int size() {
    return size;
  }

  public long code(int number) {
    return codes[number];
  }

  /** The code's number, or {@link #ABSENT}. */
  public int find(long code) {
    return slots[slotOf(code)] - 1;
  }

  /** The code's number, new or not. */
  public int add(long code) {
    if (size == codes.length) {
      grow();
    }
    int slot = slotOf(code);
    if (slots[slot] == 0) {
      codes[size++] = code;
      slots[slot] = size;
    }
    return slots[slot] - 1;
  }

  private int slotOf(long code) {
    int mask = slots.length - 1;
    int slot = (int) (((code ^ (code >>> 32)) * MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && codes[slots[slot] - 1] != code) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    codes = Arrays.copyOf(codes, 4 * size);
    slots = new int[2 * codes.length];
    for (int number = 0; number < size; number++) {
      slots[slotOf(codes[number])] = number + 1;
    }
  }
}
