package tessera.index.search.facet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.Facet;
import tessera.index.segment.LiveSegment;

/**
 * Counts facets in a segment that has many matches: by a {@link Recount} of {@link FacetCountCache}
 * if little has changed since, and otherwise by a scan. One thread reuses it.
 */
final class LargeSegmentCounter {
  /** A segment with fewer matches is counted together with the others. */
  private static final int MANY_MATCHES = 2_048;

  /** Clearing and scanning so many slots costs about as much as mapping one match's ordinal. */
  private static final int SLOTS_PER_MATCH = 4;

  /** A scan counts about so many matches in the time that a recount takes for one doc. */
  private static final int MATCHES_PER_CHANGE = 3;

  private final DocBatch batch;
  private final HeapBudget budget;
  private final SegmentCounter counter;
  private final Recount recount;

  /** Takes room for a batch's values. */
  LargeSegmentCounter(DocBatch batch, long[] values, HeapBudget budget) {
    this.batch = batch;
    this.budget = budget;
    counter = new SegmentCounter(values);
    recount = new Recount(batch);
  }

  /** Whether a part's matches before a doc are likely to be worth a counter for every slot. */
  boolean suits(List<Facet> facets, Matches part, int end) {
    Plan plan = part.plan;
    double unread = (double) Math.max(0, end - part.frontier()) / part.segment().size();
    long likely = part.knownCount() + (long) (unread * plan.lead().size() * plan.likelyShare());
    return likely >= MANY_MATCHES
        && SegmentCounter.slotCount(facets, part.segment())
            <= Math.min(budget.facetValues(), SLOTS_PER_MATCH * likely * facets.size());
  }

  SlotCounts count(List<Facet> facets, FacetScope scope, Matches part, int end) {
    FacetCacheKey cacheKey = end < part.plan.end() ? null : FacetCacheKey.of(scope, facets);
    if (cacheKey == null) {
      return scan(facets, part, end);
    }
    LiveSegment live = part.plan.live();
    FacetCountCache kept = FacetCountCache.of(scope.view(), budget);
    FacetCountCache.Entry entry = kept.get(live, cacheKey);
    SlotCounts counts = entry == null ? null : recount(facets, scope, part.plan, cacheKey, entry);
    counts = counts == null ? scan(facets, part, end) : counts;
    kept.put(live, cacheKey, counts);
    return counts;
  }

  /** Null if so much has changed that a scan is cheaper. */
  private @Nullable SlotCounts recount(
      List<Facet> facets,
      FacetScope scope,
      Plan plan,
      FacetCacheKey cacheKey,
      FacetCountCache.Entry entry) {
    int most = entry.counts().matchCount / MATCHES_PER_CHANGE;
    if (!recount.findChanges(entry, plan.live(), cacheKey.readsNumbers(), most)) {
      return null;
    }
    if (recount.foundNone()) {
      return entry.counts();
    }
    counter.start(facets, plan.segment());
    counter.add(entry.counts());
    recount.correct(scope, entry, plan, counter);
    return counter.finish();
  }

  private SlotCounts scan(List<Facet> facets, Matches part, int end) {
    counter.start(facets, part.segment());
    for (int next = part.plan.start(); next < end; ) {
      next = part.read(next, end, DocBatch.CAPACITY, batch);
      counter.add(part.plan.live(), batch.docs, batch.count, 1);
    }
    return counter.finish();
  }
}
