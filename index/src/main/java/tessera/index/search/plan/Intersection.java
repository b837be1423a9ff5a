package tessera.index.search.plan;

import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.segment.Segment;

/**
 * The docs in all of several long lists. It reads as many as it can from the {@link MatchCache},
 * and adds to that what it finds next.
 */
final class Intersection implements Clause {
  /** Enough for any shopper's count. Each search copies them all. */
  private static final int MAX_CACHED = 1 << 13;

  private static final int[] NONE = {};

  private final MatchCache cache;
  private final Segment segment;

  /** Rarest first. */
  private final List<Postings> lists;

  private final Clause lead;
  private final List<Postings> probed;

  /** Null unless it has been asked for before. */
  private final @Nullable MatchKey key;

  // All those before the frontier.
  private int[] known = NONE;
  private int knownCount;
  private int frontier;
  private boolean hasNews;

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
    MatchKey.Builder spelling = MatchKey.of(MatchKey.Kind.INTERSECTION);
    for (Postings list : lists) {
      spelling.add(2 * list.addressIn(segment.bytes()) + (inHeadline.contains(list) ? 1 : 0));
    }
    MatchKey asked = spelling.build();
    int[] entry = asked == null ? null : cache.get(asked, segment.serial());
    key = entry != null || (asked != null && cache.isNoted(asked, segment.serial())) ? asked : null;
    if (entry != null) {
      known = entry;
      knownCount = entry.length - 1;
      frontier = entry[knownCount];
    } else if (asked != null && key == null) {
      cache.note(asked, segment.serial());
    }
  }

  /** See {@link Plan#towardsHeadline}. */
  Intersection towardsHeadline(List<Postings> words) {
    return isComplete() ? this : new Intersection(cache, segment, lists, words);
  }

  /** Whether all the members are known, so that {@link #size} is exact. */
  boolean isComplete() {
    return frontier == segment.size();
  }

  @Override
  public int size() {
    return isComplete() ? knownCount : lead.size();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    if (from < frontier) {
      return batch.copy(known, knownCount, from, Math.min(to, frontier), want);
    }
    int next = lead.read(from, to, want, batch);
    for (int i = 0; i < probed.size() && batch.count > 0; i++) {
      batch.count = probed.get(i).keep(batch.docs, batch.count);
    }
    if (key != null && from == frontier && knownCount + batch.count <= MAX_CACHED) {
      extend(key, batch, next);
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
    if (from < frontier) {
      return 0;
    }
    return lead.loadStart(from, link)
        + (probed.isEmpty() ? 0 : probed.getFirst().loadFrom(from, link));
  }

  /** The frontier follows the docs, as it does in the cache. */
  private void extend(MatchKey own, DocBatch batch, int next) {
    known = ArrayUtil.grow(known, knownCount + batch.count + 1);
    System.arraycopy(batch.docs, 0, known, knownCount, batch.count);
    knownCount += batch.count;
    frontier = next;
    known[knownCount] = next;
    if (!hasNews) {
      hasNews = true;
      batch.keepLater(() -> cache.put(own, segment.serial(), known, knownCount + 1));
    }
  }
}
