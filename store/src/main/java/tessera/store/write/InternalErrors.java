package tessera.store.write;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;

/**
 * What becomes of a bug that a batch meets before it is logged. Those jobs change nothing, so it
 * costs only that batch. If it ended the process, the client's repeat would end the next primary.
 */
public final class InternalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(InternalErrors.class);

  private InternalErrors() {}

  public static Refusal refusalFor(Exception bug) {
    return refusalFor("batch", bug);
  }

  /** The same for another kind of request, which is named so. */
  public static Refusal refusalFor(String request, Exception bug) {
    LOG.error("A {} met a bug, and is refused", request, bug);
    return INVALID_REQUEST.because(
        "the %s met a bug in Tessera: %s".formatted(request, bug.getClass().getName()));
  }
}
