package tessera.index.search.result;

import tessera.index.memory.HeapBudget;
import tessera.index.search.answer.HitWriter;
import tessera.index.search.facet.FacetCounter;
import tessera.index.search.plan.DocBatch;

/** What one thread reuses from read to read. A read that throws leaves them unusable. */
public final class SearchBuffers {
  public final DocBatch batch = new DocBatch();
  final long[] values = new long[DocBatch.CAPACITY];
  public final HitWriter hitWriter = new HitWriter();
  final FacetCounter facets;
  public final HeapBudget budget;

  public SearchBuffers(HeapBudget budget) {
    this.budget = budget;
    facets = new FacetCounter(batch, values, budget);
  }
}
