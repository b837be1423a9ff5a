package tessera.server.read;

import java.util.function.Consumer;
import tessera.cluster.api.Partitions;
import tessera.index.SearchContext;
import tessera.index.search.gather.Gather;
import tessera.server.http.Response;

/**
 * A request as a {@link GatheredRead} needs it: the parts of its answer, and what encloses them.
 */
interface GatheredWork {
  /** Once its gather has ended, it is appended to the parts before it. */
  record Part(Gather<?> gather, int textHash, Consumer<AnswerBuffer> write) {
    Part(Gather<?> gather, Consumer<AnswerBuffer> write) {
      this(gather, Partitions.NO_TEXT, write);
    }
  }

  int count();

  boolean isHeavy();

  /** Whether it is heavy, or has a cost that only its number of matches bounds. */
  default boolean mayBeCostly() {
    return isHeavy();
  }

  default boolean asksOnePartition() {
    return false;
  }

  /** See {@link ReadWork#shrink}. */
  default void shrink() {}

  void open(
      PinnedRead read, AnswerBuffer answer, SearchMemory.Account memory, SearchContext context);

  Part part(int index, PinnedRead read, SearchContext context);

  Response finish(AnswerBuffer answer);
}
