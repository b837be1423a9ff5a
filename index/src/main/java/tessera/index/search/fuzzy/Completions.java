package tessera.index.search.fuzzy;

import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;
import tessera.index.segment.StartFinder;
import tessera.index.terms.Term;

/** The words that have a start, from a segment's {@link PrefixCache} or else its dictionary. */
final class Completions extends WordExpansion {
  private final Term start;

  /** By segment. Null until one is needed. */
  private int @Nullable [] blocks;

  Completions(IndexView view, Term start, UnionScratch scratch) {
    super(view, scratch);
    this.start = start;
  }

  @Override
  WordLists find(int index) {
    Segment segment = view.segments().get(index).segment();
    PrefixCache cache = PrefixCache.of(segment);
    WordLists cached = cache == null ? null : cache.get(start);
    if (cached != null) {
      return cached;
    }
    if (blocks == null) {
      blocks = StartFinder.blocksBefore(view.segments(), start);
    }
    WordLists found = WordLists.ofStart(segment, start.startText(), blocks[index], scratch);
    if (cache != null) {
      cache.missed(start, found, scratch.draw());
    }
    return found;
  }
}
