package tessera.server.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import tessera.index.Refusal;
import tessera.store.config.Formats;
import tessera.store.id.Token;

/**
 * Where a page or an export stopped, and in which snapshot. It is URL-safe Base64, unpadded, of:
 *
 * <pre>
 *   1 byte    magic, 'C'
 *   1 byte    1, for which 0.4.0 and 0.5.0 refuse it as another release's
 *   1 byte    the release's wire format
 *   24 bytes  the snapshot's token: cluster id, epoch and seq, big-endian
 *   8 bytes   the meaning of its request; see {@link Cursors}
 *   n bytes   the search's place
 *   4 bytes   CRC32C of all before
 * </pre>
 */
record Cursor(Token snapshot, long meaning, byte[] place) {
  private static final byte MAGIC = 'C';
  private static final byte[] HEAD = {MAGIC, 1, Formats.WIRE};
  private static final int FIXED_BYTES =
      HEAD.length + Token.FIELD_BYTES + Long.BYTES + Integer.BYTES;

  /** Reads what {@link #encode} gave, or throws {@code invalid_request}. */
  static Cursor parse(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw damaged();
    }
    // Every release's cursors begin with the magic and end with the checksum.
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int end = bytes.length - Integer.BYTES;
    if (end < HEAD.length || bytes[0] != MAGIC || in.getInt(end) != checksumOf(bytes, end)) {
      throw damaged();
    }
    if (!Arrays.equals(bytes, 0, HEAD.length, HEAD, 0, HEAD.length)) {
      throw ofAnotherRelease();
    }
    if (bytes.length < FIXED_BYTES) {
      throw damaged();
    }
    in.position(HEAD.length);
    Token token = Token.readFrom(in);
    long meaning = in.getLong();
    byte[] place = new byte[in.remaining() - Integer.BYTES];
    in.get(place);
    var cursor = new Cursor(token, meaning, place);
    // This checks the spare bits of the last character.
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
    out.put(HEAD);
    snapshot.writeTo(out);
    out.putLong(meaning);
    out.put(place);
    out.putInt(checksumOf(out.array(), out.position()));
    return Base64.getUrlEncoder().withoutPadding().encode(out.array());
  }

  private static int checksumOf(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private static Refusal ofAnotherRelease() {
    return INVALID_REQUEST.because(
        "after: is the cursor of another release, which may find other listings or order them otherwise;"
            + " start again from the first page");
  }

  private static Refusal damaged() {
    return INVALID_REQUEST.because("after: not a cursor that a search or an export returned");
  }
}
