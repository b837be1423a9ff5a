package tessera.store.write;

import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;

/** One write request, valid and analysed. */
public final class Batch {
  /**
   * Does the slow, stateless part of a write, on any thread. Throws a {@link
   * tessera.index.Refusal}.
   */
  public static Batch parse(byte[] ndjson, @Nullable String idempotencyKey, Schema schema) {
    throw new UnsupportedOperationException();
  }
}
