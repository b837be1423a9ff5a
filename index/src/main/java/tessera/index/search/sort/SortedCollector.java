package tessera.index.search.sort;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.ValueIndex;
import tessera.index.columns.ValueWalk;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.TopHits;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.LiveSegment;

/**
 * Offers one segment's matches to a {@link SortedPage}. A <i>scan</i> reads the value of every
 * match. A <i>walk</i> tests candidates in order of value until the page is closed: first those of
 * a {@link PrefixWalk}, if there is one, and then those of the whole segment.
 *
 * <p>Few matches favour a scan and many a walk of the segment, so for a page of k neither costs
 * more than about the square root of k times the segment's size. But the matches may all be dear,
 * where that walk finds none; or tie in thousands, where a scan stops early. So the walk is given a
 * budget, and a slower scan goes on beside it.
 *
 * <p>Building a prefix costs what a scan of its list does. So a search builds it in place of a
 * scan, and otherwise for only as long as it has had to walk.
 */
final class SortedCollector {
  /** A walk's docs lie anywhere, so each costs about as much as this many of a scan. */
  private static final int WALK_COST = 2;

  /** Testing a doc in a scan costs about as much as listing this many in a walk. */
  private static final int LISTED_PER_TEST = 4;

  /** Starting a walk costs about as much as scanning so many docs. */
  private static final int START_COST = 1_024;

  /** The scan beside a walk gets one part in this many of the work. */
  private static final int SCAN_SHARE = 8;

  /** So many docs are read into a prefix between yield points, which takes about 0.3 ms. */
  private static final int BUILD_STEP = 16_384;

  /** A scan reads only its matches' values, so with fewer than this it is quicker than a build. */
  private static final double SHARE_FOR_WHOLE_BUILD = 0.5;

  /** If fewer of a list's docs match than this, its prefix would not hold a page. */
  private static final double MIN_PREFIX_SHARE = 0.04;

  private static final int FIRST_WANT = 128;
  private static final int MAX_WALK_WANT = DocBatch.CAPACITY - ValueWalk.SLACK;

  private final SortedPage page;
  private final DocBatch batch;
  private final TopHits best;
  private final long flip;
  private final Matches matches;
  private final Plan plan;
  private final LiveSegment live;
  private final NumericColumn column;
  private final @Nullable SearchAfter after;

  /** The walk through prefixes that this search has yet to build. */
  private @Nullable PrefixWalk unbuilt;

  /** Every match up to this mark was on an earlier page. It takes a bisection, so it is put off. */
  private @Nullable Hit start;

  /** No match that is still to be offered has a lesser key. */
  private long leastKey;

  /** None of those that have that very key lies before this doc. */
  private int leastTie;

  /** Whether none of those has a value. */
  private boolean onlyLowerTier;

  /** What a walk has put on the page, which it or the scan may meet again. */
  private @Nullable Set<Integer> walked;

  /** Every match before this doc has been offered. */
  private int scanned;

  /** No match from this doc on can get onto the page. */
  private int end;

  /** About how many docs the rest of the scan would test. */
  private long scanCost;

  SortedCollector(SortedPage page, Matches matches, long leastKey, @Nullable SearchAfter after) {
    this.page = page;
    this.matches = matches;
    this.after = after;
    batch = page.batch;
    best = page.best;
    flip = page.flip;
    plan = matches.plan;
    live = plan.live();
    column = live.numbers(page.order.field());
    long firstKey = flip == 0 ? column.min() : ~column.max();
    this.leastKey =
        Math.max(Math.max(leastKey, firstKey), after == null ? Long.MIN_VALUE : after.key());
    onlyLowerTier = column.isEmpty() || (after != null && after.lowerTier());
    scanned = plan.start();
    end = plan.end();
    scanCost = plan.lead().size();
  }

  long leastKey() {
    return leastKey;
  }

  /** Offers the matches in the prefixes of their lists, which nearly always settles the segment. */
  void offerPrefix() {
    if (matches.isComplete()
        || onlyLowerTier
        || isSettled()
        || plan.likelyShare() < MIN_PREFIX_SHARE) {
      return;
    }
    PrefixWalk walk = PrefixWalk.of(page, plan);
    if (walk != null && !offerPrefix(walk, 0) && walk.isWorthBuilding() && page.startsAtEnd) {
      unbuilt = walk;
    }
  }

  /** Offers the matches that the count has found already. */
  void offerKnown() {
    int known = Math.min(matches.frontier(), end);
    while (scanned < known && !isSettled()) {
      scanned = matches.read(scanned, known, DocBatch.CAPACITY, batch);
      offerBatch(false);
    }
  }

  /** Offers all the others that may belong on the page. */
  void offerRest() {
    narrowTie();
    ValueIndex index = isSettled() || onlyLowerTier || !favoursWalk() ? null : column.index();
    long credit = 0;
    if (index != null && index.catchUp(scanCost, page.context)) {
      credit = walk(index.walk(leastKey ^ flip, flip != 0)) / WALK_COST;
    }
    if (!isSettled() && !onlyLowerTier) {
      // Twice, since the scan's cost is a guess, and a build that falls short spares nothing.
      credit += 2 * (long) (scanCost * Math.min(1, plan.likelyShare() / SHARE_FOR_WHOLE_BUILD));
    }
    for (; unbuilt != null && credit > 0; credit -= BUILD_STEP) {
      page.context.check();
      unbuilt = offerPrefix(unbuilt, (int) Math.min(credit, BUILD_STEP)) ? null : unbuilt;
    }
    for (int want = FIRST_WANT; !isSettled(); want = DocBatch.nextWant(want)) {
      scan(want);
    }
  }

  /** Builds by up to so many docs first. Returns whether the prefixes could then be walked. */
  private boolean offerPrefix(PrefixWalk walk, int docsToRead) {
    if (!walk.start(leastKey, docsToRead)) {
      return false;
    }
    int want = Math.min(MAX_WALK_WANT, page.limit + page.limit / 2);
    while (!walk.isDone() && !onlyLowerTier && !isSettled()) {
      step(walk, want);
      want = Math.min(MAX_WALK_WANT, 2 * want);
    }
    return true;
  }

  /**
   * Whether a walk would be the cheaper, if the matches' values were spread as all the docs' are.
   */
  private boolean favoursWalk() {
    double likelyMatches = scanCost * plan.likelyShare() + 1;
    double likelyWalk = page.likelyHitsIn(live) * live.segment().size() / likelyMatches;
    return START_COST + WALK_COST * likelyWalk < scanCost;
  }

  /** Returns what it cost. */
  private long walk(ValueWalk walk) {
    long cost = 0;
    for (int want = FIRST_WANT;
        !isSettled() && cost < scanCost;
        want = Math.min(MAX_WALK_WANT, 2 * want)) {
      int tested = step(walk, want);
      if (walk.isDone()) {
        onlyLowerTier = true;
        scanned = column.isComplete() ? end : scanned;
        break;
      }
      cost += (long) WALK_COST * tested + want / LISTED_PER_TEST;
      if (want == MAX_WALK_WANT && !isSettled()) {
        scan(WALK_COST * want / SCAN_SHARE);
      }
    }
    return cost;
  }

  /** Returns how many candidates it tested. */
  private int step(ValueWalk walk, int want) {
    page.context.check();
    narrowTie();
    int listed = walk.read(best.worstKey(), want, batch.docs);
    int count = 0;
    for (int i = 0; i < listed; i++) {
      int doc = batch.docs[i];
      batch.docs[count] = doc;
      count += (~(doc - scanned) & (doc - end)) >>> (Integer.SIZE - 1);
    }
    batch.count = plan.keepMatches(batch.docs, count, DocFilter.ALL);
    offerBatch(true);
    if (walk.reachedKey() >= leastKey) {
      leastKey = walk.reachedKey();
      leastTie = walk.reachedDoc();
    }
    return count;
  }

  /**
   * If what is left can at best tie with the page's last hit, only the docs before that in rank
   * order matter. Thousands may share a price or a stock, and the rest then cost no cache miss.
   */
  private void narrowTie() {
    if (leastKey != best.worstKey() || isSettled()) {
      return;
    }
    int low = scanned;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (best.isClosedFrom(new Hit(leastKey, onlyLowerTier, live, middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    scanCost = scanCost * (high - scanned) / (end - scanned);
    end = high;
  }

  private void scan(int want) {
    int from = scanned;
    scanned = matches.read(from, end, want, withinReach(), batch);
    offerBatch(false);
    // A lead may turn out to be shorter than it first said.
    scanCost = Math.min(scanCost, (long) want * (end - scanned) / (scanned - from));
  }

  /** Once the page is full, few docs have a good enough value, so that is the first test. */
  private DocFilter withinReach() {
    long bar = best.worstKey();
    if (bar == Long.MAX_VALUE) {
      return DocFilter.ALL;
    }
    return (docs, count) ->
        column.keepInRange(docs, count, flip == 0 ? leastKey : ~bar, flip == 0 ? bar : ~leastKey);
  }

  /** Whether nothing that is still to be offered can get onto the page. */
  private boolean isSettled() {
    return scanned >= end
        || best.isClosedFrom(new Hit(leastKey, onlyLowerTier, live, Math.max(scanned, leastTie)));
  }

  private void offerBatch(boolean ofWalk) {
    long[] keys = page.keys;
    column.gather(batch.docs, batch.count, keys, Long.MAX_VALUE ^ flip);
    for (int i = 0; i < batch.count; i++) {
      keys[i] ^= flip;
    }
    long bar = best.worstKey();
    for (int i = 0; i < batch.count; i++) {
      if (keys[i] <= bar && keys[i] >= leastKey) {
        offer(batch.docs[i], keys[i], ofWalk);
        bar = best.worstKey();
      }
    }
  }

  private void offer(int doc, long key, boolean ofWalk) {
    Hit hit = new Hit(key, key == Long.MAX_VALUE && !column.has(doc), live, doc);
    if (!followsStart(hit) || best.isClosedFrom(hit)) {
      return;
    }
    if (ofWalk && walked == null) {
      walked = new HashSet<>();
    }
    if (walked == null || (ofWalk ? walked.add(doc) : !walked.contains(doc))) {
      best.offer(hit);
    }
  }

  private boolean followsStart(Hit hit) {
    if (after == null || hit.key() != after.key()) {
      return after == null || hit.key() > after.key();
    }
    if (start == null) {
      start = Hit.markOf(after, live);
    }
    return hit.compareTo(start) > 0;
  }
}
