package tessera.index.columns;

import static tessera.index.updates.PatchedColumn.ABSENT;
import static tessera.index.updates.PatchedColumn.UNPATCHED;
import static tessera.index.updates.PatchedColumn.WIDE;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Packed;
import tessera.index.io.Varints;
import tessera.index.updates.PatchedColumn;
import tessera.index.updates.Patches;

/**
 * One numeric field's {@linkplain tessera.index.schema.Field#sortable sortable} values, as {@code
 * NumericValues} writes them, and perhaps the patches that one snapshot sees on top of them.
 *
 * <p>A batch is read from the newest patches in a loop without a call or a branch. The few docs for
 * which that is not enough are then read again, one by one.
 */
public final class NumericColumn {
  /** Marks a doc of a batch as out of range. */
  private static final int OUTSIDE = Integer.MIN_VALUE;

  private final int writtenCount;
  private final boolean writtenComplete;
  private final long origin;
  private final long step;
  private final Packed codes;
  private final Packed absent;
  private final Packed positive;
  private final @Nullable ValueOrder order;

  private final long min;
  private final long max;
  private final boolean complete;

  private final @Nullable Patches patches;
  private final @Nullable PatchedColumn patched;
  private final int ordinal;
  private final int stamp;

  public NumericColumn(Varints.Reader contents, int segmentSize) {
    writtenCount = contents.nextInt();
    min = contents.nextLong();
    max = contents.nextLong();
    step = contents.nextLong();
    codes = Packed.open(contents);
    absent = Packed.open(contents);
    positive = Packed.open(contents);
    Packed ordered = Packed.open(contents);
    order =
        ordered.hasWidth() ? new ValueOrder(ordered, codes, writtenCount, min, max, step) : null;
    writtenComplete = writtenCount == segmentSize;
    complete = writtenComplete;
    origin = min;
    patches = null;
    patched = null;
    ordinal = 0;
    stamp = 0;
  }

  /** A column as written, with the patches up to a stamp. Its field must have had some. */
  public NumericColumn(NumericColumn written, Patches patches, int ordinal, int stamp) {
    this.patches = patches;
    this.ordinal = ordinal;
    this.stamp = stamp;
    patched = Objects.requireNonNull(patches.column(ordinal));
    min = Math.min(written.min, patched.min());
    max = Math.max(written.max, patched.max());
    complete = written.complete && !patched.hasRemovals();
    writtenCount = written.writtenCount;
    writtenComplete = written.writtenComplete;
    origin = written.origin;
    step = written.step;
    codes = written.codes;
    absent = written.absent;
    positive = written.positive;
    order = null;
  }

  /** True only if no doc has a value. */
  public boolean isEmpty() {
    return min > max;
  }

  /** True only if every doc has a value. */
  public boolean isComplete() {
    return complete;
  }

  /** No value is less than this; {@code Long.MAX_VALUE} if there is none. */
  public long min() {
    return min;
  }

  /** No value is more than this; {@code Long.MIN_VALUE} if there is none. */
  public long max() {
    return max;
  }

  /** Whether any value may differ from the one that was written. */
  public boolean isPatched() {
    return patches != null;
  }

  /** Null in a small segment, for the rank field, and once the values have been patched. */
  public @Nullable ValueOrder order() {
    return order;
  }

  public boolean has(int doc) {
    return complete || value(doc).isPresent();
  }

  /** The value, which is meaningless unless the doc {@link #has} one. */
  public long get(int doc) {
    return patches == null ? origin + codes.get(doc) * step : value(doc).orElse(0);
  }

  /** Loads the cache lines of a doc's value, and returns a sum to {@code Loads.keep}. */
  public int load(int doc) {
    return codes.load(doc) + cell(doc);
  }

  public OptionalLong value(int doc) {
    if (patches == null || patched == null) {
      return written(doc);
    }
    int cell = patched.cell(doc);
    if (cell == WIDE && !patches.mayHaveChanged(doc, stamp)) {
      long wide = patched.wideValue(doc);
      if (!patches.mayHaveChanged(doc, stamp)) {
        return OptionalLong.of(wide);
      }
    }
    if (patches.mayHaveChanged(doc, stamp)) {
      return patches.overlay(doc, stamp).number(ordinal, written(doc));
    }
    return switch (cell) {
      case UNPATCHED -> written(doc);
      case ABSENT -> OptionalLong.empty();
      default -> OptionalLong.of(cell >> 1);
    };
  }

  /** Whether a bit for each written value says if it is in this range, as for {@code stock > 0}. */
  public boolean hasBitsFor(long low, long high) {
    return positive.hasWidth() && (low == 1 ? high >= max : high == 0 && low <= min && complete);
  }

  /** Sets {@code values[i]} to the value of {@code batch[i]}, or to {@code ifAbsent}. */
  public void gather(int[] batch, int count, long[] values, long ifAbsent) {
    requireWritten(batch, count);
    int kinds = 0;
    for (int i = 0; i < count; i++) {
      int cell = cell(batch[i]);
      kinds |= kindOf(cell);
      long value = newest(batch[i], cell);
      values[i] = absentBit(batch[i], cell) == 0 ? value : ifAbsent;
    }
    if (isInDoubt(kinds)) {
      for (int i = 0; i < count; i++) {
        if (needsSecondLook(batch[i])) {
          values[i] = value(batch[i]).orElse(ifAbsent);
        }
      }
    }
  }

  /** Keeps the docs that have a value in [low, high], which may be empty. */
  public int keepInRange(int[] batch, int count, long low, long high) {
    return filter(batch, count, low, high, 0);
  }

  /** Removes the docs that have a value in [low, high], which may be empty. */
  public int removeInRange(int[] batch, int count, long low, long high) {
    return filter(batch, count, low, high, 1);
  }

  /** Keeps the docs that are in range if {@code invert} is 0, and the others if it is 1. */
  private int filter(int[] batch, int count, long low, long high, int invert) {
    if (Math.max(low, min) > Math.min(high, max)) {
      return count * invert;
    }
    if (complete && low <= min && max <= high) {
      return count * (1 - invert);
    }
    int kinds =
        hasBitsFor(low, high)
            ? markBySign(batch, count, low == 1 ? 1 : 0)
            : markByValue(batch, count, low, high);
    if (isInDoubt(kinds)) {
      markAgain(batch, count, low, high);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int marked = batch[i];
      batch[kept] = marked & ~OUTSIDE;
      kept += 1 ^ (marked >>> (Integer.SIZE - 1)) ^ invert;
    }
    return kept;
  }

  /**
   * Marks the docs whose bit for "above zero" is not the wanted one. Returns their cells' kinds.
   */
  private int markBySign(int[] batch, int count, int wanted) {
    positive.require(batch, count);
    int kinds = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      int cell = cell(doc);
      kinds |= kindOf(cell);
      int isAbove =
          (cell & (-(cell >> 1) >>> (Integer.SIZE - 1)))
              | (positive.bitRequired(doc) & unpatchedBit(cell));
      batch[i] = doc | (OUTSIDE & -(isAbove ^ wanted));
    }
    return kinds;
  }

  /** Marks the docs that have no value in [low, high]. Returns their cells' kinds. */
  private int markByValue(int[] batch, int count, long low, long high) {
    requireWritten(batch, count);
    int kinds = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      int cell = cell(doc);
      kinds |= kindOf(cell);
      int outside = (int) isBelow(high - low, newest(doc, cell) - low) | absentBit(doc, cell);
      batch[i] = doc | (OUTSIDE & -outside);
    }
    return kinds;
  }

  private void markAgain(int[] batch, int count, long low, long high) {
    for (int i = 0; i < count; i++) {
      int doc = batch[i] & ~OUTSIDE;
      if (needsSecondLook(doc)) {
        OptionalLong value = value(doc);
        boolean inside = value.isPresent() && low <= value.getAsLong() && value.getAsLong() <= high;
        batch[i] = inside ? doc : doc | OUTSIDE;
      }
    }
  }

  private boolean isInDoubt(int kinds) {
    return patches != null && ((kinds & WIDE) != 0 || patches.mayHaveChanged(stamp));
  }

  private boolean needsSecondLook(int doc) {
    return patches != null && (cell(doc) == WIDE || patches.mayHaveChanged(doc, stamp));
  }

  private OptionalLong written(int doc) {
    return writtenComplete || (writtenCount > 0 && absent.get(doc) == 0)
        ? OptionalLong.of(origin + codes.get(doc) * step)
        : OptionalLong.empty();
  }

  private void requireWritten(int[] batch, int count) {
    codes.fetch(batch, count);
    if (!writtenComplete) {
      absent.require(batch, count);
    }
  }

  private int cell(int doc) {
    return patched == null ? UNPATCHED : patched.cell(doc);
  }

  /** The value in the cell if it holds one, and otherwise the written one. */
  private long newest(int doc, int cell) {
    long written = origin + codes.getRequired(doc) * step;
    return written + (((cell >> 1) - written) & -(cell & 1L));
  }

  /** 1 if a doc with this cell has no value, else 0. */
  private int absentBit(int doc, int cell) {
    int asWritten = writtenComplete ? 0 : writtenCount == 0 ? 1 : absent.bitRequired(doc);
    return (asWritten & unpatchedBit(cell)) | ((kindOf(cell) & ABSENT) >>> 1);
  }

  /** The cell itself, or 0 if it holds a value. */
  private static int kindOf(int cell) {
    return cell & ((cell & 1) - 1);
  }

  private static int unpatchedBit(int cell) {
    return ((cell | -cell) >>> (Integer.SIZE - 1)) ^ 1;
  }

  /** 1 if {@code a < b} as unsigned, else 0: the borrow of a subtraction, and so not a branch. */
  private static long isBelow(long a, long b) {
    return ((~a & b) | ((~a | b) & (a - b))) >>> (Long.SIZE - 1);
  }
}
