package tessera.index.search.page;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.relevance.Score;
import tessera.index.search.relevance.Scores;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.SortKey;

/** A window in order of score. A page needs few of its hits, so a heap gives them as it is read. */
final class ScoreOrder<H extends Ranked> extends AbstractList<SortedHit<H>> {
  private final WindowRows<H> window;
  private final Scores scores;
  private final long[] totals;

  /** A heap of the rows that are left, and then those that have been taken, the best last. */
  private final int[] rows;

  private final List<SortedHit<H>> taken = new ArrayList<>();

  ScoreOrder(WindowRows<H> window, Relevance relevance) {
    this.window = window;
    scores = window.score();
    totals = scores.totals(relevance);
    rows = new int[totals.length];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = row;
    }
    for (int at = rows.length / 2 - 1; at >= 0; at--) {
      siftDown(at, rows[at], rows.length);
    }
  }

  @Override
  public int size() {
    return rows.length;
  }

  @Override
  public SortedHit<H> get(int index) {
    while (taken.size() <= index) {
      int best = rows[0];
      int left = rows.length - taken.size() - 1;
      siftDown(0, rows[left], left);
      rows[left] = best;
      taken.add(window.get(best).under(new SortKey(-totals[best], false)));
    }
    return taken.get(index);
  }

  /** Null unless the hit is one that this has given. */
  @SuppressWarnings("ReferenceEquality") // A pinned hit may equal one of the window.
  @Nullable Score scoreOf(H hit) {
    for (int i = 0; i < taken.size(); i++) {
      if (taken.get(i).hit() == hit) {
        return scores.row(rows[rows.length - 1 - i]);
      }
    }
    return null;
  }

  private void siftDown(int from, int row, int end) {
    int at = from;
    for (int child = 2 * at + 1; child < end; child = 2 * at + 1) {
      child += child + 1 < end ? precedes(rows[child + 1], rows[child]) : 0;
      if (precedes(rows[child], row) == 0) {
        break;
      }
      rows[at] = rows[child];
      at = child;
    }
    rows[at] = row;
  }

  /** 1 or 0. */
  private int precedes(int a, int b) {
    long lead = totals[b] - totals[a];
    // A formula's totals may be so far apart that this overflows.
    long sign = lead ^ ((totals[b] ^ totals[a]) & (lead ^ totals[b]));
    return (int) ((lead != 0 ? sign : window.compare(a, b)) >>> (Long.SIZE - 1));
  }
}
