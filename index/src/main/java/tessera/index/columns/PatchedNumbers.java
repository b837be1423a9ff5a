package tessera.index.columns;

import static tessera.index.updates.PatchedColumn.ABSENT;
import static tessera.index.updates.PatchedColumn.BLANK;
import static tessera.index.updates.PatchedColumn.WIDE;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
import tessera.index.updates.PatchedColumn;
import tessera.index.updates.Patches;

/**
 * A numeric column with the patches that one snapshot sees.
 *
 * <p>A batch is read from the cells of the newest values, in a loop with no call and no branch. The
 * few docs for which that is not enough then get a second look, one by one.
 */
public final class PatchedNumbers extends NumericColumn {
  /** So many cells share a cache line, and are filled together. */
  private static final int CELLS_PER_LINE = 16;

  private final WrittenNumbers written;
  private final Patches patches;
  private final PatchedColumn newest;
  private final int ordinal;
  private final int seen;
  private final boolean fillsCells;

  /**
   * The field must have had a patch.
   *
   * @param verified whether what it reads of the written values can be trusted, and so be kept
   */
  public PatchedNumbers(
      WrittenNumbers written, boolean verified, Patches patches, int ordinal, int seen) {
    PatchedColumn column = Objects.requireNonNull(patches.column(ordinal));
    super(
        Math.min(written.min, column.min()),
        Math.max(written.max, column.max()),
        written.complete && !column.hasRemovals());
    this.written = written;
    this.patches = patches;
    this.ordinal = ordinal;
    this.seen = seen;
    newest = column;
    fillsCells =
        verified
            && (written.isEmpty()
                || (PatchedColumn.fitsCell(written.min) && PatchedColumn.fitsCell(written.max)));
  }

  @Override
  public long get(int doc) {
    return value(doc).orElse(0);
  }

  @Override
  public OptionalLong value(int doc) {
    int cell = newest.cell(doc);
    // A wide value is stored before its cell, which is only known to be so if the snapshot sees
    // both.
    long wide = cell == WIDE && !patches.mayHaveChanged(doc, seen) ? newest.wideValue(doc) : 0;
    if (patches.mayHaveChanged(doc, seen)) {
      return patches.overlay(doc, seen).number(ordinal, written.value(doc));
    }
    return switch (cell) {
      case BLANK -> written.value(doc);
      case ABSENT -> OptionalLong.empty();
      case WIDE -> OptionalLong.of(wide);
      default -> OptionalLong.of(cell >> 1);
    };
  }

  @Override
  public int load(int doc) {
    return newest.cell(doc);
  }

  @Override
  public @Nullable ValueIndex index() {
    ValueOrder order = written.order();
    return order == null ? null : new ValueIndex(order, newest.index(), seen);
  }

  @Override
  public boolean hasBitsFor(long low, long high) {
    return written.hasBitsFor(low, high);
  }

  @Override
  public void gather(int[] batch, int count, long[] values, long ifAbsent) {
    prefetch(batch, count);
    int unknown = 0;
    for (int i = 0; i < count; i++) {
      int cell = newest.cell(batch[i]);
      unknown |= unknownBit(cell);
      values[i] = ifAbsent + (((cell >> 1) - ifAbsent) & -(cell & 1L));
    }
    if (unknown != 0 || patches.mayHaveChanged(batch, count, seen)) {
      for (int i = 0; i < count; i++) {
        if (needsSecondLook(batch[i], unknown)) {
          values[i] = value(batch[i]).orElse(ifAbsent);
        }
      }
    }
  }

  @Override
  void markOutside(int[] batch, int count, long low, long high) {
    prefetch(batch, count);
    // No cell holds a value near these ends, so the subtractions below cannot overflow.
    long from = Math.clamp(low, Integer.MIN_VALUE, Integer.MAX_VALUE);
    long upTo = Math.clamp(high, Integer.MIN_VALUE, Integer.MAX_VALUE);
    int unknown = 0;
    for (int i = 0; i < count; i++) {
      int cell = newest.cell(batch[i]);
      unknown |= unknownBit(cell);
      int beyond = (int) ((((cell >> 1) - from) | (upTo - (cell >> 1))) >> Integer.SIZE);
      batch[i] |= (beyond | (~cell << (Integer.SIZE - 1))) & OUTSIDE;
    }
    if (unknown != 0 || patches.mayHaveChanged(batch, count, seen)) {
      markAgain(batch, count, low, high, unknown);
    }
  }

  private void prefetch(int[] batch, int count) {
    if (PrefetchBatch.areScattered(batch, count, CELLS_PER_LINE)) {
      int sum = 0;
      for (int i = 0; i < count; i++) {
        sum += newest.cell(batch[i]);
      }
      PrefetchBatch.keep(sum);
    }
  }

  private void markAgain(int[] batch, int count, long low, long high, int unknown) {
    for (int i = 0; i < count; i++) {
      int doc = batch[i] & ~OUTSIDE;
      if (needsSecondLook(doc, unknown)) {
        OptionalLong value = value(doc);
        boolean inside = value.isPresent() && low <= value.getAsLong() && value.getAsLong() <= high;
        batch[i] = inside ? doc : doc | OUTSIDE;
      }
    }
  }

  /**
   * Another reader may have filled a cell since the first look. So if any was unknown then, every
   * doc of the batch is looked at again.
   */
  private boolean needsSecondLook(int doc, int unknown) {
    if (unknown != 0 && fillsCells && newest.cell(doc) == BLANK) {
      fillLine(doc);
    }
    return unknown != 0 || patches.mayHaveChanged(doc, seen);
  }

  private void fillLine(int doc) {
    int first = doc & -CELLS_PER_LINE;
    for (int each = first; each < Math.min(written.segmentSize(), first + CELLS_PER_LINE); each++) {
      newest.fill(each, written.value(each));
    }
  }

  /** 1 if the cell is blank or wide, else 0. */
  private static int unknownBit(int cell) {
    return ~(cell | (cell >> 1)) & 1;
  }
}
