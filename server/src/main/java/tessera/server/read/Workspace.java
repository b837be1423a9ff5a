package tessera.server.read;

import java.lang.ref.SoftReference;
import tessera.index.search.Searcher;
import tessera.index.search.answer.Gaps;

/** The buffers with which one thread answers gets and searches. Closing readies it for the next. */
record Workspace(Searcher searcher, Answer answer, Slice slice) implements AutoCloseable {
  /** Soft, so that what idle threads keep from large searches can never fill the heap. */
  private static final ThreadLocal<SoftReference<Workspace>> OF_THREAD =
      ThreadLocal.withInitial(() -> new SoftReference<>(null));

  static Workspace ofThisThread() {
    Workspace workspace = OF_THREAD.get().get();
    if (workspace == null) {
      workspace = new Workspace(new Searcher(), new Answer(), new Slice());
      OF_THREAD.set(new SoftReference<>(workspace));
    }
    return workspace;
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
