package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A {@code long[]} off the heap, zero at first. It doubles as an array of bits. */
public record OffHeapLongs(MemorySegment memory) {
  /** The memory is aligned, but this spares every access the check. */
  private static final ValueLayout.OfLong ELEMENT = ValueLayout.JAVA_LONG_UNALIGNED;

  public static OffHeapLongs allocate(long length, Arena arena) {
    return new OffHeapLongs(arena.allocate(ValueLayout.JAVA_LONG, length));
  }

  /** For an array that searches read at random. */
  public static OffHeapLongs allocateHuge(long length, Arena arena) {
    return new OffHeapLongs(HugePages.allocate(length * Long.BYTES, arena));
  }

  public static OffHeapLongs allocateBits(int bitCount, Arena arena) {
    return allocate(Math.ceilDiv(bitCount, Long.SIZE), arena);
  }

  public long get(long index) {
    return memory.get(ELEMENT, index * Long.BYTES);
  }

  public void set(long index, long value) {
    memory.set(ELEMENT, index * Long.BYTES, value);
  }

  /** The bit as 0 or 1. */
  public int bit(int index) {
    return (int) (get(index >>> 6) >>> index) & 1;
  }

  public void setBit(int index) {
    set(index >>> 6, get(index >>> 6) | (1L << index));
  }
}
