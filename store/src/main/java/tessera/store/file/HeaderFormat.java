package tessera.store.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Optional;
import tessera.store.env.Disk;

/**
 * The format of a few numbers that stand alone, such as a header or a footer: {@code magic:i32
 * version:i32 value:i64... crc32c:i32}.
 */
public record HeaderFormat(int magic, int version, int values) {
  public int sizeBytes() {
    return 3 * Integer.BYTES + values * Long.BYTES;
  }

  public byte[] encode(long... numbers) {
    if (numbers.length != values) {
      throw new IllegalArgumentException(numbers.length + " numbers for a stamp of " + values);
    }
    byte[] bytes = new byte[sizeBytes()];
    ByteBuffer out = ValueLayouts.wrap(bytes).putInt(magic).putInt(version);
    for (long number : numbers) {
      out.putLong(number);
    }
    out.putInt(Checksums.of(bytes, out.position()));
    return bytes;
  }

  /**
   * Gives nothing if the bytes are torn or damaged. Earlier versions are read too. A sound stamp of
   * an unknown version is no damage, and must not be repaired by starting afresh, so it throws.
   */
  public Optional<long[]> decode(byte[] bytes) {
    ByteBuffer in = ValueLayouts.wrap(bytes);
    int checked = sizeBytes() - Integer.BYTES;
    if (in.getInt() != magic || in.getInt(checked) != Checksums.of(bytes, checked)) {
      return Optional.empty();
    }
    int found = in.getInt();
    if (found < 1 || found > version) {
      throw new UnknownFormatException("the data", found, version);
    }
    long[] numbers = new long[values];
    in.asLongBuffer().get(numbers);
    return Optional.of(numbers);
  }

  /** Decodes the stamp at an offset, which may be past the file's end or be unreadable. */
  public Optional<long[]> decodeAt(Disk.File file, int offset) {
    return file.length() < offset + sizeBytes()
        ? Optional.empty()
        : decode(BadSectors.salvage(file, offset, sizeBytes()));
  }

  /** The version of a stamp that {@link #decodeAt} has found sound. */
  public int versionAt(Disk.File file, int offset) {
    return ValueLayouts.wrap(BadSectors.salvage(file, offset, sizeBytes())).getInt(Integer.BYTES);
  }

  /** Decodes the stamp with which an extent ends. */
  public Optional<long[]> decodeFooter(Extent extent) {
    long at = extent.lengthBytes() - sizeBytes();
    return at < 0 ? Optional.empty() : decodeFooter(extent.read(at, sizeBytes()));
  }

  /** Decodes the stamp with which the bytes end. */
  public Optional<long[]> decodeFooter(MemorySegment bytes) {
    long at = bytes.byteSize() - sizeBytes();
    return at < 0 ? Optional.empty() : decode(bytes.asSlice(at).toArray(JAVA_BYTE));
  }
}
