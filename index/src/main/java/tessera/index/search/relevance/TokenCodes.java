package tessera.index.search.relevance;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.ArrayUtil;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;

/**
 * Gives each distinct long of {@link PackedTokens} a code of three bytes, which follows from its
 * slot in a hash table that only grows. Any thread, with no lock.
 *
 * <p>Coded tokens are again packed tokens: two are equal just if their texts are, and the marks
 * stand for themselves.
 */
final class TokenCodes {
  static final int BYTES = 3;
  static final int MAX_SLOTS = 1 << 22;

  /** That of the long 0, which ends a token that fills its others. The marks come before it. */
  private static final int OF_ZERO = 6;

  /** That of the first slot. The lowest bit of a code says whether its token goes on. */
  private static final int FIRST = 8;

  private static final int NO_ROOM = -1;
  private static final long EMPTY = 0;
  private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

  /** Random, so that no seller can write words that crowd one slot. */
  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  private static final long SPREADER = 0x9E37_79B9_7F4A_7C15L;

  private final OffHeapLongs slots;
  private final int slotCount;
  private final int shift;
  private final AtomicInteger size = new AtomicInteger();

  /** The number of slots is a power of two. */
  TokenCodes(int slotCount, Arena arena) {
    this.slotCount = slotCount;
    shift = Long.numberOfLeadingZeros(slotCount - 1L);
    slots = OffHeapLongs.allocateHuge(slotCount, arena);
  }

  boolean isFull() {
    return size.get() >= slotCount / 4 * 3;
  }

  /** Returns false if it has no room for one of them. */
  boolean encode(PackedTokens text, PackedTokens coded) {
    long sum = 0;
    for (int i = 0; i < text.length; i++) {
      sum += slots.get(slotOf(text.longs[i]));
    }
    PrefetchBatch.keep(sum);
    coded.longs = ArrayUtil.growNoCopy(coded.longs, text.length);
    coded.length = text.length;
    for (int i = 0; i < text.length; i++) {
      int code = PackedTokens.isMark(text.longs[i]) ? (int) text.longs[i] : codeOf(text.longs[i]);
      if (code == NO_ROOM) {
        return false;
      }
      coded.longs[i] = asPart(code);
    }
    return true;
  }

  /** What a long of coded tokens stands for, unless it is a mark. */
  long decode(long part) {
    return part == OF_ZERO
        ? 0
        : (long) LONGS.getAcquire(slots.memory(), ((int) part - FIRST) / 2L * Long.BYTES);
  }

  /** A code as a long of coded tokens, whose lowest bytes are that code. */
  static long asPart(int code) {
    return code | ((long) code << (Long.SIZE - 1));
  }

  private int codeOf(long part) {
    if (part == 0) {
      return OF_ZERO;
    }
    int slot = slotOf(part);
    for (int tries = 0; tries < slotCount; tries++, slot = (slot + 1) & (slotCount - 1)) {
      long there = slots.get(slot);
      if (there == EMPTY) {
        if (isFull()) {
          break;
        }
        there = add(slot, part);
      }
      if (there == part) {
        return FIRST + 2 * slot + (PackedTokens.goesOn(part) ? 1 : 0);
      }
    }
    return NO_ROOM;
  }

  /** Returns what the slot then holds. */
  private long add(int slot, long part) {
    long rival =
        (long) LONGS.compareAndExchange(slots.memory(), (long) slot * Long.BYTES, EMPTY, part);
    if (rival != EMPTY) {
      return rival;
    }
    size.incrementAndGet();
    return part;
  }

  private int slotOf(long part) {
    long product = part * MULTIPLIER;
    return (int) (((product ^ (product >>> Integer.SIZE)) * SPREADER) >>> shift);
  }
}
