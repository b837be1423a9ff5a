package tessera.index.search.plan;

import java.util.Arrays;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.search.request.Condition;
import tessera.index.segment.OrdinalRange;
import tessera.index.segment.Segment;

/** Tests docs for a {@link Condition.LeastKeywords}, by reading the field's column. */
final class LeastKeywordFilter implements DocFilter {
  private final KeywordColumn column;
  private final OrdinalRange ofField;
  private final int[] wanted;
  private final boolean keepsHolders;
  private final DocBatch batch;

  LeastKeywordFilter(
      Condition.Keywords among, Segment segment, boolean keepsHolders, DocBatch batch) {
    column = segment.keywords(among.field());
    ofField = OrdinalRange.of(segment, among.field());
    wanted = among.terms().stream().mapToInt(column::ordinalOf).sorted().toArray();
    this.keepsHolders = keepsHolders;
    this.batch = batch;
  }

  @Override
  public int keep(int[] docs, int count) {
    IntsRefBuilder ordinals = batch.ordinals;
    ordinals.clear();
    column.locate(docs, 0, count, batch.places);
    column.ordinals(batch.places, 0, count, ordinals);
    int kept = 0;
    for (int i = 0, start = 0; i < count; i++) {
      int end = start + column.valueCountAt(batch.places[i]);
      while (start < end && !ofField.has(ordinals.intAt(start))) {
        start++;
      }
      boolean holds = start < end && Arrays.binarySearch(wanted, ordinals.intAt(start)) >= 0;
      docs[kept] = docs[i];
      kept += holds == keepsHolders ? 1 : 0;
      start = end;
    }
    return kept;
  }
}
