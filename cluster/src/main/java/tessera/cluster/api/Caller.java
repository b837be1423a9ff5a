package tessera.cluster.api;

import java.util.function.Consumer;
import tessera.index.Refusal;

/**
 * Whoever asked for a change. One that has stopped waiting may have made newer changes since, so
 * its request must not be started.
 */
public interface Caller {
  /** A caller in this process, which waits for as long as it takes. */
  Caller PATIENT = (waiting, _) -> waiting.run();

  /**
   * Runs {@code waiting} if the caller was waiting at some moment after this call, and otherwise
   * gives {@code gone} the refusal. Any thread may call it, and either may run on any thread.
   */
  void confirm(Runnable waiting, Consumer<Refusal> gone);
}
