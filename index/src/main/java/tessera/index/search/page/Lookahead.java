package tessera.index.search.page;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.search.request.SearchAfter;

/** A question about a {@link HitSource}'s matches, which leaves its own place as it is. */
public sealed interface Lookahead {
  /** No more matches than this answer it. */
  int count();

  /**
   * The first matches after a place.
   *
   * @param crowded but for those whose least value of the {@code spread} field is one of these
   * @param skipped and those with one of these
   */
  record Next(int count, SearchAfter after, List<BytesRef> crowded, SkippedValues skipped)
      implements Lookahead {}

  /** The first match that has each of some {@code distinct} values, in the matches' order. */
  record FirstWith(List<BytesRef> values) implements Lookahead {
    @Override
    public int count() {
      return Integer.MAX_VALUE;
    }
  }
}
