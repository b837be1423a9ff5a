package tessera.index.search.fuzzy;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;
import tessera.index.segment.WordIterator;
import tessera.index.terms.Term;

/**
 * Fills a new segment's {@link PrefixCache} with the starts that the largest one has used most. A
 * sample of searches meets too few of them. One thread uses it.
 */
public final class PrefixWarmer {
  private final Segment segment;
  private final Queue<Term> starts = new ArrayDeque<>();
  private final DocBatch batch = new DocBatch();

  /** The lists of the first of the starts, once they have been found. */
  private @Nullable WordLists found;

  /** It reads no byte of the index's segments. */
  public PrefixWarmer(Segment segment, IndexView index) {
    this.segment = segment;
    PrefixCache model =
        index.segments().isEmpty() ? null : PrefixCache.of(index.segments().getFirst().segment());
    if (model != null) {
      starts.addAll(model.usedStarts());
    }
  }

  /** Works for up to about a millisecond, or returns false if nothing is left to do. */
  public boolean step() {
    PrefixCache cache = PrefixCache.of(segment);
    Term start = starts.peek();
    if (cache == null || start == null) {
      return false;
    }
    if (found == null && segment.postings(start) == null) {
      found = WordLists.ofStart(segment, start, WordIterator.NO_BLOCK, batch.aside());
    }
    if (found != null) {
      cache.missed(start, found, /* draw= */ 0);
    }
    if (found == null || !cache.awaits(start, found)) {
      starts.remove();
      found = null;
    }
    return true;
  }
}
