package tessera.index.search.similar;

import static tessera.index.vector.CellOrder.LEVELS_PER_RING;
import static tessera.index.vector.Codebook.ENTRIES;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.io.PrefetchBatch;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Plan;
import tessera.index.vector.CellLists;
import tessera.index.vector.CellOrder;
import tessera.index.vector.Codebook;

/**
 * The entries of one segment's listings that pass a plan, level by level. It starts by testing the
 * docs of each cell. If few pass, or the segment is small, it turns to listing those that pass and
 * looking up their cells. Either way they are the same entries.
 */
final class SegmentEntries {
  // Costs, in tests of one doc.
  private static final int CELL_COST = 10;
  private static final int LISTED_DOC_COST = 4;
  private static final int CANDIDATES_PER_TEST = 8;

  /** Bounds the heap that a search takes. */
  private static final int MOST_LISTED = 1 << 16;

  /** So many rows of a cell, if they are a third of it, are read in sequence. */
  private static final int LEAST_DENSE = 16;

  private static final int END = -1;

  private final Plan plan;
  private final int index;
  private final CellLists lists;
  private final CellOrder order;
  private final DocBatch batch;
  private final int[] spare;
  private final SearchContext context;
  private final boolean passesAllLive;

  private long spent;
  private long tested;
  private long passed;
  private boolean mayList = true;

  /** Each doc that passes and has a vector, and then its cells; null until they are listed. */
  private int @Nullable [] listed;

  private int listedEntries;

  // The listed entries of one ring, as a chain for each level.
  private int chainedRing = -1;
  private final int[] firsts = new int[LEVELS_PER_RING];
  private int[] nexts = {};

  SegmentEntries(
      Plan plan,
      int index,
      CellLists lists,
      CellOrder order,
      DocBatch batch,
      int[] spare,
      SearchContext context) {
    this.plan = plan;
    this.index = index;
    this.lists = lists;
    this.order = order;
    this.batch = batch;
    this.spare = spare;
    this.context = context;
    passesAllLive = plan.matchesAllLive();
  }

  /**
   * Counts a level's entries, and gives them to the taker if there is one. Levels must ascend.
   *
   * @param progress the share of the wanted entries that all segments have found
   */
  int visit(int level, double progress, @Nullable Estimator taker) {
    if (mayList && listingCost() < spent * (1 - progress) / (progress + 1.0 / 16)) {
      mayList = false;
      listed = list();
    }
    if (listed != null) {
      return visitListed(listed, level, taker);
    }
    context.check();
    int count = 0;
    for (int place = order.start(level); place < order.start(level + 1); place++) {
      int cell = order.cellAt(place);
      int end = lists.start(cell + 1);
      for (int row = lists.start(cell); row < end; row += DocBatch.CAPACITY) {
        count += visitRows(cell, row, Math.min(end - row, DocBatch.CAPACITY), taker);
      }
      spent += CELL_COST;
    }
    return count;
  }

  /** The first step towards having a level's cells in the cache. */
  void addStarts(int level, PrefetchBatch prefetch) {
    for (int place = order.start(level);
        listed == null && place < order.start(level + 1);
        place++) {
      lists.addStart(order.cellAt(place), prefetch);
    }
  }

  /** The second, once the first has been fetched. */
  void addRows(int level, PrefetchBatch prefetch) {
    for (int place = order.start(level);
        listed == null && place < order.start(level + 1);
        place++) {
      lists.addRows(order.cellAt(place), /* withSigns= */ 3 * passed >= tested, prefetch);
    }
  }

  private double listingCost() {
    double candidates = Math.min(plan.lead().size(), plan.end() - plan.start());
    double passing = Math.min(candidates, plan.segment().size() * (passed + 1.0) / (tested + 1));
    return passing > MOST_LISTED
        ? Double.MAX_VALUE
        : passing * LISTED_DOC_COST + candidates / CANDIDATES_PER_TEST;
  }

  private int visitRows(int cell, int firstRow, int count, @Nullable Estimator taker) {
    lists.readDocs(firstRow, spare, count);
    int kept = keepPassing(count);
    if (taker != null && kept >= LEAST_DENSE && 3 * kept > count) {
      if (kept < count) {
        skipOthers(kept, count);
      }
      taker.estimateNow(index, cell, firstRow, spare, count);
    } else if (taker != null) {
      for (int i = 0, at = 0; i < kept; i++, at++) {
        while (spare[at] != batch.docs[i]) {
          at++;
        }
        taker.addRow(index, batch.docs[i], cell, firstRow + at);
      }
    }
    if (count == DocBatch.CAPACITY) {
      context.check();
    }
    spent += count;
    tested += count;
    passed += kept;
    return kept;
  }

  /** Marks those of the spare's docs that are not in the batch, with no branch on which. */
  private void skipOthers(int kept, int count) {
    for (int i = 0, at = 0; at < count; at++) {
      int difference = spare[at] ^ batch.docs[Math.min(i, kept - 1)];
      int ifOther = (difference | -difference) >> (Integer.SIZE - 1);
      spare[at] |= ifOther & Estimator.SKIPPED;
      i += 1 + ifOther;
    }
  }

  /** Leaves in the batch those of the spare's docs that pass. */
  private int keepPassing(int count) {
    int from = 0;
    int to = count;
    while (from < to && spare[from] < plan.start()) {
      from++;
    }
    while (from < to && spare[to - 1] >= plan.end()) {
      to--;
    }
    System.arraycopy(spare, from, batch.docs, 0, to - from);
    if (from == to) {
      return 0;
    }
    return passesAllLive
        ? plan.live().keepLive(batch.docs, to - from)
        : plan.keepMatches(batch.docs, to - from, DocFilter.ALL);
  }

  /** Null if there are too many. */
  private int @Nullable [] list() {
    int[] found = {};
    for (int next = plan.start(); next < plan.end(); ) {
      context.check();
      next = plan.read(next, plan.end(), DocBatch.CAPACITY, batch);
      if (listedEntries > 2 * ENTRIES * MOST_LISTED) {
        return null;
      }
      found = ArrayUtil.grow(found, listedEntries + ENTRIES * batch.count);
      for (int i = 0; i < batch.count; i++) {
        int cells = lists.cellsOf(batch.docs[i]);
        found[listedEntries] = batch.docs[i];
        found[listedEntries + 1] = cells;
        listedEntries += cells == CellLists.NO_CELLS ? 0 : ENTRIES;
      }
    }
    nexts = new int[listedEntries];
    return found;
  }

  private int visitListed(int[] all, int level, @Nullable Estimator taker) {
    if (chainedRing != level / LEVELS_PER_RING) {
      chainedRing = level / LEVELS_PER_RING;
      chain(all);
    }
    int count = 0;
    for (int at = firsts[level % LEVELS_PER_RING]; at != END; at = nexts[at], count++) {
      if (taker != null) {
        taker.addEntry(index, all[at - at % ENTRIES], cellOf(all, at), at % ENTRIES);
      }
    }
    return count;
  }

  private void chain(int[] all) {
    Arrays.fill(firsts, END);
    for (int at = 0; at < listedEntries; at++) {
      int level = order.levelOf(cellOf(all, at)) - chainedRing * LEVELS_PER_RING;
      if (level >= 0) {
        nexts[at] = firsts[level];
        firsts[level] = at;
      }
    }
  }

  private static int cellOf(int[] all, int at) {
    return Codebook.cellIn(all[at - at % ENTRIES + 1], at % ENTRIES);
  }
}
