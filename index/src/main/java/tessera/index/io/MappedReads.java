package tessera.index.io;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * Reads of a mapped file that survive a page which the disk cannot give.
 *
 * <p>Touching such a page raises {@code SIGBUS}. In a load or a copy the JVM turns that into an
 * {@link InternalError}, which compiled code throws a little later, when a method next returns. In
 * its own routines for checksums and comparisons it crashes instead, so they must be given a copy.
 */
public final class MappedReads {
  private static final int STEP_BYTES = 16 << 10;

  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[STEP_BYTES]);

  private MappedReads() {}

  /** Adds memory of any size to a checksum. If it is mapped, this may throw a {@link #isFault}. */
  public static void update(CRC32C crc, MemorySegment bytes) {
    for (long at = 0; at < bytes.byteSize(); at += STEP_BYTES) {
      int length = (int) Math.min(STEP_BYTES, bytes.byteSize() - at);
      // A checksum of native memory holds its arena open meanwhile. The late error of an earlier
      // read could cut that short, and the arena could then never be closed.
      if (bytes.isNative()) {
        byte[] buffer = BUFFER.get();
        MemorySegment.copy(bytes, at, MemorySegment.ofArray(buffer), 0, length);
        crc.update(buffer, 0, length);
      } else {
        crc.update(bytes.asSlice(at, length).asByteBuffer());
      }
    }
  }

  /** Whether this is how the JVM reports such a page. It has no class of its own for that. */
  public static boolean isFault(Throwable failure) {
    return failure instanceof InternalError
        && String.valueOf(failure.getMessage()).contains("unsafe memory access");
  }

  /** The damage that an error stands for. One that is no {@link #isFault} is thrown on. */
  public static CorruptDataException damage(String source, InternalError error) {
    if (!isFault(error)) {
      throw error;
    }
    return new CorruptDataException(source, "a page of it cannot be read");
  }
}
