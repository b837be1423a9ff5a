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
    LOG.error("A batch met a bug, and is refused", bug);
    return INVALID_REQUEST.because("the batch met a bug in Tessera: " + bug.getClass().getName());
  }
}
