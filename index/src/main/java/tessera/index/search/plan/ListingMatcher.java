package tessera.index.search.plan;

import java.util.IdentityHashMap;
import tessera.index.SearchContext;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/** Tests single listings against a query that has only filters. */
public final class ListingMatcher {
  private final IdentityHashMap<Segment, Plan> plans = new IdentityHashMap<>();
  private final DocBatch batch;

  public ListingMatcher(IndexView view, Query filters, DocBatch batch, SearchContext context) {
    this.batch = batch;
    Planner.plans(view, filters, batch, context).forEach(plan -> plans.put(plan.segment(), plan));
  }

  public boolean includes(LiveSegment live, int doc) {
    Plan plan = plans.get(live.segment());
    return plan != null && isIn(plan, live, doc, batch);
  }

  /** Keeps those of some docs that it includes. */
  public int keep(LiveSegment live, int[] docs, int count) {
    Plan plan = plans.get(live.segment());
    if (plan == null) {
      return 0;
    }
    int within = 0;
    for (int i = 0; i < count; i++) {
      docs[within] = docs[i];
      within += docs[i] >= plan.start() && docs[i] < plan.end() ? 1 : 0;
    }
    return plan.keepMatches(docs, within, DocFilter.ALL);
  }

  /** Whether a listing is among the matches of any one plan. */
  @SuppressWarnings("ReferenceEquality") // They are of the same view.
  public static boolean isIn(Plan plan, LiveSegment live, int doc, DocBatch batch) {
    batch.docs[0] = doc;
    return plan.segment() == live.segment()
        && doc >= plan.start()
        && doc < plan.end()
        && plan.keepMatches(batch.docs, 1, DocFilter.ALL) == 1;
  }
}
