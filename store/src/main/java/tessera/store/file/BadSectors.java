package tessera.store.file;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import tessera.index.io.CorruptDataException;
import tessera.store.env.Disk;

/** Reads around, and writes over, the sectors of a file that the disk can no longer read. */
public final class BadSectors {
  /** The unit in which a file system reads and writes. */
  public static final int BYTES = 4096;

  private BadSectors() {}

  /** Gives zeros for the sectors that cannot be read, and the rest as it is. */
  static byte[] salvage(Disk.File file, long offset, int length) {
    byte[] bytes = new byte[length];
    MemorySegment all = MemorySegment.ofArray(bytes);
    if (!tryToRead(file, offset, all)) {
      for (long at = offset; at < offset + length; at = endOfSector(at)) {
        long end = Math.min(endOfSector(at), offset + length);
        tryToRead(file, at, all.asSlice(at - offset, end - at));
      }
    }
    return bytes;
  }

  /**
   * Writes a sector at a time. To write part of one the kernel must read the rest, so if that fails
   * the rest is given up and becomes zeros, which its own checksums then show as damage.
   */
  public static void overwrite(Disk.File file, long offset, byte[] bytes) {
    MemorySegment all = MemorySegment.ofArray(bytes);
    for (long at = offset; at < offset + bytes.length; at = endOfSector(at)) {
      long end = Math.min(endOfSector(at), offset + bytes.length);
      MemorySegment part = all.asSlice(at - offset, end - at);
      try {
        file.write(at, part);
      } catch (UncheckedIOException restIsUnreadable) {
        writePadded(file, at, part);
      }
    }
  }

  private static void writePadded(Disk.File file, long offset, MemorySegment part) {
    long length = Math.max(file.length(), offset + part.byteSize());
    MemorySegment sector = MemorySegment.ofArray(new byte[BYTES]);
    long start = offset - offset % BYTES;
    // The write may have failed for another reason, and nothing that can be read may be lost.
    tryToRead(file, start, sector.asSlice(0, Math.clamp(file.length() - start, 0, BYTES)));
    sector.asSlice(offset - start).copyFrom(part);
    file.write(start, sector);
    if (file.length() > length) {
      file.setLength(length);
    }
  }

  private static boolean tryToRead(Disk.File file, long offset, MemorySegment into) {
    try {
      file.read(offset, into);
      return true;
    } catch (CorruptDataException | UncheckedIOException unreadable) {
      // An operator who copies a sound file over this one shortens it for a moment.
      if (unreadable instanceof UncheckedIOException
          && !(unreadable.getCause() instanceof EOFException)) {
        throw unreadable;
      }
      into.fill((byte) 0);
      return false;
    }
  }

  private static long endOfSector(long offset) {
    return offset - offset % BYTES + BYTES;
  }
}
