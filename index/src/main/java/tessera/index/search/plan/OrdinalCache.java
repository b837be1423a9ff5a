package tessera.index.search.plan;

import org.jspecify.annotations.Nullable;
import tessera.index.columns.KeywordColumn;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;
import tessera.index.terms.Term;

/**
 * The ordinals that one segment gives to keywords which filters have lately named. Shoppers' lists
 * differ, but most of their brands and sizes recur. Any thread.
 */
final class OrdinalCache {
  private static final SegmentCache.Key<OrdinalCache> KEY = new SegmentCache.Key<>();
  private static final int SLOTS = 512;
  private static final int MAX_KEY_BYTES = 64;

  /** A longer list would only push the others out. */
  static final int MAX_VALUES = SLOTS / 4;

  private record Entry(Term term, int ordinal) {}

  /** Threads race for a slot. */
  private final @Nullable Entry[] entries = new Entry[SLOTS];

  static OrdinalCache of(Segment segment) {
    return segment.cache().get(KEY, OrdinalCache::new);
  }

  /** As {@link KeywordColumn#ordinalOf}. */
  int ordinalOf(Term term, KeywordColumn column) {
    int slot = term.hash() & (SLOTS - 1);
    Entry known = entries[slot];
    if (known != null && known.term.equals(term)) {
      return known.ordinal;
    }
    int ordinal = column.ordinalOf(term);
    if (term.key().length <= MAX_KEY_BYTES) {
      entries[slot] = new Entry(term, ordinal);
    }
    return ordinal;
  }
}
