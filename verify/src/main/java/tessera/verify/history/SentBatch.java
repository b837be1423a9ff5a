package tessera.verify.history;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A batch and its idempotency key. Every try of one batch is recorded with the same instance. */
public final class SentBatch {
  private final @Nullable String key;
  private final Supplier<byte[]> body;
  private final boolean valid;

  private SentBatch(@Nullable String key, Supplier<byte[]> body, boolean valid) {
    this.key = key;
    this.body = body;
    this.valid = valid;
  }

  /** A valid batch. One without a key may be repeated only after a refusal. */
  public static SentBatch of(@Nullable String key, byte[] ndjson) {
    return new SentBatch(key, () -> ndjson, true);
  }

  /** A valid batch that is made again whenever it is needed, so that a long run fits in memory. */
  public static SentBatch generated(String key, Supplier<byte[]> ndjson) {
    return new SentBatch(key, ndjson, true);
  }

  /** A batch that must never be acknowledged. */
  public static SentBatch invalid(@Nullable String key, byte[] ndjson) {
    return new SentBatch(key, () -> ndjson, false);
  }

  public @Nullable String key() {
    return key;
  }

  public byte[] body() {
    return body.get();
  }

  public boolean isValid() {
    return valid;
  }

  @Override
  public String toString() {
    return key == null ? "a batch with no key" : "batch " + key;
  }
}
