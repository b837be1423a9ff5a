package tessera.store.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import tessera.store.file.Checksums;

/** An idempotency key, as the first 128 bits of its SHA-256. */
public record IdempotencyKey(long high, long low) implements Comparable<IdempotencyKey> {
  public static IdempotencyKey of(String key) {
    ByteBuffer hash = sha256(key.getBytes(UTF_8));
    return new IdempotencyKey(hash.getLong(), hash.getLong());
  }

  /** Tells a repeat of a request from another request with the same key. */
  public static long digest(byte[] body) {
    return sha256(body).getLong();
  }

  @Override
  public int compareTo(IdempotencyKey other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  private static ByteBuffer sha256(byte[] bytes) {
    return ByteBuffer.wrap(Checksums.sha256(bytes));
  }
}
