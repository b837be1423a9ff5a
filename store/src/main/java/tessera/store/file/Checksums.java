package tessera.store.file;

import java.lang.foreign.MemorySegment;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;
import tessera.index.io.MappedReads;

/** CRC32C of memory of any size, against damage, and SHA-256, to tell contents apart. */
public final class Checksums {
  private Checksums() {}

  public static int of(MemorySegment bytes) {
    CRC32C crc = new CRC32C();
    MappedReads.update(crc, bytes);
    return (int) crc.getValue();
  }

  public static int of(byte[] bytes, int length) {
    return of(MemorySegment.ofArray(bytes).asSlice(0, length));
  }

  public static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException("every JDK has SHA-256", impossible);
    }
  }
}
