package tessera.store.write.queue;

import java.util.Optional;
import tessera.store.config.Config;
import tessera.store.log.Edit;
import tessera.store.part.Part;
import tessera.store.write.WriteRequest;

/** Turns the plain batches at the head of the {@link WriteQueue} into records, a turn at a time. */
public interface BatchLogger {
  /** Whether a turn is under way. Nothing else may then take a seq or log a key. */
  boolean isFlushing();

  /** Hears of a plain batch that has joined the queue. */
  default void onQueued(WriteRequest request) {}

  /** Logs what must come first, and says whether a turn or a configuration may follow now. */
  default boolean getReady() {
    return true;
  }

  /** Why writes should not wait for that, if it has not been ready for long. */
  default Optional<String> outage() {
    return Optional.empty();
  }

  /** Starts a turn if one is due. None may be under way. */
  void flushIfDue();

  /** Refuses the batches of the turn that is under way, if one is. */
  void refuseRunning(String why);

  /** Refuses the queued batches that others may have passed. */
  default void refusePassed(String why) {}

  /** The record that would set this configuration next. */
  default Edit configure(Config config, Optional<Part> keys) {
    return new Edit.Configure(config, keys);
  }
}
