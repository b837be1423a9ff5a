package tessera.store.file;

import java.lang.foreign.MemorySegment;

/** A range of a file that never changes, and the CRC32C that it must have. */
public record Extent(DataFile file, long offset, long lengthBytes, int checksum) {
  public MemorySegment bytes() {
    return file.bytes().asSlice(offset, lengthBytes);
  }
}
