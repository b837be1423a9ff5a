package tessera.index.io;

import static tessera.index.io.CheckedBytes.U32;
import static tessera.index.io.CheckedBytes.U64;

import java.lang.foreign.MemorySegment;
import java.util.List;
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

  /** Some blocks in a row, from the first up to an end. */
  record Run(int first, int end) {
    /**
     * So many are read at a time, and are still in the processor's cache when they are verified.
     */
    private static final int MAX_COUNT = 16;

    /** Adds a block that follows those of some runs. */
    static void extend(List<Run> runs, int block) {
      boolean joins =
          !runs.isEmpty() && runs.getLast().end == block && runs.getLast().count() < MAX_COUNT;
      runs.add(new Run(joins ? runs.removeLast().first : block, block + 1));
    }

    int count() {
      return end - first;
    }
  }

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
    verifyIn(file, block);
  }

  /**
   * Copies a run that is not part of a scan to the same offset of other memory, or adds the read
   * that will. It is then to be {@linkplain #verifyCopy verified}.
   */
  void startCopy(Run run, MemorySegment to, List<DiskRead> reads) {
    if (paging.onDisk() == Paging.OnDisk.EVERYTHING) {
      reads.add(readOf(run, to));
    } else {
      paging.expect(checksumOffsetOf(run.first), (long) run.count() * Integer.BYTES);
      paging.expect(offsetOf(run.first), sliceOf(to, run).byteSize());
      copyMapped(run, to);
    }
  }

  /**
   * Copies and verifies the blocks from one up to another. A large file is read and not mapped,
   * which spares a page fault for every few blocks, and the page tables afterwards.
   */
  void copyAll(int from, int to, MemorySegment copy) {
    for (int first = from; first < to; first += Run.MAX_COUNT) {
      Run run = new Run(first, Math.min(to, first + Run.MAX_COUNT));
      try {
        if (paging.mayBeOnDisk()) {
          DiskRead read = readOf(run, copy);
          read.file().read(read.offset(), read.into());
        } else {
          copyMapped(run, copy);
        }
        verifyCopy(run, copy);
      } catch (InternalError lateFault) {
        throw MappedReads.damage(name, lateFault);
      }
      BackgroundWork.giveWay();
    }
  }

  void verifyCopy(Run run, MemorySegment copy) {
    for (int block = run.first; block < run.end; block++) {
      verifyIn(copy, block);
    }
  }

  private void copyMapped(Run run, MemorySegment to) {
    try {
      sliceOf(to, run).copyFrom(sliceOf(file, run));
    } catch (InternalError fault) {
      throw MappedReads.damage(name, fault);
    }
  }

  /** The run, in memory that is laid out as the file is. */
  MemorySegment sliceOf(MemorySegment memory, Run run) {
    long start = offsetOf(run.first);
    return memory.asSlice(start, Math.min(offsetOf(run.end), checksumsOffset) - start);
  }

  private DiskRead readOf(Run run, MemorySegment to) {
    return paging.read(offsetOf(run.first), sliceOf(to, run));
  }

  private void verifyIn(MemorySegment memory, int block) {
    try {
      int expected = file.get(U32, checksumOffsetOf(block));
      if (checksum(memory.asSlice(offsetOf(block), lengthOf(block))) != expected) {
        throw new CorruptDataException(
            name, "the block at byte " + offsetOf(block) + " fails its checksum");
      }
    } catch (InternalError fault) {
      throw MappedReads.damage(name, fault);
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
