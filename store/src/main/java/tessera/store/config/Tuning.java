package tessera.store.config;

import java.time.Duration;
import tessera.index.memory.HeapBudget;

/**
 * Sizes and intervals that change no answer. Tests shrink them, so that a few writes cause merges,
 * checkpoints and new log files.
 *
 * @param inlineMergeBytes the largest merge output that rides inside its record
 * @param mergeWidth how many segments of one size are merged at once
 * @param snapshotHeapBytes the heap that old snapshots may take, past which the node gives some up
 * @param bulkStepListings how many listings of a bulk batch are worked on at a time, and are worth
 *     a job
 * @param lateChangesBytes the most that a merge's record carries of what changed after its files
 * @param standbys the most that a primary lists. Tests take two, to have the smaller group of a
 *     rollout or of three nodes beside plain replicas.
 * @param lightMergeWidth takes the place of a greater {@code mergeWidth} while writes are few
 */
public record Tuning(
    Duration flushInterval,
    long logFileBytes,
    long inlineMergeBytes,
    int mergeWidth,
    long checkpointBytes,
    long snapshotHeapBytes,
    int bulkStepListings,
    long lateChangesBytes,
    int standbys,
    int lightMergeWidth) {
  private static final int USUAL_STANDBYS = 3;
  private static final int USUAL_BULK_STEP = 4096;
  private static final long INLINE_BYTES_PER_LISTING = 4096;

  public static final Tuning DEFAULT =
      new Tuning(Duration.ofMillis(20), 32 << 20, 1 << 20, 8, 64 << 20).withLightMergeWidth(4);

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

  /** Bulk batches and late changes are divided as usual. */
  public Tuning(
      Duration flushInterval,
      long logFileBytes,
      long inlineMergeBytes,
      int mergeWidth,
      long checkpointBytes,
      long snapshotHeapBytes) {
    this(
        flushInterval,
        logFileBytes,
        inlineMergeBytes,
        mergeWidth,
        checkpointBytes,
        snapshotHeapBytes,
        USUAL_BULK_STEP,
        8 * inlineMergeBytes);
  }

  /** The group has its usual size. */
  public Tuning(
      Duration flushInterval,
      long logFileBytes,
      long inlineMergeBytes,
      int mergeWidth,
      long checkpointBytes,
      long snapshotHeapBytes,
      int bulkStepListings,
      long lateChangesBytes) {
    this(
        flushInterval,
        logFileBytes,
        inlineMergeBytes,
        mergeWidth,
        checkpointBytes,
        snapshotHeapBytes,
        bulkStepListings,
        lateChangesBytes,
        USUAL_STANDBYS,
        mergeWidth);
  }

  /** The heap for what a bulk batch indexes while other writes wait. More is indexed ahead. */
  public long bulkInlineBytes() {
    return bulkStepListings * INLINE_BYTES_PER_LISTING;
  }

  /** The most listings that a bulk batch selects and works through while other writes wait. */
  public int bulkInlineListings() {
    return 8 * bulkStepListings;
  }

  /**
   * The most listings over which a bulk batch lays overlays if it can index them ahead instead.
   * Every node's loop applies each overlay, which takes some 0.5 µs.
   */
  public int bulkOverlayListings() {
    return 64 * bulkStepListings;
  }

  /** The size of the pieces in which records travel. It is less where log files are tiny. */
  public int pieceBytes() {
    return (int) Math.min(SizeLimits.PIECE_BYTES, logFileBytes / 8);
  }

  public Tuning withSnapshotHeapBytes(long bytes) {
    return new Tuning(
        flushInterval,
        logFileBytes,
        inlineMergeBytes,
        mergeWidth,
        checkpointBytes,
        bytes,
        bulkStepListings,
        lateChangesBytes,
        standbys,
        lightMergeWidth);
  }

  public Tuning withBulkStepListings(int listings) {
    return new Tuning(
        flushInterval,
        logFileBytes,
        inlineMergeBytes,
        mergeWidth,
        checkpointBytes,
        snapshotHeapBytes,
        listings,
        lateChangesBytes,
        standbys,
        lightMergeWidth);
  }

  public Tuning withStandbys(int most) {
    return new Tuning(
        flushInterval,
        logFileBytes,
        inlineMergeBytes,
        mergeWidth,
        checkpointBytes,
        snapshotHeapBytes,
        bulkStepListings,
        lateChangesBytes,
        most,
        lightMergeWidth);
  }

  private Tuning withLightMergeWidth(int width) {
    return new Tuning(
        flushInterval,
        logFileBytes,
        inlineMergeBytes,
        mergeWidth,
        checkpointBytes,
        snapshotHeapBytes,
        bulkStepListings,
        lateChangesBytes,
        standbys,
        width);
  }
}
