package tessera.index.updates;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import tessera.index.io.HugePages;
import tessera.index.io.NativeMemory;

/**
 * Every value that patches have given one field of a segment, in order, off the heap. From it a
 * reader keeps an index of that field up to date at a nanosecond or two a patch. It may hold values
 * that no snapshot sees, yet or ever. One thread appends.
 *
 * <pre>
 * entry = i64 value, i32 doc, i32 stamp
 * </pre>
 */
public final class ValueLog {
  private static final long ENTRY_BYTES = 16;
  private static final long DOC_OFFSET = Long.BYTES;
  private static final long STAMP_OFFSET = DOC_OFFSET + Integer.BYTES;

  /** Each page is as large as all before it and the first one more, so no entry ever moves. */
  private static final int FIRST_PAGE_SHIFT = 6;

  private static final int FIRST_PAGE_ENTRIES = 1 << FIRST_PAGE_SHIFT;

  private final Arena arena;
  private final MemorySegment[] pages = new MemorySegment[Integer.SIZE - FIRST_PAGE_SHIFT];
  private volatile int size;

  ValueLog(Arena arena) {
    this.arena = arena;
  }

  public int size() {
    return size;
  }

  public long value(int index) {
    return pages[pageOf(index)].get(JAVA_LONG, offsetOf(index));
  }

  public int doc(int index) {
    return pages[pageOf(index)].get(JAVA_INT, offsetOf(index) + DOC_OFFSET);
  }

  /** How many entries a snapshot with this stamp sees. */
  public int sizeAt(int seen) {
    int high = size;
    if (high == 0 || stamp(high - 1) <= seen) {
      return high;
    }
    int low = 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (stamp(middle) <= seen) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Writes the docs and the values of those entries of [from, to) whose value is in [low, high].
   */
  public int select(int from, int to, long low, long high, int[] docs, long[] values) {
    int count = 0;
    for (int index = from; index < to; ) {
      MemorySegment page = NativeMemory.of(pages[pageOf(index)]);
      long start = offsetOf(index);
      int entries = (int) Math.min(to - index, (page.byteSize() - start) / ENTRY_BYTES);
      for (int i = 0; i < entries; i++) {
        long value = page.get(JAVA_LONG, start + i * ENTRY_BYTES);
        values[count] = value;
        docs[count] = page.get(JAVA_INT, start + i * ENTRY_BYTES + DOC_OFFSET);
        count += (low <= value ? 1 : 0) & (value <= high ? 1 : 0);
      }
      index += entries;
    }
    return count;
  }

  void append(long value, int doc, int stamp) {
    int index = size;
    int page = pageOf(index);
    long offset = offsetOf(index);
    if (offset == 0) {
      pages[page] = HugePages.allocate((FIRST_PAGE_ENTRIES * ENTRY_BYTES) << page, arena);
    }
    pages[page].set(JAVA_LONG, offset, value);
    pages[page].set(JAVA_INT, offset + DOC_OFFSET, doc);
    pages[page].set(JAVA_INT, offset + STAMP_OFFSET, stamp);
    size = index + 1;
  }

  private int stamp(int index) {
    return pages[pageOf(index)].get(JAVA_INT, offsetOf(index) + STAMP_OFFSET);
  }

  private static int pageOf(int index) {
    return Integer.SIZE
        - 1
        - Integer.numberOfLeadingZeros(index + FIRST_PAGE_ENTRIES)
        - FIRST_PAGE_SHIFT;
  }

  private static long offsetOf(int index) {
    int shifted = index + FIRST_PAGE_ENTRIES;
    return (shifted - Integer.highestOneBit(shifted)) * ENTRY_BYTES;
  }
}
