package tessera.cluster.net;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import tessera.store.config.Formats;
import tessera.store.config.SizeLimits;

/**
 * What precedes each body: four big-endian 32-bit words.
 *
 * <pre>
 *  0  "TSW", then the version, 1
 *  4  the body's length
 *  8  CRC32C of the body
 * 12  CRC32C of the twelve bytes before, so that a damaged length is never believed
 * </pre>
 */
record FrameHeader(int bodyBytes, int bodyChecksum) {
  static final int BYTES = 16;

  private static final int MAGIC = 'T' << 16 | 'S' << 8 | 'W';

  /** Later wire formats only add to messages, and any node must be able to read a frame. */
  private static final int VERSION = Formats.FIRST_WIRE;

  private static final int CHECKED_BYTES = 12;

  FrameHeader {
    if (bodyBytes < 0 || bodyBytes > SizeLimits.FRAME_BYTES) {
      throw new CorruptedFrameException(
          "a frame of " + Integer.toUnsignedString(bodyBytes) + " bytes is past the limit");
    }
  }

  static FrameHeader of(ByteBuf body) {
    return new FrameHeader(body.readableBytes(), checksum(body.nioBuffers()));
  }

  static FrameHeader read(ByteBuf in) {
    int expected = checksum(in.nioBuffers(in.readerIndex(), CHECKED_BYTES));
    if (in.readMedium() != MAGIC) {
      throw new CorruptedFrameException("not a Tessera frame");
    }
    int version = in.readUnsignedByte();
    int bodyBytes = in.readInt();
    int bodyChecksum = in.readInt();
    if (in.readInt() != expected) {
      throw new CorruptedFrameException("a frame's header fails its checksum");
    }
    if (version != VERSION) {
      throw new CorruptedFrameException(
          "the peer's wire format is " + version + ", and this release reads only " + VERSION);
    }
    return new FrameHeader(bodyBytes, bodyChecksum);
  }

  /** Fills the first bytes of the frame, which were left for this. */
  void writeTo(ByteBuf frame) {
    frame.setInt(0, MAGIC << 8 | VERSION).setInt(4, bodyBytes).setInt(8, bodyChecksum);
    frame.setInt(CHECKED_BYTES, checksum(frame.nioBuffers(0, CHECKED_BYTES)));
  }

  /** Takes the body in its parts. */
  void verify(byte[]... parts) {
    var crc = new CRC32C();
    int bytes = 0;
    for (byte[] part : parts) {
      crc.update(part);
      bytes += part.length;
    }
    if (bytes != bodyBytes || (int) crc.getValue() != bodyChecksum) {
      throw new CorruptedFrameException("a frame's body fails its checksum");
    }
  }

  private static int checksum(ByteBuffer... parts) {
    var crc = new CRC32C();
    for (ByteBuffer part : parts) {
      crc.update(part);
    }
    return (int) crc.getValue();
  }
}
