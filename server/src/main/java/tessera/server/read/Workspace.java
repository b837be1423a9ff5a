package tessera.server.read;

import tessera.index.search.Searcher;

/** The buffers with which one thread answers gets and searches. Closing readies it for the next. */
record Workspace(Searcher searcher, Answer answer, Slice slice) implements AutoCloseable {
  private static final ThreadLocal<Workspace> OF_THREAD =
      ThreadLocal.withInitial(() -> new Workspace(new Searcher(), new Answer(), new Slice()));

  static Workspace ofThisThread() {
    return OF_THREAD.get();
  }

  @Override
  public void close() {
    answer.clear();
  }
}
