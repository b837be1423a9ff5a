package tessera.index.listing;

import org.apache.lucene.util.BitUtil;

/** Finds an ASCII character among bytes, eight at a time. */
final class ByteSearch {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private ByteSearch() {}

  /** Its first index in [from, to), or {@code to}. */
  static int indexOf(byte[] bytes, int from, int to, char wanted) {
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long difference = (long) BitUtil.VH_LE_LONG.get(bytes, at) ^ (wanted * EACH_BYTE);
      if (((difference - EACH_BYTE) & ~difference & (EACH_BYTE << 7)) != 0) {
        break;
      }
    }
    while (at < to && bytes[at] != wanted) {
      at++;
    }
    return at;
  }
}
