package tessera.store.round;

import org.jspecify.annotations.Nullable;

/**
 * Where a partition's builder stands.
 *
 * @param loggedRound the last round whose {@code PUBLISH} it has logged or queued
 * @param committedRound the last whose {@code PUBLISH} its group has committed
 * @param attempt the one that it is working on or has voted on
 * @param mergesBehind whether so many parts await merging that it should be sent no lines
 * @param preparesBulk whether it is selecting or indexing for a batch with a filter
 * @param wantedFloor the version floor that its clock and its versions call for, or 0, or {@link
 *     #NO_RISE}
 * @param reindex under the configuration of the committed round
 * @param logged names the logged round, unless nothing has been reported
 */
public record PartitionReport(
    long loggedRound,
    long committedRound,
    @Nullable Attempt attempt,
    boolean mergesBehind,
    boolean preparesBulk,
    long wantedFloor,
    ReindexReport reindex,
    @Nullable RoundsEnd logged,
    CommitPace pace,
    long meanListingBytes) {
  /** The floor must not follow the clock, whatever other partitions want. */
  public static final long NO_RISE = -1;

  public static final PartitionReport NONE =
      new PartitionReport(
          0, 0, null, false, false, NO_RISE, ReindexReport.NONE, null, CommitPace.PROMPT, 0);

  /** What can be said of its successor, until that reports. */
  public PartitionReport onlyRoom() {
    return new PartitionReport(
        0,
        0,
        null,
        false,
        false,
        NO_RISE,
        reindex.onlyRoom(),
        null,
        CommitPace.PROMPT,
        meanListingBytes);
  }

  public boolean isStalled() {
    return pace == CommitPace.STALLED;
  }

  public boolean isSlow() {
    return pace == CommitPace.SLOW || isStalled();
  }
}
