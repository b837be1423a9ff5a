package tessera.index.search.facet;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentCache;
import tessera.index.updates.Deletes;
import tessera.index.updates.Patches;

/**
 * The exact counts that recent searches made in large segments, each as of some snapshot. Another
 * snapshot's can be had from them by a {@link Recount}. The least recently used are dropped. Any
 * thread.
 */
final class FacetCountCache {
  private static final SegmentCache.Key<FacetCountCache> KEY = new SegmentCache.Key<>();
  private static final SegmentCache.Key<Journals> JOURNALS = new SegmentCache.Key<>();

  /** Counts, and the places in the segment's journals that they reflect. */
  record Entry(SlotCounts counts, int deleted, int patched) {}

  /** Those that a segment was first counted with. */
  private record Journals(Deletes deletes, Patches patches) {}

  /** It must not keep the segment alive. */
  private record Key(long segmentSerial, FacetCacheKey cacheKey) {}

  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long maxBytes;
  private long sizeBytes;

  private FacetCountCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static FacetCountCache of(IndexView view, HeapBudget budget) {
    return view.cache().get(KEY, () -> new FacetCountCache(budget.keptCountsBytes()));
  }

  @Nullable Entry get(LiveSegment live, FacetCacheKey cacheKey) {
    Key key = keyOf(live, cacheKey);
    synchronized (this) {
      return key == null ? null : entries.get(key);
    }
  }

  /** Keeps the counts, unless it has those of a later snapshot. */
  void put(LiveSegment live, FacetCacheKey cacheKey, SlotCounts counts) {
    Key key = keyOf(live, cacheKey);
    Entry entry = new Entry(counts, live.deleted(), live.patched());
    if (key != null && sizeBytesOf(key, entry) <= maxBytes / 4) {
      put(key, entry);
    }
  }

  private synchronized void put(Key key, Entry entry) {
    Entry old = entries.get(key);
    if (old != null && (old.deleted > entry.deleted || old.patched > entry.patched)) {
      return;
    }
    entries.put(key, entry);
    sizeBytes += sizeBytesOf(key, entry) - (old == null ? 0 : sizeBytesOf(key, old));
    for (Iterator<Map.Entry<Key, Entry>> all = entries.entrySet().iterator();
        sizeBytes > maxBytes;
        all.remove()) {
      Map.Entry<Key, Entry> eldest = all.next();
      sizeBytes -= sizeBytesOf(eldest.getKey(), eldest.getValue());
    }
  }

  /** Null unless the reader lasts, since what is read in place may yet prove damaged. */
  @SuppressWarnings("ReferenceEquality") // Places mean nothing in other journals.
  private static @Nullable Key keyOf(LiveSegment live, FacetCacheKey cacheKey) {
    if (!live.segment().bytes().isLasting()) {
      return null;
    }
    Journals first =
        live.segment().cache().get(JOURNALS, () -> new Journals(live.deletes(), live.patches()));
    return first.deletes == live.deletes() && first.patches == live.patches()
        ? new Key(live.segment().serial(), cacheKey)
        : null;
  }

  private static long sizeBytesOf(Key key, Entry entry) {
    return key.cacheKey.sizeBytes() + 2L * Integer.BYTES * entry.counts.size();
  }
}
