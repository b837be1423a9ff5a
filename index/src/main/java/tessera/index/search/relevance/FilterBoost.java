package tessera.index.search.relevance;

import tessera.index.SearchContext;
import tessera.index.search.collect.Window;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.ListingMatcher;
import tessera.index.search.request.Relevance;
import tessera.index.segment.IndexView;

/** Points for the rows that pass a filter. */
record FilterBoost(Relevance.Boost boost, IndexView view, DocBatch batch, SearchContext context)
    implements ScorePart {
  @Override
  public void score(Window window, Scores scores) {
    ListingMatcher holders = new ListingMatcher(view, boost.holders(), batch, context);
    for (int row = 0; row < window.size(); row++) {
      if (holders.includes(window.live(row), window.doc(row))) {
        scores.boosts()[row] += Scores.ONE * boost.points();
      }
    }
  }
}
