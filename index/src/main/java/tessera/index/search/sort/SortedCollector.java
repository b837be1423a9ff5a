package tessera.index.search.sort;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.ValueOrder;
import tessera.index.postings.Postings;
import tessera.index.postings.SortedPrefix;
import tessera.index.search.collect.BestHits;
import tessera.index.search.collect.Hit;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.LiveSegment;

/**
 * One segment's part in a {@link SortedPage}. It has three ways to offer its matches, each dearer
 * than the last: from the prefixes of its lists, from the order of all its values, and by a scan.
 *
 * <p>The first two are in order of the values that the segment was written with. Once patches have
 * moved those, it scans.
 */
final class SortedCollector {
  private static final int FIRST_READ = 16;
  private static final int MAX_PREFIX_READ = 256;

  /** A walk of the value order starts with a bisection, which costs about so many candidates. */
  private static final int BISECTION_COST = 512;

  /** Its entries lie anywhere, so each costs about as much as this many of a scan. */
  private static final int ENTRY_COST = 2;

  private final SortedPage page;
  private final DocBatch batch;
  private final BestHits best;
  private final long flip;
  private final Matches matches;
  private final Plan plan;
  private final LiveSegment live;
  private final NumericColumn column;

  /** Every match up to this mark was on an earlier page. */
  private final Hit start;

  /** No match that is still to be offered has a lesser key. */
  private long leastKey;

  /** Whether none of those has a value. */
  private boolean onlyLowerTier;

  /** What the walks have put on the page, which they or the scan may meet again. */
  private final Set<Integer> entered = new HashSet<>();

  private int scanned;
  private int scanWant;

  SortedCollector(SortedPage page, Matches matches, long leastKey, @Nullable SearchAfter after) {
    this.page = page;
    this.matches = matches;
    batch = page.batch;
    best = page.best;
    flip = page.flip;
    plan = matches.plan;
    live = plan.live();
    column = live.numbers(page.order.field());
    start = after == null ? new Hit(Long.MIN_VALUE, false, live, -1) : Hit.markOf(after, live);
    this.leastKey = Math.max(Math.max(leastKey, start.key()), firstKey());
    scanned = plan.start();
    scanWant = matches.isComplete() ? DocBatch.CAPACITY : 8 * FIRST_READ;
    onlyLowerTier = column.isEmpty() || start.lowerTier();
  }

  /** Returns whether that settled this segment. */
  boolean walkPrefixes() {
    if (isClosedFrom(plan.start())) {
      return true;
    }
    if (column.isPatched()) {
      return false;
    }
    List<Postings> cover = plan.cover();
    if (cover == null) {
      SortedPrefix prefix = plan.best(page.order);
      return prefix != null && walk(prefix, true);
    }
    boolean settled = true;
    for (Postings list : cover) {
      SortedPrefix prefix = list.best(page.order.field(), page.order.descending());
      if (prefix == null && list.size() < DocBatch.CAPACITY) {
        offerMatchesAmong(list.decode(0, plan.end(), batch.docs, DocBatch.CAPACITY));
      } else {
        settled &= prefix != null && walk(prefix, false);
      }
    }
    return settled;
  }

  /** Returns whether that settled this segment. It gives up where a scan would be cheaper. */
  boolean walkValueOrder() {
    ValueOrder order = column.order();
    int budget = plan.lead().size() / ENTRY_COST - 2 * BISECTION_COST;
    if (order == null || budget <= 0 || onlyLowerTier || isClosedFrom(plan.start())) {
      return false;
    }
    boolean ascends = flip == 0;
    int at = indexOf(leastKey, order, ascends);
    // Ties are in no useful order there, and a scan that has a page of the least key stops at once.
    long farKey = best.worstKey() == Long.MAX_VALUE ? leastKey : best.worstKey();
    if (Math.abs(indexOf(farKey, order, !ascends) - at) > budget) {
      return false;
    }
    for (int want = 4 * FIRST_READ; budget > 0; want = DocBatch.nextWant(want)) {
      int count = Math.min(want, ascends ? order.size() - at : at);
      if (count == 0) {
        onlyLowerTier = true;
        leastKey = Long.MAX_VALUE;
        return column.isComplete();
      }
      page.checkpoint.run();
      order.read(ascends ? at : at - count, batch.docs, 0, count);
      at += ascends ? count : -count;
      budget -= count;
      batch.count = plan.keepMatches(batch.docs, count, keepContending());
      offerBatch(true);
      long reached = ascends ? order.leastFrom(at - 1) : order.mostUpTo(at);
      leastKey = Math.max(leastKey, reached ^ flip);
      if (isClosedFrom(0)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Scans on through a leading share of the docs. With the doc reached, the least key can settle
   * the segment early where many listings share it.
   */
  void scan(double share) {
    int to = (int) Math.min(plan.end(), Math.ceil(share * live.segment().size()));
    while (scanned < to && !isClosedFrom(scanned)) {
      scanned = matches.read(scanned, to, scanWant, keepContending(), batch);
      offerBatch(false);
      scanWant = DocBatch.nextWant(scanWant);
    }
  }

  /** Whether many listings may share the least key, so that a page of them may turn up soon. */
  boolean mayStopEarly() {
    return column.isPatched();
  }

  /** Returns whether the prefix settled its list, which may be the only one. */
  private boolean walk(SortedPrefix prefix, boolean isOnly) {
    if (isOfNoUse(prefix)) {
      return false;
    }
    int want = FIRST_READ;
    for (int from = 0; from < prefix.size(); want = Math.min(MAX_PREFIX_READ, 2 * want)) {
      page.checkpoint.run();
      int count = Math.min(want, prefix.size() - from);
      prefix.read(from, batch.docs, count);
      from += count;
      int last = batch.docs[count - 1];
      if (leastKey == firstKey() || asWritten(last).key() >= leastKey) {
        if (isOnly) {
          batch.count = plan.keepPrefixMatches(batch.docs, count, keepContending());
          offerBatch(true);
        } else {
          offerMatchesAmong(count);
        }
      }
      Hit floor = asWritten(last);
      if (best.isClosedFrom(floor)) {
        return true;
      }
      if (isOnly && from == prefix.size()) {
        leastKey = Math.max(leastKey, floor.key());
        onlyLowerTier |= floor.lowerTier();
      }
    }
    return false;
  }

  /** Whether the prefix ends before the least key. */
  private boolean isOfNoUse(SortedPrefix prefix) {
    if (leastKey == firstKey()) {
      return false;
    }
    prefix.read(prefix.size() - 1, batch.docs, 1);
    Hit last = asWritten(batch.docs[0]);
    return last.key() < leastKey;
  }

  private void offerMatchesAmong(int count) {
    batch.count = plan.keepMatches(batch.docs, count, keepContending());
    offerBatch(true);
  }

  /** Drops by value first: once the page is full, that is the test which fewest pass. */
  private DocFilter keepContending() {
    long worstKey = best.worstKey();
    if (worstKey == Long.MAX_VALUE || worstKey < leastKey) {
      return DocFilter.ALL;
    }
    long low = flip == 0 ? leastKey : ~worstKey;
    long high = flip == 0 ? worstKey : ~leastKey;
    return (docs, count) -> column.keepInRange(docs, count, low, high);
  }

  private void offerBatch(boolean mayMeetAgain) {
    long[] values = page.values;
    column.gather(batch.docs, batch.count, values, Long.MAX_VALUE ^ flip);
    long worstKey = best.worstKey();
    for (int i = 0; i < batch.count; i++) {
      long key = values[i] ^ flip;
      if (key <= worstKey && key >= start.key()) {
        Hit hit = hit(batch.docs[i], key);
        if (hit.compareTo(start) > 0 && !best.isClosedFrom(hit) && isNew(hit, mayMeetAgain)) {
          best.offer(hit);
          worstKey = best.worstKey();
        }
      }
    }
  }

  private boolean isNew(Hit hit, boolean mayMeetAgain) {
    return mayMeetAgain
        ? entered.add(hit.doc())
        : entered.isEmpty() || !entered.contains(hit.doc());
  }

  /** Whether nothing still to be offered from this doc on can get onto the page. */
  private boolean isClosedFrom(int doc) {
    return best.isClosedFrom(new Hit(leastKey, onlyLowerTier, live, doc));
  }

  /** The index in the value order before, or else after, all that may now have this key. */
  private int indexOf(long key, ValueOrder order, boolean before) {
    long value = key ^ flip;
    return before ? order.start(value) : order.end(value);
  }

  private long firstKey() {
    return flip == 0 ? column.min() : ~column.max();
  }

  private Hit asWritten(int doc) {
    return hit(doc, column.has(doc) ? column.get(doc) ^ flip : Long.MAX_VALUE);
  }

  private Hit hit(int doc, long key) {
    return new Hit(key, key == Long.MAX_VALUE && !column.has(doc), live, doc);
  }
}
