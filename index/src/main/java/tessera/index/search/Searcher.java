package tessera.index.search;

import java.util.Optional;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Projection;
import tessera.index.segment.IndexView;

/** Answers searches and gets for one thread, reusing its buffers. */
public final class Searcher {
  /**
   * Appends {@code "hits":[...],"total":{...}} and, if any were asked for, {@code ,"facets":{...}}.
   *
   * @param after where the page before stopped
   * @param checkpoint run between batches of work, so it must be cheap; it cancels by throwing
   * @return where the next page starts, if this one is full
   */
  public Optional<Place> search(
      IndexView view,
      SearchRequest request,
      @Nullable Place after,
      Runnable checkpoint,
      BytesRefBuilder json) {
    throw new UnsupportedOperationException();
  }

  /** Appends the listing with this id as a JSON object, or nothing if there is none. */
  public boolean get(IndexView view, byte[] id, Projection fields, BytesRefBuilder json) {
    throw new UnsupportedOperationException();
  }
}
