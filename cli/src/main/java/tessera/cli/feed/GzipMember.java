package tessera.cli.feed;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * The frame around pieces that several threads compress, as pigz does it. A member for each piece
 * would be simpler, but such a file, cut between two, would pass for whole.
 */
final class GzipMember {
  private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1};
  private static final byte[] EMPTY_LAST_BLOCK = {3, 0};

  private final CRC32 checksum = new CRC32();
  private long plainBytes;
  private boolean started;

  /** Blocks that end on a byte's boundary and refer to nothing before them. Any thread. */
  static byte[] compress(byte[] plain) {
    var blocks = new ByteArrayOutputStream();
    byte[] buffer = new byte[1 << 16];
    // At the usual level, compressing takes several times as long as all the rest.
    try (var deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true)) {
      deflater.setInput(plain);
      int count;
      do {
        count = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
        blocks.write(buffer, 0, count);
      } while (count == buffer.length);
    }
    return blocks.toByteArray();
  }

  /** Counts the next piece in, and returns what must be written before it. */
  byte[] before(byte[] plain) {
    checksum.update(plain);
    plainBytes += plain.length;
    byte[] opening = started ? new byte[0] : HEADER;
    started = true;
    return opening;
  }

  /** What follows the last piece. There must have been one. */
  byte[] end() {
    return ByteBuffer.allocate(EMPTY_LAST_BLOCK.length + 2 * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(EMPTY_LAST_BLOCK)
        .putInt((int) checksum.getValue())
        .putInt((int) plainBytes)
        .array();
  }
}
