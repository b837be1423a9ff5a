package tessera.index.write;

import org.apache.lucene.util.BytesRef;
import tessera.index.io.HashIndex;

/**
 * The long that format 4 holds for each keyword value. Only nodes of the release that brought that
 * format read it. From the top:
 *
 * <pre>
 * exact    the value's 7 bytes or fewer, filled out with zeros; u8 its length + 1
 * hashed   the value's first 4 bytes; 24 bits of its hash; u8 255
 * </pre>
 */
final class ValueCode {
  private static final int MAX_EXACT_BYTES = Long.BYTES - 1;
  private static final int HASHED = 0xFF;
  private static final long PREFIX = -1L << Integer.SIZE;

  private ValueCode() {}

  static long of(BytesRef value) {
    long head = 0;
    for (int i = 0; i < Math.min(value.length, MAX_EXACT_BYTES); i++) {
      head |= (value.bytes[value.offset + i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i + 1));
    }
    if (value.length <= MAX_EXACT_BYTES) {
      return head | (value.length + 1);
    }
    int hash = HashIndex.hash(value.bytes, value.offset, value.length);
    return (head & PREFIX) | Integer.toUnsignedLong(hash) | HASHED;
  }
}
