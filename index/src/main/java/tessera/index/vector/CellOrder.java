package tessera.index.vector;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A codebook's cells in the order in which a query takes them, which is by <i>levels</i>. One
 * thread.
 *
 * <p>The groups are put in order of closeness, and cut into up to four <i>rings</i>. The range of
 * closeness among a ring's cells is cut into 64 equal levels. So most queries compare themselves
 * with one ring's cells, and sort none.
 */
public final class CellOrder {
  public static final int LEVELS_PER_RING = 64;
  private static final int RINGS = 4;
  public static final int LEVELS = RINGS * LEVELS_PER_RING;

  /** A smaller ring would too often lack a near cell. */
  private static final int LEAST_GROUPS_PER_RING = 32;

  private final Codebook codebook;
  private final QueryVector query;
  private final Estimates estimates;
  private final long[] groups;

  // By cell, for the rings that are open. A level is held plus one.
  private final short[] closeness;
  private final short[] levels;

  /** The cells by level, and where each level starts. */
  private final char[] cells;

  private final int[] starts = new int[LEVELS + 1];
  private int openRings;

  public CellOrder(Codebook codebook, QueryVector query) {
    this.codebook = codebook;
    this.query = query;
    estimates = codebook.signs.estimatesOf(query.code());
    groups = new long[codebook.groups.size()];
    Arrays.setAll(groups, group -> codebook.groups.key(query, group));
    Arrays.sort(groups);
    closeness = new short[codebook.cellCount()];
    levels = new short[closeness.length];
    cells = new char[closeness.length];
  }

  /** Works out the cells up to this level. */
  public void open(int level) {
    for (; openRings <= level / LEVELS_PER_RING; openRings++) {
      sortByLevel(measureRing());
    }
  }

  /** The place of an open level's first cell, which is where those of the level before end. */
  public int start(int level) {
    return starts[level];
  }

  public int cellAt(int place) {
    return cells[place];
  }

  /** Negative if its ring is not open. */
  public int levelOf(int cell) {
    return levels[cell] - 1;
  }

  /** Grows with the cosine of the entry that has this sign code, in a cell that is open. */
  public long estimate(MemorySegment memory, long offset, int cell) {
    estimates.load(0, memory, offset, 1);
    estimates.compare(1);
    return estimates.get(0, closeness[cell]);
  }

  /** For many entries at a time. */
  public Estimates estimates() {
    return estimates;
  }

  /** That of the query to a cell that is open. */
  public int closenessOf(int cell) {
    return closeness[cell];
  }

  /** Returns the next ring's cells. */
  private char[] measureRing() {
    int size = Math.max(LEAST_GROUPS_PER_RING, Math.ceilDiv(groups.length, RINGS));
    char[] ring = new char[cells.length - starts[openRings * LEVELS_PER_RING]];
    int count = 0;
    for (int i = openRings * size; i < Math.min(groups.length, (openRings + 1) * size); i++) {
      int group = (int) groups[i];
      for (int cell = codebook.firstCell(group); cell < codebook.firstCell(group + 1); cell++) {
        closeness[cell] = (short) codebook.cells.closeness(query, cell);
        ring[count++] = (char) cell;
      }
    }
    return Arrays.copyOf(ring, count);
  }

  private void sortByLevel(char[] ring) {
    int best = Integer.MIN_VALUE;
    int worst = Integer.MAX_VALUE;
    for (char cell : ring) {
      best = Math.max(best, closeness[cell]);
      worst = Math.min(worst, closeness[cell]);
    }
    int first = openRings * LEVELS_PER_RING;
    for (char cell : ring) {
      int level = first + (best - closeness[cell]) * LEVELS_PER_RING / (best - worst + 1);
      levels[cell] = (short) (level + 1);
      starts[level + 1]++;
    }
    for (int level = first; level < first + LEVELS_PER_RING; level++) {
      starts[level + 1] += starts[level];
    }
    int[] next = starts.clone();
    for (char cell : ring) {
      cells[next[levelOf(cell)]++] = cell;
    }
  }
}
