package tessera.server.read;

import tessera.index.SearchContext;
import tessera.index.segment.IndexView;

/**
 * What the {@link SearchScheduler} runs on this node's own listings. It may be stopped, and begun
 * again on another thread. Its {@code toString} is for the log.
 */
interface ReadWork {
  /** How many searches it has. */
  int count();

  boolean isHeavy();

  /** See {@link GatheredWork#mayBeCostly}. */
  boolean mayBeCostly();

  default boolean isWantedOnlyIfCheap() {
    return false;
  }

  /** How many times {@link ReadLimits#loopSlice} it may always run where it began. */
  default int leastSlices() {
    return 1;
  }

  /** Whether a thread that does it may have to wait for the disk, other than for the hits. */
  boolean needDisk(IndexView view);

  /** Lets go of all but what was sent. Call it before it joins a queue. */
  default void shrink() {}

  /** Writes the whole answer into the workspace. */
  AnswerBuffer answer(
      PinnedRead read, Workspace workspace, SearchMemory.Account memory, SearchContext context);
}
