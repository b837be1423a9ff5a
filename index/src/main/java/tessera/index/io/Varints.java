package tessera.index.io;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;

/** Unsigned integers at seven bits a byte, low bits first; the top bit says that more follow. */
public final class Varints {
  private Varints() {}

  public static void append(BytesRefBuilder to, long value) {
    byte[] bytes = ShortBytes.reserve(to, 0);
    int at = to.length();
    long rest = value;
    for (; rest >>> 28 != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    // Up to four bytes, with no branch on how many.
    int low = (int) rest;
    int pairs = (low & 0x3FFF) | ((low >>> 14) << 16);
    int spread = (pairs & 0x007F_007F) | ((pairs & 0x3F80_3F80) << 1);
    int lastByte = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(spread | 1)) >>> 3;
    int more = 0x8080_8080 & ((1 << (Byte.SIZE * lastByte)) - 1);
    BitUtil.VH_LE_INT.set(bytes, at, spread | more);
    to.setLength(at + lastByte + 1);
  }

  /** Reads on through bytes that have been verified. */
  public static final class Reader {
    private final CheckedBytes bytes;
    private long offset;

    public Reader(CheckedBytes bytes, long offset) {
      this.bytes = bytes;
      this.offset = offset;
    }

    public CheckedBytes bytes() {
      return bytes;
    }

    public long offset() {
      return offset;
    }

    public void seek(long offset) {
      this.offset = offset;
    }

    public int nextByte() {
      return bytes.byteAt(offset++);
    }

    public long nextLong() {
      long word = bytes.longAt(offset);
      long ends = ~word & 0x8080_8080L;
      if (ends == 0) {
        return nextLongByBytes();
      }
      // Up to four bytes, with no branch on how many.
      offset += (Long.numberOfTrailingZeros(ends) >>> 3) + 1;
      long own = word & (ends ^ (ends - 1));
      long pairs = (own & 0x007F_007F) | ((own & 0x7F00_7F00) >>> 1);
      return (pairs & 0x3FFF) | ((pairs >>> 16) << 14);
    }

    private long nextLongByBytes() {
      long value = 0;
      for (int shift = 0; shift < Long.SIZE; shift += 7) {
        int next = nextByte();
        value |= (next & 0x7FL) << shift;
        if (next < 0x80) {
          break;
        }
      }
      return value;
    }

    public int nextInt() {
      return (int) nextLong();
    }
  }
}
