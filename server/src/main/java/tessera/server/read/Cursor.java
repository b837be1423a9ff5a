package tessera.server.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import tessera.index.Refusal;
import tessera.store.Token;

/**
 * Where a page or an export stopped, and in which snapshot. It is URL-safe Base64, unpadded, of:
 *
 * <pre>
 *   1 byte    magic, 'C'
 *   1 byte    version, 1 or 2
 *   24 bytes  the snapshot's token: cluster id, epoch and seq, big-endian
 *   8 bytes   in version 2, the meaning of its request; see {@link Cursors}
 *   n bytes   the search's place
 *   4 bytes   CRC32C of all before
 * </pre>
 */
record Cursor(Token snapshot, OptionalLong meaning, byte[] place) {
  private static final byte MAGIC = 'C';
  private static final byte WITHOUT_MEANING = 1;
  private static final byte WITH_MEANING = 2;
  private static final int FIXED_BYTES = 2 + Token.FIELD_BYTES + Integer.BYTES;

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
    boolean hasMeaning = in.get() == WITH_MEANING && in.capacity() >= FIXED_BYTES + Long.BYTES;
    Token token = Token.readFrom(in);
    OptionalLong meaning = hasMeaning ? OptionalLong.of(in.getLong()) : OptionalLong.empty();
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
    ByteBuffer out =
        ByteBuffer.allocate(FIXED_BYTES + (meaning.isPresent() ? Long.BYTES : 0) + place.length);
    out.put(MAGIC).put(meaning.isPresent() ? WITH_MEANING : WITHOUT_MEANING);
    snapshot.writeTo(out);
    meaning.ifPresent(out::putLong);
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
