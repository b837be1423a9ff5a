package tessera.index.search.plan;

import tessera.index.columns.NumericColumn;
import tessera.index.search.request.Condition;

/** Keeps the docs whose point is in a ring. */
record NearFilter(Condition.Near near, NumericColumn column, DocBatch batch) implements DocFilter {
  @Override
  public int keep(int[] docs, int count) {
    int inBand = column.keepInRange(docs, count, near.cover().min(), near.cover().max());
    column.gather(docs, inBand, batch.places, 0);
    int kept = 0;
    for (int i = 0; i < inBand; i++) {
      docs[kept] = docs[i];
      kept += near.ring().contains(batch.places[i]) ? 1 : 0;
    }
    return kept;
  }
}
