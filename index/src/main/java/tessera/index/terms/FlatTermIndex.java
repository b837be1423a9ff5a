package tessera.index.terms;

import static tessera.index.io.CheckedBytes.U64;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;
import tessera.index.io.CheckedBytes;
import tessera.index.io.OffHeapBuffer;
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;

/**
 * A flat table of a segment's terms. A hash gives the address of a bucket, and one read of that
 * says that the term is absent, or names its block. See journal/segment-six.md.
 *
 * <pre>
 * section   the buckets
 * bucket    u8 fingerprint of each of seven slots, or 0 if it is free; u8 overflow bits;
 *           the block of each slot, bit-packed and filled out to a byte
 * contents  offset, bucket count, width of a block's number
 * </pre>
 *
 * <p>Terms go in by their order. One that finds a bucket full sets its own one of the overflow bits
 * there, and tries the next. The hash is no secret, so a seller can fill any run of buckets. A term
 * that finds {@link #MAX_PROBES} of them full is therefore left out, and is found by its order.
 */
public final class FlatTermIndex implements TermIndex {
  /** The first format of segments that has it. */
  public static final int FIRST_FORMAT = 6;

  private static final int SLOTS = 7;
  private static final int FULL_PERCENT = 80;
  private static final int MAX_PROBES = 12;

  /** Chance seldom gives one, and a seller could give one for each slot. */
  private static final int MAX_WRONG_BLOCKS = 3;

  private static final int OVERFLOW_SHIFT = SLOTS * Byte.SIZE;
  private static final long EACH_SLOT = 0x0001_0101_0101_0101L;
  private static final long LOW_BITS = 0x7F * EACH_SLOT;
  private static final long HIGH_BITS = 0x80 * EACH_SLOT;

  private final CheckedBytes bytes;
  private final long offset;
  private final int bucketCount;
  private final int width;
  private final int bucketBytes;

  FlatTermIndex(Varints.Reader contents) {
    bytes = contents.bytes();
    offset = contents.nextLong();
    bucketCount = contents.nextInt();
    width = contents.nextInt();
    bucketBytes = bucketBytes(width);
  }

  /** Takes the hash of each of the dictionary's terms, in their order. */
  public static void write(SegmentOutput out, OffHeapBuffer hashes, Arena scratch)
      throws IOException {
    int termCount = Math.toIntExact(hashes.longCount());
    int bucketCount = (int) (100L * termCount / (SLOTS * FULL_PERCENT)) + 1;
    int width = Packed.widthFor(Math.max(0, termCount - 1) >>> TermDictionary.BLOCK_SHIFT);
    long sizeBytes = (long) bucketCount * bucketBytes(width);
    MemorySegment table = scratch.allocate(sizeBytes + Long.BYTES);
    for (int term = 0; term < termCount; term++) {
      int block = term >>> TermDictionary.BLOCK_SHIFT;
      insert(table, bucketCount, width, (int) hashes.longAt(term), block);
    }
    out.describe(out.offset());
    out.describe(bucketCount);
    out.describe(width);
    out.writeBytes(table.asSlice(0, sizeBytes));
  }

  @Override
  public long homeOffset(int hash) {
    return offsetOf(homeOf(hash, bucketCount));
  }

  @Override
  public int likelyBlock(int hash) {
    int block = firstBlock(hash, _ -> true);
    return block == CROWDED ? 0 : block;
  }

  @Override
  public int firstBlock(int hash, IntPredicate test) {
    int bucket = homeOf(hash, bucketCount);
    int wrongBlocks = 0;
    for (int probe = 0; probe < MAX_PROBES; probe++, bucket = after(bucket, bucketCount)) {
      long at = offsetOf(bucket);
      bytes.require(at, bucketBytes);
      long head = bytes.longAt(at);
      for (long slots = slotsWith(fingerprintOf(hash), head); slots != 0; slots &= slots - 1) {
        int bit = firstOf(slots) * width;
        long word = bytes.longAt(at + Long.BYTES + (bit >>> 3));
        int block = (int) (word >>> (bit & 7)) & ((1 << width) - 1);
        if (test.test(block)) {
          return block;
        }
        if (++wrongBlocks == MAX_WRONG_BLOCKS) {
          return CROWDED;
        }
      }
      if ((head & overflowBitOf(hash)) == 0) {
        return NONE;
      }
    }
    return CROWDED;
  }

  private static void insert(MemorySegment table, int bucketCount, int width, int hash, int block) {
    int bucket = homeOf(hash, bucketCount);
    for (int probe = 0; probe < MAX_PROBES; probe++, bucket = after(bucket, bucketCount)) {
      long at = (long) bucket * bucketBytes(width);
      long free = slotsWith(0, table.get(U64, at));
      if (free != 0) {
        int bit = firstOf(free) * width;
        setBits(table, at, (long) fingerprintOf(hash) << (Byte.SIZE * firstOf(free)));
        setBits(table, at + Long.BYTES + (bit >>> 3), (long) block << (bit & 7));
        return;
      }
      setBits(table, at, overflowBitOf(hash));
    }
  }

  private static void setBits(MemorySegment table, long at, long bits) {
    table.set(U64, at, table.get(U64, at) | bits);
  }

  private long offsetOf(int bucket) {
    return offset + (long) bucket * bucketBytes;
  }

  private static int bucketBytes(int width) {
    return Long.BYTES + Math.ceilDiv(SLOTS * width, Byte.SIZE);
  }

  private static int homeOf(int hash, int bucketCount) {
    return (int) ((Integer.toUnsignedLong(hash) * bucketCount) >>> Integer.SIZE);
  }

  private static int after(int bucket, int bucketCount) {
    return bucket + 1 == bucketCount ? 0 : bucket + 1;
  }

  private static int fingerprintOf(int hash) {
    return Math.max(1, hash & 0xFF);
  }

  private static long overflowBitOf(int hash) {
    return 1L << (OVERFLOW_SHIFT + (hash & 7));
  }

  /** The top bit of each slot's byte that has this fingerprint. */
  private static long slotsWith(int fingerprint, long head) {
    long difference = head ^ (fingerprint * EACH_SLOT);
    return ~(((difference & LOW_BITS) + LOW_BITS) | difference) & HIGH_BITS;
  }

  private static int firstOf(long slots) {
    return Long.numberOfTrailingZeros(slots) >>> 3;
  }
}
