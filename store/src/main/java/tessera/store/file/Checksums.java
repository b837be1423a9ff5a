package tessera.store.file;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** CRC32C of memory of any size. */
public final class Checksums {
  private static final long STEP_BYTES = 1 << 20;

  private Checksums() {}

  public static int of(MemorySegment bytes) {
    CRC32C crc = new CRC32C();
    update(crc, bytes);
    return (int) crc.getValue();
  }

  public static int of(byte[] bytes, int length) {
    return of(MemorySegment.ofArray(bytes).asSlice(0, length));
  }

  /** Works in steps, since a thread inside one cannot stop for the collector. */
  public static void update(CRC32C crc, MemorySegment bytes) {
    for (long at = 0; at < bytes.byteSize(); at += STEP_BYTES) {
      crc.update(bytes.asSlice(at, Math.min(STEP_BYTES, bytes.byteSize() - at)).asByteBuffer());
    }
  }
}
