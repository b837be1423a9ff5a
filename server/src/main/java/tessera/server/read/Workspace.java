package tessera.server.read;

import tessera.index.search.Searcher;
import tessera.index.search.answer.Gaps;

/** The buffers with which one thread answers gets and searches. Closing readies it for the next. */
record Workspace(Searcher searcher, Answer answer, Slice slice) implements AutoCloseable {
  private static final ThreadLocal<Workspace> OF_THREAD =
      ThreadLocal.withInitial(() -> new Workspace(new Searcher(), new Answer(), new Slice()));

  static Workspace ofThisThread() {
    return OF_THREAD.get();
  }

  /** Until this is closed, hits that are on the disk are left out of the answer. */
  Gaps leaveGaps() {
    Gaps gaps = new Gaps();
    searcher.leaveGaps(gaps);
    return gaps;
  }

  @Override
  public void close() {
    searcher.leaveGaps(null);
    answer.clear();
  }
}
