package tessera.index.updates;

import java.lang.foreign.Arena;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Ints;
import tessera.index.io.Longs;

/**
 * The newest patch of one numeric field, for each doc of a segment, where a filter or a sort reads
 * it with one load. It knows nothing of snapshots: see {@link Patches#mayHaveChanged}.
 *
 * <p>A doc's <i>cell</i> is {@link #UNPATCHED}, {@link #ABSENT} or {@link #WIDE}; or else it is
 * odd, and its other 31 bits are the value.
 */
public final class PatchedColumn {
  public static final int UNPATCHED = 0;

  /** A patch has removed the value. */
  public static final int ABSENT = 2;

  /** The value does not fit in a cell: see {@link #wideValue}. */
  public static final int WIDE = 4;

  private final int segmentSize;
  private final Arena arena;
  private final Ints cells;
  private volatile @Nullable Longs wideValues;

  // These cover every patch so far, and so every snapshot.
  private volatile long min = Long.MAX_VALUE;
  private volatile long max = Long.MIN_VALUE;
  private volatile boolean hasRemovals;

  PatchedColumn(int segmentSize, Arena arena) {
    this.segmentSize = segmentSize;
    this.arena = arena;
    cells = Ints.allocateHuge(segmentSize, arena);
  }

  public int cell(int doc) {
    return cells.get(doc);
  }

  /** The value of a doc whose cell is {@link #WIDE}. */
  public long wideValue(int doc) {
    return Objects.requireNonNull(wideValues).get(doc);
  }

  /** No patch has set less; {@code Long.MAX_VALUE} if none has set a value. */
  public long min() {
    return min;
  }

  /** No patch has set more; {@code Long.MIN_VALUE} if none has set a value. */
  public long max() {
    return max;
  }

  /** Whether any patch has removed a value. */
  public boolean hasRemovals() {
    return hasRemovals;
  }

  void set(int doc, long value) {
    if (value < min) {
      min = value;
    }
    if (value > max) {
      max = value;
    }
    int cell = ((int) value << 1) | 1;
    if (cell >> 1 == value) {
      cells.set(doc, cell);
      return;
    }
    Longs wide = wideValues;
    if (wide == null) {
      wide = Longs.allocateHuge(segmentSize, arena);
      wideValues = wide;
    }
    wide.set(doc, value);
    cells.set(doc, WIDE);
  }

  void remove(int doc) {
    hasRemovals = true;
    cells.set(doc, ABSENT);
  }

  void restore(int doc) {
    cells.set(doc, UNPATCHED);
  }
}
