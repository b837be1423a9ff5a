package tessera.store.id;

import java.nio.ByteBuffer;
import java.util.Base64;
import tessera.index.Refusal;
import tessera.store.file.Checksums;

/**
 * Names a point in one cluster's history: a seq, and the epoch in which it was committed.
 *
 * <p>Its text is {@code version:i8 clusterId:i64 epoch:i64 seq:i64 crc32c:i32}, big-endian, in
 * URL-safe Base64.
 */
public record Token(long clusterId, Epoch epoch, long seq) {
  /** What {@link #writeTo} takes. */
  public static final int FIELD_BYTES = 3 * Long.BYTES;

  /** The length of its text. */
  public static final int CHARS = 39;

  private static final byte VERSION = 1;
  private static final int CHECKED_BYTES = 1 + FIELD_BYTES;
  private static final int BYTES = CHECKED_BYTES + Integer.BYTES;

  /** Reads what {@link #encode} gave, or throws {@code invalid_request}. */
  public static Token parse(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException notBase64) {
      throw malformed();
    }
    if (bytes.length != BYTES) {
      throw malformed();
    }
    Token token = readFrom(ByteBuffer.wrap(bytes, 1, FIELD_BYTES));
    if (token.seq < 0 || token.epoch.value() < 0 || !token.encode().equals(text)) {
      throw malformed();
    }
    return token;
  }

  /** An opaque, URL-safe string of letters, digits, {@code -} and {@code _}. */
  public String encode() {
    byte[] bytes = new byte[BYTES];
    ByteBuffer out = ByteBuffer.wrap(bytes);
    writeTo(out.put(VERSION));
    out.putInt(Checksums.of(bytes, CHECKED_BYTES));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  public static Token readFrom(ByteBuffer in) {
    return new Token(in.getLong(), new Epoch(in.getLong()), in.getLong());
  }

  /** Writes its fields alone, with no version or checksum. */
  public void writeTo(ByteBuffer out) {
    out.putLong(clusterId).putLong(epoch.value()).putLong(seq);
  }

  private static Refusal malformed() {
    return Refusal.Code.INVALID_REQUEST.because("token: not one that a read or a write returned");
  }
}
