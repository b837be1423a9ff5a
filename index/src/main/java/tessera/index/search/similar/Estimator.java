package tessera.index.search.similar;

import java.util.List;
import tessera.index.io.PrefetchBatch;
import tessera.index.vector.CellLists;
import tessera.index.vector.CellOrder;

/**
 * Estimates entries and offers them to the best. It takes a group at a time, from any cells and
 * segments, so that the cache misses for their rows and sign codes overlap.
 */
final class Estimator {
  private static final int GROUP = 64;

  private final List<CellLists> lists;
  private final CellOrder order;
  private final BestEntries best;

  private final int[] segments = new int[GROUP];
  private final int[] docs = new int[GROUP];
  private final int[] cells = new int[GROUP];

  /** While it is unknown, the complement of which of its doc's entries it is. */
  private final int[] rows = new int[GROUP];

  private final CellLists[] listsOf = new CellLists[GROUP];
  private int count;
  private boolean lacksRows;

  Estimator(List<CellLists> lists, CellOrder order, BestEntries best) {
    this.lists = lists;
    this.order = order;
    this.best = best;
  }

  void addEntry(int segment, int doc, int cell, int entry) {
    lacksRows = true;
    addRow(segment, doc, cell, ~entry);
  }

  /** For a row among neighbours, which the processor fetches ahead by itself. */
  void estimateNow(int segment, int doc, int cell, int row) {
    best.offer(lists.get(segment).estimate(order, row, cell), segment, doc);
  }

  void addRow(int segment, int doc, int cell, int row) {
    segments[count] = segment;
    listsOf[count] = lists.get(segment);
    docs[count] = doc;
    cells[count] = cell;
    rows[count] = row;
    if (++count == GROUP) {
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
      best.offer(listsOf[i].estimate(order, rows[i], cells[i]), segments[i], docs[i]);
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
