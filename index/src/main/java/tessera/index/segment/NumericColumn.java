package tessera.index.segment;

import tessera.index.schema.Field;

/**
 * One numeric field's {@linkplain Field#sortable sortable} values, as {@link NumericValues#write}
 * lays them out.
 */
public final class NumericColumn {
  private final int presentCount;
  private final long min;
  private final long max;
  private final long step;
  private final Packed codes;
  private final Packed absent;
  private final boolean complete;

  NumericColumn(Varints.Reader contents, int segmentSize) {
    presentCount = contents.nextInt();
    min = contents.nextLong();
    max = contents.nextLong();
    step = contents.nextLong();
    codes = Packed.open(contents);
    absent = Packed.open(contents);
    complete = presentCount == segmentSize;
  }

  /** How many positions have a value. */
  public int presentCount() {
    return presentCount;
  }

  /** The least value; {@code Long.MAX_VALUE} if there is none. */
  public long min() {
    return min;
  }

  /** The greatest value; {@code Long.MIN_VALUE} if there is none. */
  public long max() {
    return max;
  }

  public boolean has(int position) {
    return complete || (presentCount > 0 && absent.get(position) == 0);
  }

  /** The value, which is meaningless unless the position {@link #has} one. */
  public long get(int position) {
    return min + codes.get(position) * step;
  }

  /** Sets {@code values[i]} to the value of {@code batch[i]}, or to {@code ifAbsent}. */
  public void gather(int[] batch, int count, long[] values, long ifAbsent) {
    codes.require(batch, count);
    for (int i = 0; i < count; i++) {
      values[i] = min + codes.getRequired(batch[i]) * step;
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
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int position = batch[i];
      long value = min + codes.getRequired(position) * step;
      int outside = (int) isBelow(high - low, value - low);
      if (!complete) {
        outside |= (int) absent.getRequired(position);
      }
      batch[kept] = position;
      kept += 1 ^ outside ^ invert;
    }
    return kept;
  }

  /** 1 if {@code a < b} as unsigned, else 0: the borrow of a subtraction, and so not a branch. */
  private static long isBelow(long a, long b) {
    return ((~a & b) | ((~a | b) & (a - b))) >>> (Long.SIZE - 1);
  }
}
