package tessera.store;

import java.time.Duration;

/**
 * Sizes and intervals that change no answer. Tests shrink them, so that a few writes cause merges,
 * checkpoints and new log files.
 *
 * @param inlineMergeBytes the largest merge output that rides inside its record
 * @param mergeWidth how many segments of one size are merged at once
 */
public record Tuning(
    Duration flushInterval,
    long logFileBytes,
    long inlineMergeBytes,
    int mergeWidth,
    long checkpointBytes) {
  public static final Tuning DEFAULT =
      new Tuning(Duration.ofMillis(20), 32 << 20, 1 << 20, 8, 64 << 20);
}
