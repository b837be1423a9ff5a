package tessera.index.segment;

import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;

/**
 * One numeric field's {@linkplain Field#sortable sortable} values, as {@link NumericValues#write}
 * lays them out, and perhaps the patches that one snapshot sees on top of them. A patch never gives
 * a position a value or takes one away.
 */
public final class NumericColumn {
  /** Marks a position of a batch as out of range. */
  private static final int OUTSIDE = Integer.MIN_VALUE;

  private final int presentCount;
  private final long origin;
  private final long min;
  private final long max;
  private final long step;
  private final Packed codes;
  private final Packed absent;
  private final boolean complete;
  private final @Nullable PatchedColumn patches;
  private final int stamp;
  private final Drift drift;

  NumericColumn(Varints.Reader contents, int segmentSize) {
    presentCount = contents.nextInt();
    min = contents.nextLong();
    max = contents.nextLong();
    step = contents.nextLong();
    codes = Packed.open(contents);
    absent = Packed.open(contents);
    complete = presentCount == segmentSize;
    origin = min;
    patches = null;
    stamp = 0;
    drift = Drift.NONE;
  }

  NumericColumn(NumericColumn written, PatchedColumn patches, int stamp) {
    this.patches = patches;
    this.stamp = stamp;
    drift = patches.drift();
    min = Math.min(written.min, drift.min());
    max = Math.max(written.max, drift.max());
    presentCount = written.presentCount;
    origin = written.origin;
    step = written.step;
    codes = written.codes;
    absent = written.absent;
    complete = written.complete;
  }

  /** How many positions have a value. */
  public int presentCount() {
    return presentCount;
  }

  /** No value is less than this; {@code Long.MAX_VALUE} if there is none. */
  public long min() {
    return min;
  }

  /** No value is more than this; {@code Long.MIN_VALUE} if there is none. */
  public long max() {
    return max;
  }

  public boolean has(int position) {
    return complete || (presentCount > 0 && absent.get(position) == 0);
  }

  /** The value, which is meaningless unless the position {@link #has} one. */
  public long get(int position) {
    return written(position) + (patches == null ? 0 : Slot.move(patches.slot(position, stamp)));
  }

  /** Whether any value may differ from the one that was written. */
  public boolean isPatched() {
    return patches != null;
  }

  /** Whether a value may have moved by more than a fraction of itself. */
  public boolean hasJumps() {
    return drift.jump() > 0;
  }

  /** The value before any patch, which is the one that {@link SortedPrefix} goes by. */
  public long written(int position) {
    return origin + codes.get(position) * step;
  }

  /** No value that was written as this or more is now less than the result. */
  public long lowestFrom(long written) {
    return Math.max(min, drift.lowestFrom(written));
  }

  /** No value that was written as this or less is now more than the result. */
  public long highestUpTo(long written) {
    return Math.min(max, drift.highestUpTo(written));
  }

  /** Sets {@code values[i]} to the value of {@code batch[i]}, or to {@code ifAbsent}. */
  public void gather(int[] batch, int count, long[] values, long ifAbsent) {
    codes.require(batch, count);
    int late = 0;
    for (int i = 0; i < count; i++) {
      long slot = newestSlot(batch[i]);
      late |= stamp - Slot.stamp(slot);
      values[i] = writtenRequired(batch[i]) + Slot.move(slot);
    }
    for (int i = 0; i < count && late < 0; i++) {
      values[i] = get(batch[i]);
    }
    for (int i = 0; i < count && !complete; i++) {
      values[i] = has(batch[i]) ? values[i] : ifAbsent;
    }
  }

  /** Keeps the positions that have a value in [low, high], which may be empty. */
  public int keepInRange(int[] batch, int count, long low, long high) {
    return filter(batch, count, low, high, 0);
  }

  /** Removes the positions that have a value in [low, high], which may be empty. */
  public int removeInRange(int[] batch, int count, long low, long high) {
    return filter(batch, count, low, high, 1);
  }

  /** Keeps the positions that are in range if {@code invert} is 0, and the others if it is 1. */
  private int filter(int[] batch, int count, long low, long high, int invert) {
    if (Math.max(low, min) > Math.min(high, max)) {
      return count * invert;
    }
    if (complete && low <= min && max <= high) {
      return count * (1 - invert);
    }
    codes.require(batch, count);
    if (!complete) {
      absent.require(batch, count);
    }
    if (!markOutsideByNewest(batch, count, low, high)) {
      markOutside(batch, count, low, high);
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
   * Returns false if it met a patch that the snapshot must not see. Going back in the journal is
   * left to a second pass, since even a call that is never made keeps checks inside this loop.
   */
  private boolean markOutsideByNewest(int[] batch, int count, long low, long high) {
    int late = 0;
    for (int i = 0; i < count; i++) {
      int position = batch[i];
      long slot = newestSlot(position);
      late |= stamp - Slot.stamp(slot);
      int outside = (int) isBelow(high - low, writtenRequired(position) + Slot.move(slot) - low);
      if (!complete) {
        outside |= (int) absent.getRequired(position);
      }
      batch[i] = position | (OUTSIDE & -outside);
    }
    return late >= 0;
  }

  private void markOutside(int[] batch, int count, long low, long high) {
    for (int i = 0; i < count; i++) {
      int position = batch[i] & ~OUTSIDE;
      long value = get(position);
      batch[i] = has(position) && low <= value && value <= high ? position : position | OUTSIDE;
    }
  }

  private long writtenRequired(int position) {
    return origin + codes.getRequired(position) * step;
  }

  private long newestSlot(int position) {
    return patches == null ? 0 : patches.newest(position);
  }

  /** 1 if {@code a < b} as unsigned, else 0: the borrow of a subtraction, and so not a branch. */
  private static long isBelow(long a, long b) {
    return ((~a & b) | ((~a | b) & (a - b))) >>> (Long.SIZE - 1);
  }
}
