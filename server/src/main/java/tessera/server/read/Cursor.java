package tessera.server.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;
import tessera.index.Refusal;
import tessera.store.Token;

/**
 * Where a page or an export stopped, and in which snapshot. It is URL-safe Base64, unpadded, of:
 *
 * <pre>
 *   1 byte    magic, 'C'
 *   1 byte    version, 1
 *   24 bytes  the snapshot's token: cluster id, epoch and seq, big-endian
 *   n bytes   the search's place
 *   4 bytes   CRC32C of all before
 * </pre>
 */
record Cursor(Token snapshot, byte[] place) {
  private static final byte MAGIC = 'C';
  private static final byte VERSION = 1;
  private static final int FIXED_BYTES = 2 + Token.FIELD_BYTES + Integer.BYTES;

  /** Reads what {@link #encode} gave, or throws {@code invalid_request}. */
  static Cursor parse(String text) {
    ByteBuffer in;
    try {
      in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw damaged();
    }
    if (in.remaining() < FIXED_BYTES || in.get() != MAGIC || in.get() != VERSION) {
      throw damaged();
    }
    Token token = Token.readFrom(in);
    byte[] place = new byte[in.capacity() - FIXED_BYTES];
    in.get(place);
    var cursor = new Cursor(token, place);
    // This checks the checksum, and the spare bits of the last character with it.
    if (!cursor.encode().equals(text)) {
      throw damaged();
    }
    return cursor;
  }

  String encode() {
    return new String(encodeAsAscii(), ISO_8859_1);
  }

  byte[] encodeAsAscii() {
    ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + place.length).put(MAGIC).put(VERSION);
    snapshot.writeTo(out);
    out.put(place);
    var checksum = new CRC32C();
    checksum.update(out.array(), 0, out.position());
    out.putInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encode(out.array());
  }

  private static Refusal damaged() {
    return INVALID_REQUEST.because("after: not a cursor that a search or an export returned");
  }
}
