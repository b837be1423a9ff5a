package tessera.index.updates;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.IntroSorter;
import tessera.index.SearchContext;

/**
 * The docs whose value in one field has been patched, in order of the values that they were given.
 * Any thread.
 *
 * <p>The searches that want it fill it from the {@link ValueLog}, so it costs writes nothing.
 * Nothing is ever taken out: a doc is listed under every value that it has had, and so one index
 * serves every snapshot. A reader checks each doc's value for itself.
 *
 * <p>It is the bottom level of a B-tree. Each leaf holds the pairs of value and doc from its bound
 * up to the next leaf's, in no order, and splits in two when it is full. So it suits any spread of
 * values, even times that only ever rise.
 */
public final class PatchIndex {
  /** No leaf holds more docs than this. */
  public static final int LEAF_SIZE = 256;

  /** The lock is given up after so many entries, which take about 0.2 ms. */
  private static final int ENTRIES_PER_TURN = 2_048;

  private static final long DOCS_OFFSET = (long) LEAF_SIZE * Long.BYTES;

  private final ValueLog log;
  private final Arena arena;

  // The leaves in order, with the bound and the size of each. All are guarded by this object.
  private MemorySegment[] leaves;
  private long[] boundValues = {Long.MIN_VALUE};
  private int[] boundDocs = {0};
  private int[] sizes = {0};
  private int leafCount = 1;

  /** How many entries of the log have been filed. */
  private volatile int filed;

  PatchIndex(ValueLog log, Arena arena) {
    this.log = log;
    this.arena = arena;
    leaves = new MemorySegment[] {newLeaf()};
  }

  /** Files about so many more entries at most, and says whether it then covers this snapshot. */
  public boolean catchUp(int seen, long maxEntries, SearchContext context) {
    int needed = log.sizeAt(seen);
    for (long done = 0; filed < needed && done < maxEntries; done += ENTRIES_PER_TURN) {
      context.check();
      fileSome(needed);
    }
    return filed >= needed;
  }

  /** No fewer than the docs that are listed under the values from one to another. */
  public synchronized long count(long low, long high) {
    int first = leafOf(low, 0);
    int last = leafOf(high, Integer.MAX_VALUE);
    return sizes[first] + (long) LEAF_SIZE * (last - first);
  }

  /** A walk through the leaves, which starts at one end of a range of values. */
  public final class Cursor {
    private final boolean descending;

    // The pair that the next leaf must hold. Splits only add bounds, so none is met twice.
    private long value;
    private int doc;
    private boolean done;

    public Cursor(long from, boolean descending) {
      this.descending = descending;
      value = from;
      doc = descending ? Integer.MAX_VALUE : 0;
    }

    public boolean isDone() {
      return done;
    }

    /**
     * No doc that is still to come is listed under a value before this one, in the walk's order.
     */
    public long nextValue() {
      return value;
    }

    /** Writes those of the next leaf's docs that are listed under a range, and returns how many. */
    public int read(long low, long high, int[] docs, int at) {
      synchronized (PatchIndex.this) {
        int leaf = leafOf(value, doc);
        done = leaf == (descending ? 0 : leafCount - 1);
        if (!done) {
          value = boundValues[descending ? leaf : leaf + 1];
          doc = descending ? boundDocs[leaf] - 1 : boundDocs[leaf + 1];
        }
        return copy(leaves[leaf], sizes[leaf], low, high, docs, at);
      }
    }
  }

  private static int copy(MemorySegment leaf, int size, long low, long high, int[] docs, int at) {
    int next = at;
    for (int i = 0; i < size; i++) {
      long value = leaf.getAtIndex(JAVA_LONG, i);
      docs[next] = leaf.get(JAVA_INT, DOCS_OFFSET + (long) i * Integer.BYTES);
      next += low <= value && value <= high ? 1 : 0;
    }
    return next - at;
  }

  private synchronized void fileSome(int needed) {
    int entry = filed;
    for (int end = Math.min(needed, entry + ENTRIES_PER_TURN); entry < end; entry++) {
      add(log.value(entry), log.doc(entry));
    }
    filed = entry;
  }

  private void add(long value, int doc) {
    int leaf = leafOf(value, doc);
    set(leaves[leaf], sizes[leaf]++, value, doc);
    if (sizes[leaf] == LEAF_SIZE) {
      split(leaf);
    }
  }

  /** The last leaf whose bound is at or before the pair. */
  private int leafOf(long value, int doc) {
    int low = 0;
    for (int span = leafCount; span > 1; ) {
      int half = span >>> 1;
      int middle = low + half;
      boolean reached =
          boundValues[middle] < value || (boundValues[middle] == value && boundDocs[middle] <= doc);
      low = reached ? middle : low;
      span -= half;
    }
    return low;
  }

  /** A doc may be given the same value again and again, so dropping repeats may be enough. */
  private void split(int leaf) {
    Pairs pairs = new Pairs(leaves[leaf]);
    int count = pairs.sortDistinct();
    sizes[leaf] = count > LEAF_SIZE * 3 / 4 ? count / 2 : count;
    pairs.write(0, sizes[leaf], leaves[leaf]);
    if (sizes[leaf] < count) {
      int added = leaf + 1;
      makeRoomAt(added);
      leaves[added] = newLeaf();
      boundValues[added] = pairs.values[sizes[leaf]];
      boundDocs[added] = pairs.docs[sizes[leaf]];
      sizes[added] = count - sizes[leaf];
      pairs.write(sizes[leaf], count, leaves[added]);
    }
  }

  private void makeRoomAt(int leaf) {
    if (leafCount == leaves.length) {
      leaves = Arrays.copyOf(leaves, 2 * leafCount);
      boundValues = Arrays.copyOf(boundValues, 2 * leafCount);
      boundDocs = Arrays.copyOf(boundDocs, 2 * leafCount);
      sizes = Arrays.copyOf(sizes, 2 * leafCount);
    }
    int moved = leafCount++ - leaf;
    System.arraycopy(leaves, leaf, leaves, leaf + 1, moved);
    System.arraycopy(boundValues, leaf, boundValues, leaf + 1, moved);
    System.arraycopy(boundDocs, leaf, boundDocs, leaf + 1, moved);
    System.arraycopy(sizes, leaf, sizes, leaf + 1, moved);
  }

  private MemorySegment newLeaf() {
    return arena.allocate(DOCS_OFFSET + (long) LEAF_SIZE * Integer.BYTES, Long.BYTES);
  }

  private static void set(MemorySegment leaf, int index, long value, int doc) {
    leaf.setAtIndex(JAVA_LONG, index, value);
    leaf.set(JAVA_INT, DOCS_OFFSET + (long) index * Integer.BYTES, doc);
  }

  /** A full leaf, on the heap while it is sorted. */
  private static final class Pairs extends IntroSorter {
    final long[] values;
    final int[] docs;
    private long pivotValue;
    private int pivotDoc;

    Pairs(MemorySegment leaf) {
      values = leaf.asSlice(0, DOCS_OFFSET).toArray(JAVA_LONG);
      docs = leaf.asSlice(DOCS_OFFSET).toArray(JAVA_INT);
    }

    /** Returns how many distinct pairs there are, which then come first. */
    int sortDistinct() {
      sort(0, LEAF_SIZE);
      int count = 1;
      for (int i = 1; i < LEAF_SIZE; i++) {
        if (compare(count - 1, i) != 0) {
          swap(count++, i);
        }
      }
      return count;
    }

    void write(int from, int to, MemorySegment leaf) {
      for (int i = from; i < to; i++) {
        set(leaf, i - from, values[i], docs[i]);
      }
    }

    @Override
    protected void setPivot(int i) {
      pivotValue = values[i];
      pivotDoc = docs[i];
    }

    @Override
    protected int comparePivot(int j) {
      return pivotValue != values[j] ? Long.compare(pivotValue, values[j]) : pivotDoc - docs[j];
    }

    @Override
    protected void swap(int i, int j) {
      long value = values[i];
      values[i] = values[j];
      values[j] = value;
      int doc = docs[i];
      docs[i] = docs[j];
      docs[j] = doc;
    }
  }
}
