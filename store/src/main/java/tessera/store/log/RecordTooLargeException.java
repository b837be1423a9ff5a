package tessera.store.log;

import tessera.store.config.SizeLimits;

/** An edit was not logged, because its record could not have been shipped. */
public final class RecordTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private RecordTooLargeException(long sizeBytes) {
    super(
        "%d MiB, and a log record holds %d MiB"
            .formatted(Math.ceilDiv(sizeBytes, 1 << 20), SizeLimits.RECORD_BYTES >> 20));
  }

  /** Throws if a record may not be so large. */
  public static void check(long sizeBytes) {
    if (sizeBytes > SizeLimits.RECORD_BYTES) {
      throw new RecordTooLargeException(sizeBytes);
    }
  }
}
