package tessera.server.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;
import tessera.index.Refusal;
import tessera.store.id.Token;

/**
 * Where a page or an export stopped, and in which snapshot. It is URL-safe Base64, unpadded, of:
 *
 * <pre>
 *   1 byte    magic, 'C'
 *   1 byte    version, 2
 *   24 bytes  the snapshot's token: cluster id, epoch and seq, big-endian
 *   8 bytes   the meaning of its request; see {@link Cursors}
 *   n bytes   the search's place
 *   4 bytes   CRC32C of all before
 * </pre>
 */
record Cursor(Token snapshot, long meaning, byte[] place) {
  private static final byte MAGIC = 'C';
  private static final byte WITHOUT_MEANING = 1;
  private static final byte WITH_MEANING = 2;
  private static final int FIXED_BYTES = 2 + Token.FIELD_BYTES + Long.BYTES + Integer.BYTES;

  /** Reads what {@link #encode} gave, or throws {@code invalid_request}. */
  static Cursor parse(String text) {
    ByteBuffer in;
    try {
      in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw damaged();
    }
    if (in.remaining() < FIXED_BYTES || in.get() != MAGIC) {
      throw damaged();
    }
    if (in.get() == WITHOUT_MEANING) {
      throw ofEarlierRelease();
    }
    Token token = Token.readFrom(in);
    long meaning = in.getLong();
    byte[] place = new byte[in.remaining() - Integer.BYTES];
    in.get(place);
    var cursor = new Cursor(token, meaning, place);
    // This checks the version and the checksum, and the spare bits of the last character with it.
    if (!cursor.encode().equals(text)) {
      throw damaged();
    }
    return cursor;
  }

  String encode() {
    return new String(encodeAsAscii(), ISO_8859_1);
  }

  byte[] encodeAsAscii() {
    ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + place.length);
    out.put(MAGIC).put(WITH_MEANING);
    snapshot.writeTo(out);
    out.putLong(meaning);
    out.put(place);
    var checksum = new CRC32C();
    checksum.update(out.array(), 0, out.position());
    out.putInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encode(out.array());
  }

  private static Refusal ofEarlierRelease() {
    return INVALID_REQUEST.because(
        "after: is the cursor of an earlier release, which may find other listings for this q;"
            + " start again from the first page");
  }

  private static Refusal damaged() {
    return INVALID_REQUEST.because("after: not a cursor that a search or an export returned");
  }
}
