package tessera.store.write;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.keys.KeyRun;

/**
 * Whether a batch that was told to repeat, as for want of room, may still come. Served time stands
 * still meanwhile, or a late put in it, or in a feed behind it, could find its delete forgotten.
 *
 * <p>Nothing says that a client has given up, so each is awaited for as long as a key would be.
 */
final class AwaitedRepeats {
  private static final Logger LOG = LoggerFactory.getLogger(AwaitedRepeats.class);

  private Duration left = Duration.ZERO;
  private boolean closed;

  void expect(String why) {
    if (!any() && !closed) {
      LOG.warn(
          "A batch must be repeated: {}. No remembered delete ages until {} minutes pass without such a refusal",
          why,
          KeyRun.LIFETIME.toMinutes());
    }
    left = KeyRun.LIFETIME;
  }

  boolean any() {
    return left.isPositive();
  }

  /** Counts a time in which a repeat could have come. */
  void pass(Duration time) {
    if (any()) {
      left = left.minus(time);
    }
  }

  /** The epoch's time has ended, so its last refusals need no warning. */
  void close() {
    closed = true;
  }
}
