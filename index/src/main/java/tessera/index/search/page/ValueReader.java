package tessera.index.search.page;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.io.PrefetchBatch;
import tessera.index.schema.Field;
import tessera.index.search.collect.Hit;
import tessera.index.segment.ColumnValues;

/** Reads hits' values of a keyword or numeric field, as bytes that are the same in any segment. */
final class ValueReader {
  /** The cache misses of so many hits overlap. */
  private static final int GROUP = 32;

  private final Field field;

  private final ColumnValues values;

  private final int[] doc = new int[1];

  ValueReader(Field field) {
    this.field = field;
    values = new ColumnValues(field);
  }

  /** Those of the entry at an index. It is quickest when asked for each in turn. */
  List<BytesRef> valuesOf(List<SortedHit<Hit>> entries, int index) {
    if (index % GROUP == 0) {
      load(entries.subList(index, Math.min(entries.size(), index + GROUP)));
    }
    Hit hit = entries.get(index).hit();
    return values.of(hit.live(), hit.doc());
  }

  private void load(List<SortedHit<Hit>> group) {
    int sum = 0;
    for (SortedHit<Hit> entry : group) {
      Hit hit = entry.hit();
      doc[0] = hit.doc();
      sum +=
          field.type().isNumeric()
              ? hit.live().numbers(field).load(hit.doc())
              : hit.segment().keywords(field).load(doc, 1);
    }
    PrefetchBatch.keep(sum);
  }
}
