package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** An {@code int[]} off the heap, zero at first. */
public record OffHeapInts(MemorySegment memory) {
  /** The memory is aligned, but this spares every access the check. */
  private static final ValueLayout.OfInt ELEMENT = ValueLayout.JAVA_INT_UNALIGNED;

  public static OffHeapInts allocate(long length, Arena arena) {
    return new OffHeapInts(arena.allocate(ValueLayout.JAVA_INT, length));
  }

  /** See {@link HugePages#allocateGradually}. */
  public static OffHeapInts allocateGradually(long length, Arena arena) {
    return new OffHeapInts(HugePages.allocateGradually(length * Integer.BYTES, arena));
  }

  public int get(long index) {
    return memory.get(ELEMENT, index * Integer.BYTES);
  }

  public void set(long index, int value) {
    memory.set(ELEMENT, index * Integer.BYTES, value);
  }

  /** Adds to an entry and returns what it held before. */
  public int getAndAdd(long index, int delta) {
    int before = get(index);
    set(index, before + delta);
    return before;
  }

  /** Replaces each of the first entries with the sum of those before it. */
  public void accumulate(int length) {
    int sum = 0;
    for (int i = 0; i < length; i++) {
      int next = Math.addExact(sum, get(i));
      set(i, sum);
      sum = next;
    }
  }
}
