package tessera.index.search.fuzzy;

import java.util.List;
import java.util.function.IntFunction;
import tessera.index.SearchContext;
import tessera.index.schema.Field;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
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
    return count(index -> word.holdersIn(index, batch), false, enough);
  }

  /**
   * The same, given each segment's holders by its index.
   *
   * @param inHeadline whether only those count that have it in the headline, if the schema has one
   */
  long count(IntFunction<UnionPostings> holders, boolean inHeadline, int enough) {
    boolean isConfined = inHeadline && view.schema().fields().stream().anyMatch(Field::headline);
    long count = 0;
    for (int index = 0; index < view.segments().size() && count < enough; index++) {
      UnionPostings own = holders.apply(index);
      if (!own.isEmpty() && (!isConfined || own.mayHaveHeadline())) {
        List<DocFilter> filters = isConfined ? List.of(own::keepHeadline) : List.of();
        count += count(own, filters, view.segments().get(index), (int) (enough - count));
      }
    }
    return count;
  }

  private long count(UnionPostings holders, List<DocFilter> filters, LiveSegment live, int enough) {
    if (!query.isScoped()) {
      return holders.countLive(live, filters, enough, batch, context);
    }
    Requirement hasWord = new Requirement(List.of(holders), filters);
    Plan plan = Planner.plan(view, live, query.unfiltered(), hasWord, batch, context);
    return plan == null ? 0 : new Matches(plan, context).count(enough - 1L, batch);
  }
}
