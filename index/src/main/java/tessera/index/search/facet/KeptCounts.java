package tessera.index.search.facet;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.Derived;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.Deletes;
import tessera.index.updates.Patches;

/**
 * The exact counts that recent searches made in large segments, each as of some snapshot. Another
 * snapshot's can be had from them by a {@link Recount}. The least recently used are dropped. Any
 * thread.
 */
final class KeptCounts {
  private static final Derived.Key<KeptCounts> KEY = new Derived.Key<>();
  private static final Derived.Key<Journals> JOURNALS = new Derived.Key<>();

  /** Counts, and the places in the segment's journals that they reflect. */
  record Entry(SlotCounts counts, int deleted, int patched) {}

  /** Those that a segment was first counted with. */
  private record Journals(Deletes deletes, Patches patches) {}

  /** It must not keep the segment alive. */
  private record Key(long segmentSerial, Question question) {}

  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long maxBytes;
  private long sizeBytes;

  private KeptCounts(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static KeptCounts of(IndexView view, HeapBudget budget) {
    return view.derived().get(KEY, () -> new KeptCounts(budget.keptCountsBytes()));
  }

  @Nullable Entry get(LiveSegment live, Question question) {
    Key key = keyOf(live, question);
    synchronized (this) {
      return key == null ? null : entries.get(key);
    }
  }

  /** Keeps the counts, unless it has those of a later snapshot. */
  void put(LiveSegment live, Question question, SlotCounts counts) {
    Key key = keyOf(live, question);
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
  private static @Nullable Key keyOf(LiveSegment live, Question question) {
    if (!live.segment().bytes().isLasting()) {
      return null;
    }
    Journals first =
        live.segment().derived().get(JOURNALS, () -> new Journals(live.deletes(), live.patches()));
    return first.deletes == live.deletes() && first.patches == live.patches()
        ? new Key(live.segment().serial(), question)
        : null;
  }

  private static long sizeBytesOf(Key key, Entry entry) {
    return key.question.sizeBytes() + 2L * Integer.BYTES * entry.counts.size();
  }
}
