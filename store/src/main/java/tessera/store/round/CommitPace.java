package tessera.store.round;

import java.time.Duration;

/**
 * How a partition's group commits its records. One round is open at a time, so the batches of every
 * partition may wait for it.
 */
public enum CommitPace {
  PROMPT,
  /** Its batches are refused only once they have held up others for too long. */
  SLOW,
  /** It has committed nothing for too long, and its batches are refused. */
  STALLED;

  /** A group that commits nothing for this long is slow. */
  public static final Duration LONG_WAIT = Duration.ofMillis(500);

  /** Too long. With it, nothing waits for longer than it would for a partition with no builder. */
  public static final Duration PATIENCE = Duration.ofMillis(3500);
}
