package tessera.index.search.plan;

import tessera.index.SearchContext;
import tessera.index.search.request.Condition;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** Puts a condition to docs that are known already, which takes no plan. */
public final class ConditionTester {
  private final IndexView view;
  private final Condition condition;
  private final KeywordLists lists;
  private final DocBatch batch;
  private final SearchContext context;

  public ConditionTester(
      IndexView view, Condition condition, DocBatch batch, SearchContext context) {
    this.view = view;
    this.condition = condition;
    this.batch = batch;
    this.context = context;
    lists = new KeywordLists(view);
  }

  /** As {@link DocFilter#keep}. */
  public int keep(LiveSegment live, int[] docs, int count) {
    return new ConditionFilters(view, live, lists, batch, context)
        .of(condition, true)
        .keep(docs, count);
  }
}
