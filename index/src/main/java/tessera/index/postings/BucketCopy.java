package tessera.index.postings;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import tessera.index.io.NativeMemory;

/**
 * Some buckets of a {@link SparsePostings} with members of 16 bits, on the heap. A probe takes half
 * as long there, since an array's checks are cheaper, and the copying loads lines that had to be
 * loaded anyway. See journal/one-partitions-searches.md.
 */
final class BucketCopy {
  private static final int MAX_BUCKETS = 1 << 11;
  private static final int MAX_MEMBERS = 1 << 15;

  private static final ValueLayout U16 =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout U32 =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final ThreadLocal<BucketCopy> OF_THREAD = ThreadLocal.withInitial(BucketCopy::new);

  private final int[] ends = new int[MAX_BUCKETS];

  /** Where each bucket starts among the members; negative if it is too long for a probe. */
  private final int[] starts = new int[MAX_BUCKETS];

  private final short[] members = new short[MAX_MEMBERS + VectorProbe.SHORTS];

  private BucketCopy() {}

  static BucketCopy ofThisThread() {
    return OF_THREAD.get();
  }

  /** Takes so many buckets from a directory entry on, or returns false if they do not fit. */
  boolean fill(MemorySegment list, long entryOffset, int bucketCount, long membersOffset) {
    if (bucketCount > MAX_BUCKETS) {
      return false;
    }
    MemorySegment memory = NativeMemory.of(list);
    MemorySegment.copy(memory, U32, entryOffset, starts, 0, bucketCount);
    MemorySegment.copy(memory, U32, entryOffset + Integer.BYTES, ends, 0, bucketCount);
    int skipped = starts[0];
    int count = ends[bucketCount - 1] - skipped;
    if (count > MAX_MEMBERS) {
      return false;
    }
    MemorySegment.copy(memory, U16, membersOffset + 2L * skipped, members, 0, count);
    for (int i = 0; i < bucketCount; i++) {
      int spare = VectorProbe.SHORTS - (ends[i] - starts[i]);
      starts[i] = (starts[i] - skipped) | (spare & Integer.MIN_VALUE);
    }
    return true;
  }

  /** As {@link SparsePostings#siftInPlace}, for docs that all belong in these buckets. */
  int sift(int[] batch, int count, int shift, int firstBucket) {
    int[] firsts = starts;
    short[] lows = members;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      int start = firsts[(doc >>> shift) - firstBucket];
      if (start < 0 || VectorProbe.hasShort(lows, start, (short) doc)) {
        batch[kept++] = doc;
      }
    }
    return kept;
  }
}
