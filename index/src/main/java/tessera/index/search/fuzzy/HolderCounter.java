package tessera.index.search.fuzzy;

import java.util.List;
import tessera.index.SearchContext;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** Counts the listings that have a word, among the live ones of a query's scope. */
record HolderCounter(IndexView view, Query query, DocBatch batch, SearchContext context) {
  /** Their number, or any from {@code enough} up to that. */
  long count(WordForms word, int enough) {
    long count = 0;
    for (int index = 0; index < view.segments().size() && count < enough; index++) {
      count +=
          count(word.holdersIn(index, batch), view.segments().get(index), (int) (enough - count));
    }
    return count;
  }

  /** The same, in one segment. */
  long count(UnionPostings holders, LiveSegment live, int enough) {
    if (!query.isScoped() || holders.isEmpty()) {
      return holders.countLive(live, enough, batch, context);
    }
    Requirement hasWord = new Requirement(List.of(holders), List.of());
    Plan plan = Planner.plan(view, live, query.unfiltered(), hasWord, batch, context);
    return plan == null ? 0 : new Matches(plan, context).count(enough - 1L, batch);
  }
}
