package tessera.index;

import org.apache.lucene.util.BitUtil;

/** Finds an ASCII character among bytes, eight at a time. */
public final class ByteSearch {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private ByteSearch() {}

  /** Its first index in [from, to), or {@code to}. */
  public static int indexOf(byte[] bytes, int from, int to, char wanted) {
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long found = below((long) BitUtil.VH_LE_LONG.get(bytes, at) ^ (wanted * EACH_BYTE), 1);
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != wanted) {
      at++;
    }
    return at;
  }

  /** The first quote, backslash or control character in [from, to), or {@code to}. */
  public static int endOfPlainText(byte[] bytes, int from, int to) {
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long word = (long) BitUtil.VH_LE_LONG.get(bytes, at);
      long found =
          below(word ^ ('"' * EACH_BYTE), 1)
              | below(word ^ ('\\' * EACH_BYTE), 1)
              | below(word, ' ');
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != '"' && bytes[at] != '\\' && (bytes[at] & 0xFF) >= ' ') {
      at++;
    }
    return at;
  }

  /** Its lowest bit lies in the first byte that is below the limit. It is 0 if none is. */
  private static long below(long word, int limit) {
    return (word - limit * EACH_BYTE) & ~word & (EACH_BYTE << 7);
  }
}
