package tessera.index.columns;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One numeric field's {@linkplain tessera.index.schema.Field#sortable sortable} values in one
 * segment: as they were written, or as one snapshot sees them.
 */
public abstract sealed class NumericColumn permits WrittenNumbers, PatchedNumbers {
  /** Marks a doc of a batch as out of range. */
  static final int OUTSIDE = Integer.MIN_VALUE;

  final long min;
  final long max;
  final boolean complete;

  NumericColumn(long min, long max, boolean complete) {
    this.min = min;
    this.max = max;
    this.complete = complete;
  }

  /** True only if no doc has a value. */
  public final boolean isEmpty() {
    return min > max;
  }

  /** True only if every doc has a value. */
  public final boolean isComplete() {
    return complete;
  }

  /** No value is less than this; {@code Long.MAX_VALUE} if there is none. */
  public final long min() {
    return min;
  }

  /** No value is more than this; {@code Long.MIN_VALUE} if there is none. */
  public final long max() {
    return max;
  }

  public final boolean has(int doc) {
    return complete || value(doc).isPresent();
  }

  /** The value, which is meaningless unless the doc {@link #has} one. */
  public abstract long get(int doc);

  public abstract OptionalLong value(int doc);

  /** Loads the cache line of a doc's value, and returns a sum to {@code PrefetchBatch.keep}. */
  public abstract int load(int doc);

  /**
   * The docs in order of value. Null in a segment that is small enough to scan, and for the rank.
   */
  public abstract @Nullable ValueIndex index();

  /** Whether a bit for each written value says if it is in this range, as for {@code stock > 0}. */
  public abstract boolean hasBitsFor(long low, long high);

  /** Sets {@code values[i]} to the value of {@code batch[i]}, or to {@code ifAbsent}. */
  public abstract void gather(int[] batch, int count, long[] values, long ifAbsent);

  /** Keeps the docs that have a value in [low, high], which may be empty. */
  public final int keepInRange(int[] batch, int count, long low, long high) {
    return filter(batch, count, low, high, 0);
  }

  /** Removes the docs that have a value in [low, high], which may be empty. */
  public final int removeInRange(int[] batch, int count, long low, long high) {
    return filter(batch, count, low, high, 1);
  }

  /**
   * Marks the docs that have no value in [low, high], which overlaps the column's values. With no
   * store that depends on the doc before, the cache misses of a batch overlap.
   */
  abstract void markOutside(int[] batch, int count, long low, long high);

  /** Keeps the docs that are in range if {@code invert} is 0, and the others if it is 1. */
  private int filter(int[] batch, int count, long low, long high, int invert) {
    if (Math.max(low, min) > Math.min(high, max)) {
      return count * invert;
    }
    if (complete && low <= min && max <= high) {
      return count * (1 - invert);
    }
    markOutside(batch, count, low, high);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int marked = batch[i];
      batch[kept] = marked & ~OUTSIDE;
      kept += 1 ^ (marked >>> (Integer.SIZE - 1)) ^ invert;
    }
    return kept;
  }
}
