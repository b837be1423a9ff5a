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
    ListingMatcher holders =
        new ListingMatcher(
            view.with(view.segments().stream().filter(window.segments()::contains).toList()),
            boost.holders(),
            batch,
            context);
    int[] boosts = scores.boosts();
    window.bySegment(
        (live, rows, docs, count) -> {
          System.arraycopy(docs, 0, batch.docs, 0, count);
          int kept = holders.keep(live, batch.docs, count);
          for (int i = 0, holder = 0; holder < kept; i++) {
            int isHolder = docs[i] == batch.docs[holder] ? 1 : 0;
            boosts[rows[i]] += isHolder * Scores.ONE * boost.points();
            holder += isHolder;
          }
        });
  }
}
