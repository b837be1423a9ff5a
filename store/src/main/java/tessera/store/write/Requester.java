package tessera.store.write;

import java.util.function.Consumer;

/**
 * Takes a batch's outcome, and can be asked whether anyone still waits for it. A batch with a
 * filter waits and is prepared outside the {@code WriteQueue}, so that is asked before it gets a
 * place. So it is for one that others have passed.
 */
public interface Requester extends Consumer<WriteOutcome> {
  /** Who is asked. While one is slow to answer, the batches of others pass its own. */
  String sender();

  /** Runs one of the two on the loop, now or within seconds. */
  void confirm(Runnable waiting, Runnable gone);

  /** Hears, perhaps often, that its batch waits for a partition which has no builder. */
  default void onHeld() {}
}
