package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;

/**
 * A segment's bytes, as framed by {@link SegmentOutput}, and which of their blocks are verified.
 *
 * <p>The getters check nothing: a reader first {@linkplain #require requires} every byte that can
 * affect its answer. Threads read the record of verified blocks without a lock, since a stale view
 * of it costs only a second checksum.
 */
final class CheckedBytes {
  private static final ValueLayout.OfChar U16 =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfInt U32 =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong U64 =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final String name;
  private final MemorySegment memory;
  private final long contentsOffset;
  private final long checksumsOffset;
  private final FixedBitSet verified;
  private int unverifiedCount;

  /** Checks the header and the trailer. No block is verified yet. */
  CheckedBytes(String name, MemorySegment memory) {
    this.name = name;
    this.memory = memory;
    long trailer = memory.byteSize() - SegmentOutput.TRAILER_BYTES;
    check(trailer >= SegmentOutput.HEADER_BYTES, "it is too short to be a segment");
    check(intAt(0) == SegmentOutput.MAGIC, "it does not start as a segment does");
    int version = intAt(Integer.BYTES);
    check(version == SegmentOutput.VERSION, "its format version, " + version + ", is unknown");
    check(
        checksum(trailer, 2 * Long.BYTES) == intAt(trailer + 2 * Long.BYTES),
        "its trailer fails its checksum");
    contentsOffset = longAt(trailer);
    checksumsOffset = longAt(trailer + Long.BYTES);
    long blockCount = Math.ceilDiv(checksumsOffset, SegmentOutput.BLOCK_BYTES);
    check(
        0 < contentsOffset
            && contentsOffset < checksumsOffset
            && checksumsOffset + blockCount * Integer.BYTES == trailer,
        "its length is not the one that was written");
    verified = new FixedBitSet((int) blockCount);
    unverifiedCount = (int) blockCount;
  }

  /** The same bytes, with no block verified. */
  CheckedBytes unverified() {
    return new CheckedBytes(name, memory);
  }

  String name() {
    return name;
  }

  MemorySegment memory() {
    return memory;
  }

  Varints.Reader contents() {
    require(contentsOffset, checksumsOffset - contentsOffset);
    return new Varints.Reader(this, contentsOffset);
  }

  boolean isAllVerified() {
    return unverifiedCount == 0;
  }

  /** Verifies those blocks of the range that have not been. */
  void require(long offset, long length) {
    if (!isAllVerified()) {
      int first = (int) (offset >>> SegmentOutput.BLOCK_SHIFT);
      int last = (int) ((offset + length - 1) >>> SegmentOutput.BLOCK_SHIFT);
      if (first != last || !verified.get(first)) {
        requireBlocks(first, last + 1);
      }
    }
  }

  /** Verifies every block again. A block that fails will fail its later readers too. */
  void verifyAll() {
    for (int block = 0; block < verified.length(); block++) {
      verify(block);
    }
  }

  int byteAt(long offset) {
    return Byte.toUnsignedInt(memory.get(ValueLayout.JAVA_BYTE, offset));
  }

  int shortAt(long offset) {
    return memory.get(U16, offset);
  }

  int intAt(long offset) {
    return memory.get(U32, offset);
  }

  long longAt(long offset) {
    return memory.get(U64, offset);
  }

  /** Bit {@code index} of the bit array at the offset, as 0 or 1. */
  int bitAt(long offset, int index) {
    return (byteAt(offset + (index >>> 3)) >>> (index & 7)) & 1;
  }

  void appendTo(BytesRefBuilder to, long offset, int length) {
    to.grow(to.length() + length);
    MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, to.bytes(), to.length(), length);
    to.setLength(to.length() + length);
  }

  /** How many of the bytes at the offset, up to {@code limit}, equal those of the array. */
  int commonPrefix(long offset, byte[] other, int otherFrom, int limit) {
    int same = 0;
    while (same < limit && (byte) byteAt(offset + same) == other[otherFrom + same]) {
      same++;
    }
    return same;
  }

  private void requireBlocks(int from, int to) {
    for (int block = from; block < to; block++) {
      block = verified.nextClearBit(block, to);
      if (block >= to) {
        return;
      }
      verify(block);
    }
  }

  private void verify(int block) {
    long offset = (long) block << SegmentOutput.BLOCK_SHIFT;
    long length = Math.min(SegmentOutput.BLOCK_BYTES, checksumsOffset - offset);
    boolean sound = checksum(offset, length) == intAt(checksumsOffset + (long) block * 4);
    record(block, sound);
    if (!sound) {
      throw new CorruptDataException(name, "the block at byte " + offset + " fails its checksum");
    }
  }

  private synchronized void record(int block, boolean sound) {
    if (sound && !verified.getAndSet(block)) {
      unverifiedCount--;
    } else if (!sound && verified.getAndClear(block)) {
      unverifiedCount++;
    }
  }

  private int checksum(long offset, long length) {
    CRC32C crc = new CRC32C();
    crc.update(memory.asSlice(offset, length).asByteBuffer());
    return (int) crc.getValue();
  }

  private void check(boolean holds, String problem) {
    if (!holds) {
      throw new CorruptDataException(name, problem);
    }
  }
}
