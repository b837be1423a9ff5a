package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Window;
import tessera.index.segment.ColumnValues;

/** Reads hits' values of a keyword or numeric field, as bytes that are the same in any segment. */
final class ValueReader {
  /** The cache misses of so many hits overlap. */
  private static final int RUN = 64;

  private final ColumnValues values;

  // Those of the entries from an index on, but for any that were too large to read ahead.
  private List<SortedHit<Hit>> entries = List.of();
  private int first;
  private final List<@Nullable List<BytesRef>> read =
      new ArrayList<>(Collections.nCopies(RUN, null));

  ValueReader(Field field) {
    values = new ColumnValues(field);
  }

  /** Those of the entry at an index. It is quickest when asked for each in turn. */
  @SuppressWarnings("ReferenceEquality") // Another list is another round.
  List<BytesRef> valuesOf(List<SortedHit<Hit>> hits, int index) {
    if (hits != entries || index < first || index >= first + RUN) {
      entries = hits;
      first = index;
      readRun();
    }
    List<BytesRef> own = read.get(index - first);
    Hit hit = hits.get(index).hit();
    return own != null ? own : values.of(hit.live(), hit.doc());
  }

  private void readRun() {
    Window run = Window.inAnyOrder(RUN);
    for (int i = first; i < Math.min(entries.size(), first + RUN); i++) {
      run.add(entries.get(i).hit());
    }
    run.bySegment(
        (live, rows, docs, count) -> {
          List<List<BytesRef>> own = values.of(live, docs, count);
          for (int i = 0; i < count; i++) {
            read.set(rows[i], i < own.size() ? own.get(i) : null);
          }
        });
  }
}
