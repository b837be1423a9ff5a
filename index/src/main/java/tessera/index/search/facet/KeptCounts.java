package tessera.index.search.facet;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Facet;
import tessera.index.search.request.Query;
import tessera.index.segment.Derived;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SearchCaches;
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

  /** About what an entry, and each value or range in its key, takes besides its own bytes. */
  private static final int OVERHEAD_BYTES = 200;

  /** Counts, and the places in the segment's journals that they reflect. */
  record Entry(SlotCounts counts, int deleted, int patched) {}

  /**
   * What was counted. Two requests that are equal in this have equal counts.
   *
   * @param readsNumbers whether a patch can change the counts
   */
  record Question(List<Object> parts, long sizeBytes, boolean readsNumbers) {
    /** Null if the matches in a segment may depend on more than that segment. */
    static @Nullable Question of(Query query, boolean isLiteral, List<Facet> facets) {
      if (!isLiteral || !SearchCaches.ARE_ON) {
        return null;
      }
      List<Object> parts = new ArrayList<>(List.of(query.words(), facets, query.filter().size()));
      long sizeBytes = 2L * query.text().length() + OVERHEAD_BYTES * (1L + query.words().size());
      boolean readsNumbers = false;
      for (Facet facet : facets) {
        readsNumbers |= !facet.ranges().isEmpty();
        for (Facet.Range range : facet.ranges()) {
          sizeBytes += OVERHEAD_BYTES + range.json().length();
        }
      }
      for (List<Condition> conditions : List.of(query.filter(), query.exclude())) {
        for (Condition condition : conditions) {
          parts.add(condition.field());
          parts.add(valuesOf(condition));
          sizeBytes += sizeBytesOf(condition);
          readsNumbers |= condition instanceof Condition.Ranges;
        }
      }
      return new Question(parts, sizeBytes, readsNumbers);
    }

    private static Object valuesOf(Condition condition) {
      return switch (condition) {
        case Condition.Ids ids -> ids.ids();
        case Condition.Keywords keywords -> keywords.values();
        case Condition.Ranges ranges ->
            List.of(LongBuffer.wrap(ranges.mins()), LongBuffer.wrap(ranges.maxes()));
      };
    }

    private static long sizeBytesOf(Condition condition) {
      long sizeBytes = (long) OVERHEAD_BYTES * condition.valueCount();
      if (valuesOf(condition) instanceof Set<?> values) {
        for (Object value : values) {
          sizeBytes += ((BytesRef) value).length;
        }
      }
      return sizeBytes;
    }
  }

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
    return view.derived().get(KEY, () -> new KeptCounts(budget.facetBytes()));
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

  /** Null if the segment is not loaded, since what is read from it may yet prove damaged. */
  @SuppressWarnings("ReferenceEquality") // Places mean nothing in other journals.
  private static @Nullable Key keyOf(LiveSegment live, Question question) {
    if (!live.segment().bytes().isLoaded()) {
      return null;
    }
    Journals first =
        live.segment().derived().get(JOURNALS, () -> new Journals(live.deletes(), live.patches()));
    return first.deletes == live.deletes() && first.patches == live.patches()
        ? new Key(live.segment().serial(), question)
        : null;
  }

  private static long sizeBytesOf(Key key, Entry entry) {
    return key.question.sizeBytes + 2L * Integer.BYTES * entry.counts.size();
  }
}
