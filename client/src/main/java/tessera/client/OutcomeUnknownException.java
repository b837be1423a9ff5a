package tessera.client;

import java.util.function.Supplier;

/**
 * A write may have been applied, or may yet be. {@link #repeat} finds out, and so does {@link
 * Session#settle}. The client settles it before its next write, of whichever thread.
 */
public final class OutcomeUnknownException extends TesseraException {
  private static final long serialVersionUID = 1;

  private final String idempotencyKey;
  private final transient Supplier<Written> repeat;

  OutcomeUnknownException(String idempotencyKey, Supplier<Written> repeat, Throwable cause) {
    super(
        "the write with the key "
            + idempotencyKey
            + " may or may not be applied: "
            + cause.getMessage(),
        cause);
    this.idempotencyKey = idempotencyKey;
    this.repeat = repeat;
  }

  /** For a key that is too old to settle or repeat. */
  static OutcomeUnknownException forgotten(String key) {
    return new OutcomeUnknownException(
        key,
        () -> {
          throw forgotten(key);
        },
        new IllegalStateException("the cluster may have forgotten the key; read the listings"));
  }

  public String idempotencyKey() {
    return idempotencyKey;
  }

  /**
   * Tries the same batch under the same key for another write timeout. It is applied at most once.
   *
   * @throws RefusedException if the cluster has refused the batch for good, or it was settled
   *     first, so that no try is applied
   * @throws OutcomeUnknownException if that fails in any other way, or if the cluster might forget
   *     the key before it ends: ten minutes after the first try
   */
  public Written repeat() {
    return repeat.get();
  }
}
