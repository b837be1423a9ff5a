package tessera.index.io;

import static tessera.index.io.CheckedBytes.U32;
import static tessera.index.io.CheckedBytes.U64;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * A segment's file as {@link SegmentOutput} frames it: blocks, each with a checksum.
 *
 * @param indexOffset where the stored listings end and all that is searched begins
 */
record Blocks(
    String name,
    int version,
    MemorySegment file,
    Paging paging,
    long indexOffset,
    long contentsOffset,
    long checksumsOffset) {
  private static final int OFFSETS_BYTES = SegmentOutput.TRAILER_BYTES - Integer.BYTES;

  /** Checks the header and the trailer, and no block. */
  static Blocks of(String name, MemorySegment file) {
    try {
      return read(name, file);
    } catch (InternalError fault) {
      throw MappedReads.damage(name, fault);
    }
  }

  private static Blocks read(String name, MemorySegment file) {
    long at = file.byteSize() - SegmentOutput.TRAILER_BYTES;
    check(name, at >= SegmentOutput.HEADER_BYTES, "it is too short to be a segment");
    check(name, file.get(U32, 0) == SegmentOutput.MAGIC, "it does not start as a segment does");
    int version = file.get(U32, Integer.BYTES);
    check(
        name,
        SegmentOutput.OLDEST_VERSION <= version && version <= SegmentOutput.VERSION,
        "its format version, " + version + ", is unknown");
    Blocks blocks =
        new Blocks(
            name,
            version,
            file,
            new Paging(name, file),
            file.get(U64, at),
            file.get(U64, at + Long.BYTES),
            file.get(U64, at + 2 * Long.BYTES));
    check(
        name,
        checksum(file.asSlice(at, OFFSETS_BYTES)) == file.get(U32, at + OFFSETS_BYTES),
        "its trailer fails its checksum");
    check(name, blocks.endsAt(at), "its length is not the one that was written");
    return blocks;
  }

  /** The block that holds a byte. */
  static int at(long offset) {
    return (int) (offset >>> SegmentOutput.BLOCK_SHIFT);
  }

  static long offsetOf(int block) {
    return (long) block << SegmentOutput.BLOCK_SHIFT;
  }

  int count() {
    return at(checksumsOffset - 1) + 1;
  }

  void verify(int block) {
    try {
      verifyIn(file, block);
    } catch (InternalError fault) {
      throw MappedReads.damage(name, fault);
    }
  }

  /** Copies a block to the same offset of other memory, and verifies what arrived. */
  void copy(int block, MemorySegment to) {
    try {
      MemorySegment.copy(file, offsetOf(block), to, offsetOf(block), lengthOf(block));
      verifyIn(to, block);
    } catch (InternalError fault) {
      throw MappedReads.damage(name, fault);
    }
  }

  /** Readies a block for a read that is not part of a scan. */
  void expect(int block) {
    if (paging.isDue()) {
      paging.fetch(offsetOf(block), lengthOf(block));
      paging.fetch(checksumOffsetOf(block), Integer.BYTES);
    }
  }

  /** The block, in memory that is laid out as the file is. */
  MemorySegment sliceOf(MemorySegment memory, int block) {
    return memory.asSlice(offsetOf(block), lengthOf(block));
  }

  private void verifyIn(MemorySegment memory, int block) {
    int expected = file.get(U32, checksumOffsetOf(block));
    if (checksum(sliceOf(memory, block)) != expected) {
      throw new CorruptDataException(
          name, "the block at byte " + offsetOf(block) + " fails its checksum");
    }
  }

  private long checksumOffsetOf(int block) {
    return checksumsOffset + (long) block * Integer.BYTES;
  }

  private long lengthOf(int block) {
    return Math.min(SegmentOutput.BLOCK_BYTES, checksumsOffset - offsetOf(block));
  }

  private boolean endsAt(long trailerOffset) {
    return 0 < indexOffset
        && indexOffset <= contentsOffset
        && contentsOffset < checksumsOffset
        && checksumsOffset < trailerOffset
        && checksumsOffset + (long) count() * Integer.BYTES == trailerOffset;
  }

  private static int checksum(MemorySegment bytes) {
    CRC32C crc = new CRC32C();
    MappedReads.update(crc, bytes);
    return (int) crc.getValue();
  }

  private static void check(String name, boolean holds, String problem) {
    if (!holds) {
      throw new CorruptDataException(name, problem);
    }
  }
}
