package tessera.index.search.relevance;

import java.util.concurrent.ThreadLocalRandom;

/** Some {@link PackedTokens}, numbered in their order, among which others are looked up. */
final class TokenSet {
  static final int ABSENT = -1;

  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  /** Most tokens that are looked up are absent, and find their slot empty. */
  private static final int SLOTS_PER_LONG = 16;

  private final long[] members;

  /** By number. */
  private final int[] starts;

  /** One more than a token's number. A token's first long says where it goes. */
  private final int[] slots;

  private final int shift;

  TokenSet(PackedTokens tokens) {
    members = tokens.longs;
    starts = new int[tokens.length];
    shift = Long.numberOfLeadingZeros(SLOTS_PER_LONG * (tokens.length + 1L));
    slots = new int[1 << -shift];
    for (int at = 0, count = 0; at < tokens.length; at = PackedTokens.endOf(members, at)) {
      starts[count++] = at;
      slots[slotOf(members, at)] = count;
    }
  }

  /** 0 if no member has this first long, and otherwise 1. */
  int mayStartWith(long first) {
    return Integer.signum(slots[firstSlot(first)]);
  }

  /** The number of the token at an index. */
  int find(long[] longs, int at) {
    return slots[slotOf(longs, at)] - 1;
  }

  private int firstSlot(long first) {
    return (int) ((first * MULTIPLIER) >>> shift);
  }

  /** Where the token at an index is, or would go. */
  private int slotOf(long[] longs, int at) {
    int slot = firstSlot(longs[at]);
    while (slots[slot] != 0 && !is(starts[slots[slot] - 1], longs, at)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean is(int start, long[] longs, int at) {
    for (int i = 0; members[start + i] == longs[at + i]; i++) {
      if (!PackedTokens.goesOn(longs[at + i])) {
        return true;
      }
    }
    return false;
  }
}
