package tessera.index.io;

import java.util.stream.LongStream;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Handles strings of a few bytes, such as terms, a word at a time. A loop over their bytes would
 * mispredict its end, and a call to the library costs more than the work. Every array must have
 * {@link #SLACK} bytes after the string, which may be read or overwritten.
 */
public final class ShortBytes {
  public static final int SLACK = 2 * Long.BYTES;

  /** By how many bytes they keep. */
  private static final long[] MASKS =
      LongStream.rangeClosed(0, Long.BYTES)
          .map(n -> n == 0 ? 0 : -1L >>> -(Byte.SIZE * n))
          .toArray();

  private ShortBytes() {}

  /** Makes room for so many more bytes and the slack, and returns the builder's array. */
  public static byte[] reserve(BytesRefBuilder builder, int more) {
    int needed = builder.length() + more + SLACK;
    // Growing stores a reference even if there is room, and the collector's barrier is not free.
    if (needed > builder.bytes().length) {
      builder.grow(needed);
    }
    return builder.bytes();
  }

  public static void append(BytesRefBuilder to, byte[] source, int from, int length) {
    copy(source, from, reserve(to, length), to.length(), length);
    to.setLength(to.length() + length);
  }

  public static void copy(byte[] source, int from, byte[] target, int to, int length) {
    int done = 0;
    do {
      BitUtil.VH_LE_LONG.set(target, to + done, word(source, from + done));
      BitUtil.VH_LE_LONG.set(
          target, to + done + Long.BYTES, word(source, from + done + Long.BYTES));
      done += SLACK;
    } while (done < length);
  }

  /** How many bytes two strings start with in common, up to a limit. */
  public static int commonPrefix(byte[] a, int fromA, byte[] b, int fromB, int limit) {
    for (int same = 0; ; same += Long.BYTES) {
      long difference = word(a, fromA + same) ^ word(b, fromB + same);
      if (difference != 0 || same + Long.BYTES >= limit) {
        return Math.min(limit, same + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
  }

  /** Eight bytes, little-endian. */
  public static long word(byte[] bytes, int at) {
    return (long) BitUtil.VH_LE_LONG.get(bytes, at);
  }

  /** The same, with zeros after the first {@code length}, which may be any number. */
  public static long word(byte[] bytes, int at, int length) {
    return word(bytes, at) & MASKS[Math.max(0, Math.min(length, Long.BYTES))];
  }
}
