package tessera.index.io;

import java.lang.foreign.MemorySegment;
import java.util.List;

/** A range of a file that is wanted from the disk, and where it is to go. */
public record DiskRead(File file, long offset, MemorySegment into) {
  /** A file that is open for reading. */
  public interface File {
    /**
     * Fills {@code into}, which must not reach past the end. A sector that cannot be read is a
     * {@link CorruptDataException}, and is cured by writing all of it.
     */
    void read(long offset, MemorySegment into);

    /** What {@link DirectReads#open} gave for it. */
    default int directDescriptor() {
      return DirectReads.NO_DESCRIPTOR;
    }
  }

  /**
   * Waits for some reads, which the disk is given together. They go past the page cache where the
   * system allows that. Any other is made in the ordinary way, which also explains a failure.
   */
  public static void all(List<DiskRead> reads) {
    for (DiskRead left : DirectReads.attempt(reads)) {
      left.file.read(left.offset, left.into);
    }
  }
}
