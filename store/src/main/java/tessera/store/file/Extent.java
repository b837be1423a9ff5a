package tessera.store.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.zip.CRC32C;
import tessera.index.io.CorruptDataException;

/** A range of a file that never changes, and the CRC32C that it must have. */
public record Extent(DataFile file, long offset, long lengthBytes, int checksum) {
  private static final long STEP_BYTES = 256 << 10;

  public MemorySegment bytes() {
    return file.bytes().asSlice(offset, lengthBytes);
  }

  /**
   * Whether the file is long enough. Reading a mapping past its end is a fault, not an exception.
   */
  public boolean isPresent() {
    return file.length() >= offset + lengthBytes;
  }

  /** Reads all of it, so it is slow. */
  public boolean isSound() {
    try {
      return isPresent() && presentChecksum() == checksum;
    } catch (CorruptDataException unreadable) {
      return false;
    }
  }

  /** All of a file, with the checksum that it has now. Reads all of it, so it is slow. */
  public static Extent allOf(DataFile file) {
    long lengthBytes = file.length();
    return new Extent(file, 0, lengthBytes, new Extent(file, 0, lengthBytes, 0).presentChecksum());
  }

  /** Copies a range of it. Unlike the mapping, this throws at once if the disk cannot read it. */
  public MemorySegment read(long from, int length) {
    Objects.checkFromIndexSize(from, length, lengthBytes);
    return MemorySegment.ofArray(file.read(offset + from, length));
  }

  /** Reads all of it, so it is slow. */
  public int presentChecksum() {
    CRC32C crc = new CRC32C();
    addTo(crc, 0, lengthBytes);
    return (int) crc.getValue();
  }

  /**
   * Adds a range of it to a checksum. Not through the mapping: a copied file may have holes where
   * it had zeros, and touching one on a full disk can end the process.
   */
  public void addTo(CRC32C crc, long from, long to) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(Math.min(STEP_BYTES, to - from));
      for (long at = from; at < to; at += STEP_BYTES) {
        MemorySegment step = buffer.asSlice(0, Math.min(STEP_BYTES, to - at));
        file.read(offset + at, step);
        crc.update(step.asByteBuffer());
      }
    }
  }
}
