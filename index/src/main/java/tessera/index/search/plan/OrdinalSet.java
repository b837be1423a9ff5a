package tessera.index.search.plan;

import java.util.Arrays;

/** Some ordinals of one keyword column, nearly always tested with one load and no branch. */
final class OrdinalSet {
  private static final int SLOTS_PER_MEMBER = 16;
  private static final int MAX_SLOT_BITS = 16;
  private static final int EMPTY = -1;

  /** Stands in a slot that several members share. */
  private static final int CROWDED = -2;

  private final int[] members;
  private final int[] slots;
  private final int shift;

  /** Takes distinct ordinals, which it sorts. */
  OrdinalSet(int[] members) {
    this.members = members;
    Arrays.sort(members);
    shift =
        Math.max(
            Integer.SIZE - MAX_SLOT_BITS,
            Integer.numberOfLeadingZeros(SLOTS_PER_MEMBER * Math.max(1, members.length) - 1));
    slots = new int[(-1 >>> shift) + 1];
    Arrays.fill(slots, EMPTY);
    for (int member : members) {
      slots[slotOf(member)] = slots[slotOf(member)] == EMPTY ? member : CROWDED;
    }
  }

  boolean isEmpty() {
    return members.length == 0;
  }

  /** Replaces each ordinal with 1 if it is a member, and otherwise with 0. */
  void mark(int[] ordinals, int count) {
    for (int i = 0; i < count; i++) {
      int ordinal = ordinals[i];
      int slot = slots[slotOf(ordinal)];
      ordinals[i] =
          slot == CROWDED
              ? ~Arrays.binarySearch(members, ordinal) >>> (Integer.SIZE - 1)
              : Integer.numberOfLeadingZeros(slot ^ ordinal) / Integer.SIZE;
    }
  }

  private int slotOf(int ordinal) {
    return (ordinal * 0x9E3779B9) >>> shift;
  }
}
