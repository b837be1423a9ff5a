package tessera.index.columns;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.HashIndex;

/**
 * A long that stands for a keyword value in every segment, so that facets can be counted without
 * reading the dictionary. It is never 0. Part of the format. From the top:
 *
 * <pre>
 * exact    the value's 7 bytes or fewer, filled out with zeros; u8 its length + 1
 * hashed   the value's first 4 bytes; 24 bits of its hash; u8 255
 * </pre>
 *
 * Exact codes sort, as unsigned, as their values do. Several values may share a hashed code.
 */
public final class ValueCode {
  private static final int MAX_EXACT_BYTES = Long.BYTES - 1;
  private static final int HASHED = 0xFF;
  private static final long PREFIX = -1L << Integer.SIZE;

  private ValueCode() {}

  public static long of(BytesRef value) {
    long head = 0;
    for (int i = 0; i < Math.min(value.length, MAX_EXACT_BYTES); i++) {
      head |= (value.bytes[value.offset + i] & 0xFFL) << shiftOf(i);
    }
    if (value.length <= MAX_EXACT_BYTES) {
      return head | (value.length + 1);
    }
    int hash = HashIndex.hash(value.bytes, value.offset, value.length);
    return (head & PREFIX) | Integer.toUnsignedLong(hash) | HASHED;
  }

  public static boolean isExact(long code) {
    return (code & HASHED) != HASHED;
  }

  /** Replaces the builder's content with the value of an exact code. */
  public static void value(long code, BytesRefBuilder into) {
    into.clear();
    for (int i = 0; i < (code & 0xFF) - 1; i++) {
      into.append((byte) (code >>> shiftOf(i)));
    }
  }

  /** Whether every value with the first code sorts after every value with the second. */
  public static boolean isSurelyAfter(long code, long other) {
    long known = isExact(code) && isExact(other) ? -1 : PREFIX;
    return Long.compareUnsigned(code & known, other & known) > 0;
  }

  private static int shiftOf(int index) {
    return Long.SIZE - Byte.SIZE * (index + 1);
  }
}
