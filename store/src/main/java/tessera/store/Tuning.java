package tessera.store;

import java.time.Duration;
import tessera.index.memory.HeapBudget;

/**
 * Sizes and intervals that change no answer. Tests shrink them, so that a few writes cause merges,
 * checkpoints and new log files.
 *
 * @param inlineMergeBytes the largest merge output that rides inside its record
 * @param mergeWidth how many segments of one size are merged at once
 * @param snapshotHeapBytes the heap that old snapshots may take, past which the node gives some up
 */
public record Tuning(
    Duration flushInterval,
    long logFileBytes,
    long inlineMergeBytes,
    int mergeWidth,
    long checkpointBytes,
    long snapshotHeapBytes) {
  public static final Tuning DEFAULT =
      new Tuning(Duration.ofMillis(20), 32 << 20, 1 << 20, 8, 64 << 20);

  /** Old snapshots get their usual share of this JVM's heap. */
  public Tuning(
      Duration flushInterval,
      long logFileBytes,
      long inlineMergeBytes,
      int mergeWidth,
      long checkpointBytes) {
    this(
        flushInterval,
        logFileBytes,
        inlineMergeBytes,
        mergeWidth,
        checkpointBytes,
        HeapBudget.OF_THIS_JVM.snapshotBytes());
  }

  /** How many listings of a bulk batch are worked on at a time, and are worth a job. */
  public int bulkStepListings() {
    return Math.clamp(inlineMergeBytes >> 8, 1, 4096);
  }

  /** The heap for what a bulk batch indexes while other writes wait. More is indexed ahead. */
  public long bulkInlineBytes() {
    return 16 * inlineMergeBytes;
  }

  public Tuning withSnapshotHeapBytes(long bytes) {
    return new Tuning(
        flushInterval, logFileBytes, inlineMergeBytes, mergeWidth, checkpointBytes, bytes);
  }
}
