package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.plan.MatchCache.Entry;
import tessera.index.segment.Segment;

/**
 * The docs in all of several long lists. It reads as many as it can from the {@link MatchCache},
 * and adds to that what it finds next.
 */
final class Intersection implements Clause {
  /** Enough for any shopper's search, and for all that two common words share in a huge segment. */
  private static final int MAX_CACHED = 1 << 16;

  private final MatchCache cache;
  private final Segment segment;

  /** Rarest first. */
  private final List<Postings> lists;

  private final Clause lead;
  private final List<Postings> probed;
  private @Nullable Entry entry;

  /** Whether the entry's array is one that this made, and so may append to. */
  private boolean ownsDocs;

  /**
   * The lists are the segment's own.
   *
   * @param inHeadline the words that it may look for in headlines alone, where that is quicker
   */
  Intersection(MatchCache cache, Segment segment, List<Postings> lists, List<Postings> inHeadline) {
    this.cache = cache;
    this.segment = segment;
    this.lists = lists;
    Postings rarest = lists.getFirst();
    if (rarest.isDense()) {
      lead = new Bitmaps(lists, inHeadline, List.of(), segment.size());
      probed = List.of();
    } else {
      lead = inHeadline.contains(rarest) ? new InHeadline(rarest) : new Listed(rarest);
      probed = lists.subList(1, lists.size());
    }
    long[] key = new long[lists.size() + 1];
    key[0] = segment.serial();
    for (int i = 0; i < lists.size(); i++) {
      Postings list = lists.get(i);
      key[i + 1] = 2 * list.addressIn(segment.bytes()) + (inHeadline.contains(list) ? 1 : 0);
    }
    entry = cache.get(key);
  }

  /** See {@link Plan#towardsHeadline}. */
  Intersection towardsHeadline(List<Postings> words) {
    return isComplete() ? this : new Intersection(cache, segment, lists, words);
  }

  /** Whether all the members are known, so that {@link #size} is exact. */
  boolean isComplete() {
    return entry != null && entry.frontier == segment.size();
  }

  @Override
  public int size() {
    return entry != null && isComplete() ? entry.count : lead.size();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    Entry known = entry;
    if (known != null && from < known.frontier) {
      return batch.copy(known.docs, known.count, from, Math.min(to, known.frontier), want);
    }
    int next = lead.read(from, to, want, batch);
    for (int i = 0; i < probed.size() && batch.count > 0; i++) {
      batch.count = probed.get(i).keep(batch.docs, batch.count);
    }
    if (known != null && from == known.frontier && known.count + batch.count <= MAX_CACHED) {
      extend(known, batch, next);
    }
    return next;
  }

  @Override
  public int keep(int[] docs, int count) {
    int kept = count;
    for (int i = 0; i < lists.size() && kept > 0; i++) {
      kept = lists.get(i).keep(docs, kept);
    }
    return kept;
  }

  @Override
  public int loadStart(int from, int link) {
    if (entry != null && from < entry.frontier) {
      return entry.count == 0 ? 0 : entry.docs[link * (entry.count - 1)];
    }
    return lead.loadStart(from, link)
        + (probed.isEmpty() ? 0 : probed.getFirst().loadFrom(from, link));
  }

  private void extend(Entry known, DocBatch batch, int frontier) {
    int count = known.count + batch.count;
    int[] docs = known.docs;
    if (batch.count > 0 && (!ownsDocs || count > docs.length)) {
      boolean isLast = frontier == segment.size();
      docs = Arrays.copyOf(docs, isLast ? count : ArrayUtil.oversize(count, Integer.BYTES));
      ownsDocs = true;
    }
    System.arraycopy(batch.docs, 0, docs, known.count, batch.count);
    Entry longer = new Entry(known.key, docs, count, frontier);
    cache.put(longer);
    entry = longer;
  }
}
