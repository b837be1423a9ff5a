package tessera.client;

import org.jspecify.annotations.Nullable;

/** A request that the client could not make succeed, on any node. */
public abstract sealed class TesseraException extends RuntimeException
    permits RefusedException, UnavailableException, OutcomeUnknownException {
  private static final long serialVersionUID = 1;

  TesseraException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
