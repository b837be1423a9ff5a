package tessera.store.file;

import java.lang.foreign.MemorySegment;

/** A range of a file that never changes, and the CRC32C that it must have. */
public record Extent(DataFile file, long offset, long lengthBytes, int checksum) {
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
    return isPresent() && Checksums.of(bytes()) == checksum;
  }
}
