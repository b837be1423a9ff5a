package tessera.server.read;

/** The text of one export response, produced a slice at a time. */
interface ExportText {
  int SLICE_BYTES = 64 << 10;

  /** For an export of changes: throws unless they are all known. It may wait. */
  default void prepare(PinnedRead read) {}

  /** The first line. */
  AnswerBuffer opening(long versionFloor);

  /** No less than what it takes of the heap, beside its request. */
  long heldBytes();

  /** How much of that is the partitions' replies. */
  default long replyBytes() {
    return 0;
  }

  /**
   * The next whole lines, if any were found in time. Valid until the next call. If it throws, only
   * {@link #rewind} lets it go on.
   *
   * @param coverMemory run during long steps; throws if there is no room for {@link #heldBytes}
   */
  AnswerBuffer nextSlice(PinnedRead read, Runnable coverMemory);

  void markSent();

  /** Says that the last slice was not sent. The next may come through another pin. */
  void rewind();

  /** Whether the last slice ended with the done line. */
  boolean isDone();

  /** Lets go of the replies, since a connection may keep an export long after its end. */
  default void dropReplies() {}
}
