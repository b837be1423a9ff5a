package tessera.server.read;

import java.lang.ref.SoftReference;
import tessera.index.search.Searcher;
import tessera.index.search.answer.DeferredHits;

/** The buffers with which one thread answers gets and searches. Closing readies it for the next. */
record Workspace(Searcher searcher, AnswerBuffer answer, TimeSlice slice) implements AutoCloseable {
  /** Soft, so that what idle threads keep from large searches can never fill the heap. */
  private static final ThreadLocal<SoftReference<Workspace>> OF_THREAD =
      ThreadLocal.withInitial(() -> new SoftReference<>(null));

  static Workspace ofThisThread() {
    Workspace workspace = OF_THREAD.get().get();
    if (workspace == null) {
      workspace = new Workspace(new Searcher(), new AnswerBuffer(), new TimeSlice());
      OF_THREAD.set(new SoftReference<>(workspace));
    }
    return workspace;
  }

  /** Until this is closed, hits that are on the disk are left out of the answer. */
  DeferredHits leaveDeferred() {
    DeferredHits deferred = new DeferredHits();
    searcher.leaveDeferred(deferred);
    return deferred;
  }

  @Override
  public void close() {
    searcher.leaveDeferred(null);
    answer.clear();
  }
}
