package tessera.index.io;

import org.apache.lucene.util.BytesRefBuilder;

/** Unsigned integers at seven bits a byte, low bits first; the top bit says that more follow. */
public final class Varints {
  private Varints() {}

  public static void append(BytesRefBuilder to, long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      to.append((byte) (rest | 0x80));
    }
    to.append((byte) rest);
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
