package tessera.index.updates;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.index.io.HugePages;
import tessera.index.io.OffHeapInts;
import tessera.index.io.OffHeapLongs;

/**
 * The newest value of one numeric field, for each doc of a segment, where a filter or a sort reads
 * it with one load. It knows nothing of snapshots: see {@link Patches#mayHaveChanged}.
 *
 * <p>A doc's <i>cell</i> is {@link #BLANK}, {@link #ABSENT} or {@link #WIDE}; or else it is odd,
 * and its other 31 bits are the value. Readers {@linkplain #fill fill} blank cells with the written
 * values, so that they need not look in two places, while replay still reads no segment.
 */
public final class PatchedColumn {
  /** The doc has the value that it was written with. */
  public static final int BLANK = 0;

  /** The doc has no value. */
  public static final int ABSENT = 2;

  /** The value does not fit in a cell: see {@link #wideValue}. */
  public static final int WIDE = 4;

  private static final VarHandle CELL = ValueLayout.JAVA_INT.varHandle();

  private final int segmentSize;
  private final ValueLog log;
  private volatile @Nullable PatchIndex index;
  private final Arena arena;
  private final OffHeapInts cells;
  private volatile @Nullable OffHeapLongs wideValues;

  // These cover every patch so far, and so every snapshot.
  private volatile long min = Long.MAX_VALUE;
  private volatile long max = Long.MIN_VALUE;
  private volatile boolean hasRemovals;

  PatchedColumn(int segmentSize, Arena arena) {
    log = new ValueLog(arena);
    this.segmentSize = segmentSize;
    this.arena = arena;
    cells = OffHeapInts.allocateGradually(segmentSize, arena);
  }

  public int cell(int doc) {
    return cells.get(doc);
  }

  /** The value of a doc whose cell is {@link #WIDE}. */
  public long wideValue(int doc) {
    return Objects.requireNonNull(wideValues).get(doc);
  }

  /** Gives a doc its written value, which fits a cell, unless a patch has given it another. */
  public void fill(int doc, OptionalLong written) {
    int cell = written.isPresent() ? cellOf(written.getAsLong()) : ABSENT;
    var _ = (boolean) CELL.compareAndSet(cells.memory(), (long) doc * Integer.BYTES, BLANK, cell);
  }

  public ValueLog log() {
    return log;
  }

  public PatchIndex index() {
    PatchIndex made = index;
    return made != null ? made : makeIndex();
  }

  private synchronized PatchIndex makeIndex() {
    PatchIndex made = Objects.requireNonNullElseGet(index, () -> new PatchIndex(log, arena));
    index = made;
    return made;
  }

  public static boolean fitsCell(long value) {
    return cellOf(value) >> 1 == value;
  }

  private static int cellOf(long value) {
    return ((int) value << 1) | 1;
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

  void set(int doc, long value, int stamp) {
    log.append(value, doc, stamp);
    if (value < min) {
      min = value;
    }
    if (value > max) {
      max = value;
    }
    if (fitsCell(value)) {
      cells.set(doc, cellOf(value));
      return;
    }
    OffHeapLongs wide = wideValues;
    if (wide == null) {
      wide = new OffHeapLongs(HugePages.allocateGradually((long) segmentSize * Long.BYTES, arena));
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
    cells.set(doc, BLANK);
  }
}
