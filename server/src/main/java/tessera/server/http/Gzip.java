package tessera.server.http;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.apache.lucene.util.BytesRef;

/**
 * The gzip coding of one answer. Its pieces are deflated apart, unlike those of the JDK's stream,
 * so any thread can do that, a piece can be thrown away, and a waiting export holds no deflater.
 */
final class Gzip {
  static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1};

  /** Less than this leaves in one packet anyway. */
  static final int FEWEST_BYTES = 1024;

  private static final Pattern ACCEPTED =
      Pattern.compile("(?i)gzip(?!\\s*;\\s*q=0\\.?0*$)(\\s*;.*)?");
  private static final byte[] LAST_BLOCK = {1, 0, 0, -1, -1};

  private final CRC32 checksum = new CRC32();
  private int plainBytes;

  /** Takes the elements of {@code Accept-Encoding}. */
  static boolean isAmong(List<String> codings) {
    return codings.stream().anyMatch(ACCEPTED.asMatchPredicate());
  }

  /** The most that {@link #whole} allocates, since no deflater makes more of any bytes. */
  static int mostBytes(int length) {
    return length + length / 8 + length / 64 + 64;
  }

  static BytesRef whole(byte[] bytes, int length) {
    var gzip = new Gzip();
    gzip.count(bytes, length);
    ByteBuffer out = ByteBuffer.allocate(mostBytes(length)).put(HEADER);
    deflate(bytes, length, out);
    out.put(gzip.trailer());
    return new BytesRef(out.array(), 0, out.position());
  }

  /** Blocks that can be read as soon as they have arrived, and that may follow any others. */
  static byte[] deflate(byte[] bytes, int length) {
    ByteBuffer out = ByteBuffer.allocate(mostBytes(length));
    deflate(bytes, length, out);
    return Arrays.copyOf(out.array(), out.position());
  }

  private static void deflate(byte[] bytes, int length, ByteBuffer out) {
    try (var deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true)) {
      deflater.setInput(bytes, 0, length);
      deflater.deflate(out, Deflater.SYNC_FLUSH);
      if (!out.hasRemaining()) {
        throw new IllegalStateException(length + " bytes were deflated to more than they can be");
      }
    }
  }

  /** Call it with each piece that is sent, in order. */
  void count(byte[] plain, int length) {
    checksum.update(plain, 0, length);
    plainBytes += length; // The format takes it modulo 2^32.
  }

  byte[] trailer() {
    return ByteBuffer.allocate(LAST_BLOCK.length + 2 * Integer.BYTES)
        .order(LITTLE_ENDIAN)
        .put(LAST_BLOCK)
        .putInt((int) checksum.getValue())
        .putInt(plainBytes)
        .array();
  }
}
