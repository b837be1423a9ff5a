package tessera.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * No node could serve the request in time, or the thread was interrupted. A write was not applied.
 */
public final class UnavailableException extends TesseraException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  static UnavailableException after(Duration timeout, @Nullable Throwable lastFailure) {
    return new UnavailableException(
        "no node served the request in " + timeout.toMillis() + " ms", lastFailure);
  }
}
