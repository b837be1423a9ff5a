package tessera.store.config;

import tessera.index.listing.OperationReader;

/**
 * The fixed limits on a write's way from a client to every replica. Whatever one stage lets through
 * must fit the next: a record that is logged and cannot be shipped blocks all that follow it.
 * Limits that depend on the heap are in {@link tessera.index.memory.HeapBudget}.
 */
public final class SizeLimits {
  /** The batches that a node has taken and the primary has not answered. */
  public static final long UNANSWERED_BATCH_BYTES = 2L * OperationReader.MAX_BATCH_BYTES;

  /**
   * The largest record that a primary logs. No limit on a request bounds it, since an index can be
   * several times the size of its listings, so the finished record is measured.
   */
  public static final int RECORD_BYTES = 255 << 20;

  /**
   * A larger record travels in pieces of this size. Every wait for a parent must leave time for one
   * piece, and none need leave time for more.
   */
  public static final int PIECE_BYTES = 64 << 10;

  /**
   * A message for a child that takes no pieces takes a further record while it holds less than
   * this.
   */
  public static final int APPEND_BYTES = 1 << 20;

  /** More than a message adds to what it carries. */
  public static final int ENVELOPE_BYTES = 1 << 20;

  /**
   * The largest frame of the first release, which logged records of any size. A larger record never
   * left its primary, and so was never committed.
   */
  public static final int FIRST_RELEASE_FRAME_BYTES = 257 << 20;

  /** The largest frame, which has room for any record that a log is allowed to keep. */
  public static final int FRAME_BYTES = FIRST_RELEASE_FRAME_BYTES + APPEND_BYTES + ENVELOPE_BYTES;

  /** No further batch is logged while this much awaits a standby. */
  public static final long UNCOMMITTED_BYTES = 256 << 20;

  private static final long UNANSWERED_BYTES_PER_PARTITION = 8 << 20;

  private SizeLimits() {}

  /** As {@link #UNANSWERED_BATCH_BYTES}, on the primary, which must keep every builder busy. */
  public static long unansweredBytesOnPrimary(int partitions) {
    return Math.clamp(
        partitions * UNANSWERED_BYTES_PER_PARTITION,
        UNANSWERED_BATCH_BYTES,
        4 * UNANSWERED_BATCH_BYTES);
  }
}
