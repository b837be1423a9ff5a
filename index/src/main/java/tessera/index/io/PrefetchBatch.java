package tessera.index.io;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Cache lines that are wanted soon, fetched together. One thread uses it, briefly.
 *
 * <p>Java has no prefetch instruction, only loads that nothing waits for. A processor looks a few
 * hundred instructions ahead, so their misses overlap only in a loop that does nothing else. The
 * bytes affect no answer, and need no verifying.
 */
public final class PrefetchBatch {
  public static final int LINE_BYTES = 64;

  private static final int MIN_SCATTERED = 24;
  private static final int CAPACITY = 128;

  /** Written all but never, so that threads do not contend for it. */
  static int sink;

  /** Of {@code Object}, since storing into an array of an interface takes a slow check. */
  private final Object[] memories = new Object[CAPACITY];

  private final long[] offsets = new long[CAPACITY];
  private final BlockBatch blocks = new BlockBatch();
  private int count;

  /** Takes the sum of what was loaded, so that the compiler cannot drop the loads. */
  public static void keep(long sum) {
    if (sum == Integer.MIN_VALUE) {
      sink++;
    }
  }

  /**
   * Whether a batch of docs is worth a loop of loads before the loop that tests them. It is if most
   * have a line to themselves, and they span more lines than are likely to be in the cache.
   */
  public static boolean areScattered(int[] docs, int count, int docsPerLine) {
    return count > MIN_SCATTERED
        && Math.abs(docs[count - 1] - docs[0]) / docsPerLine > Math.max(count / 4, MIN_SCATTERED);
  }

  public void add(MemorySegment memory, long offset) {
    if (count == CAPACITY) {
      fetch();
    }
    memories[count] = memory;
    offsets[count++] = offset;
  }

  public void add(CheckedBytes bytes, long offset) {
    blocks.add(bytes, offset, 1);
    add(bytes.memory(), offset);
  }

  public void fetch() {
    blocks.fetch();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += NativeMemory.of((MemorySegment) memories[i]).get(ValueLayout.JAVA_BYTE, offsets[i]);
    }
    keep(sum);
    count = 0;
  }

  /** Lets go of the memory that it has been given. */
  public void clear() {
    Arrays.fill(memories, null);
    blocks.clear();
    count = 0;
  }
}
