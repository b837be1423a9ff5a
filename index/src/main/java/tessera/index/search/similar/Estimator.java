package tessera.index.search.similar;

import java.util.List;
import tessera.index.io.PrefetchBatch;
import tessera.index.vector.CellLists;
import tessera.index.vector.CellOrder;
import tessera.index.vector.Estimates;

/**
 * Estimates entries and offers them to the best. It takes a group at a time, from any cells and
 * segments, so that the cache misses for their rows and sign codes overlap.
 */
final class Estimator {
  static final int SKIPPED = -1;

  private final List<CellLists> lists;
  private final CellOrder order;
  private final Estimates estimates;
  private final BestEntries best;

  private final int[] segments;
  private final int[] docs;
  private final int[] cells;

  /** While it is unknown, the complement of which of its doc's entries it is. */
  private final int[] rows;

  private final CellLists[] listsOf;
  private int count;
  private boolean lacksRows;

  Estimator(List<CellLists> lists, CellOrder order, BestEntries best) {
    this.lists = lists;
    this.order = order;
    this.best = best;
    estimates = order.estimates();
    segments = new int[estimates.capacity()];
    docs = new int[segments.length];
    cells = new int[segments.length];
    rows = new int[segments.length];
    listsOf = new CellLists[segments.length];
  }

  void addEntry(int segment, int doc, int cell, int entry) {
    lacksRows = true;
    addRow(segment, doc, cell, ~entry);
  }

  /**
   * For rows that lie together, and so are best read whole.
   *
   * @param rowDocs the doc of each, or {@link #SKIPPED}
   */
  void estimateNow(int segment, int cell, int firstRow, int[] rowDocs, int rowCount) {
    int closeness = order.closenessOf(cell);
    for (int from = 0; from < rowCount; from += estimates.capacity()) {
      int size = Math.min(estimates.capacity(), rowCount - from);
      lists.get(segment).copySigns(firstRow + from, size, estimates, 0);
      estimates.compare(size);
      for (int i = 0; i < size; i++) {
        long estimate = estimates.get(i, closeness);
        if (best.mayTake(estimate) && rowDocs[from + i] != SKIPPED) {
          best.offer(estimate, segment, rowDocs[from + i]);
        }
      }
    }
  }

  void addRow(int segment, int doc, int cell, int row) {
    segments[count] = segment;
    listsOf[count] = lists.get(segment);
    docs[count] = doc;
    cells[count] = cell;
    rows[count] = row;
    if (++count == rows.length) {
      flush();
    }
  }

  void flush() {
    if (lacksRows) {
      findRows();
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += listsOf[i].loadSigns(rows[i]);
    }
    PrefetchBatch.keep(sum);
    for (int i = 0; i < count; i++) {
      listsOf[i].copySigns(rows[i], 1, estimates, i);
    }
    estimates.compare(count);
    for (int i = 0; i < count; i++) {
      best.offer(estimates.get(i, order.closenessOf(cells[i])), segments[i], docs[i]);
    }
    count = 0;
  }

  private void findRows() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rows[i] < 0 ? listsOf[i].loadRows(docs[i]) : 0;
    }
    PrefetchBatch.keep(sum);
    for (int i = 0; i < count; i++) {
      rows[i] = rows[i] < 0 ? listsOf[i].rowOf(docs[i], ~rows[i]) : rows[i];
    }
    lacksRows = false;
  }
}
