package tessera.index.columns;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Loads;
import tessera.index.io.Packed;
import tessera.index.io.Varints;
import tessera.index.schema.Field;
import tessera.index.updates.Drift;
import tessera.index.updates.PatchedColumn;
import tessera.index.updates.Slot;

/**
 * One numeric field's {@linkplain Field#sortable sortable} values, as {@link
 * tessera.index.write.NumericValues#write} lays them out, and perhaps the patches that one snapshot
 * sees on top of them. A patch never gives a doc a value or takes one away.
 */
public final class NumericColumn {
  /** Marks a doc of a batch as out of range. */
  private static final int OUTSIDE = Integer.MIN_VALUE;

  private final int presentCount;
  private final long origin;
  private final long min;
  private final long max;
  private final long step;
  private final Packed codes;
  private final Packed absent;
  private final Packed positive;
  private final @Nullable ValueOrder order;
  private final boolean complete;
  private final @Nullable PatchedColumn patches;
  private final int stamp;
  private final Drift drift;

  public NumericColumn(Varints.Reader contents, int segmentSize) {
    presentCount = contents.nextInt();
    min = contents.nextLong();
    max = contents.nextLong();
    step = contents.nextLong();
    codes = Packed.open(contents);
    absent = Packed.open(contents);
    positive = Packed.open(contents);
    Packed ordered = Packed.open(contents);
    order =
        ordered.hasWidth() ? new ValueOrder(ordered, codes, presentCount, min, max, step) : null;
    complete = presentCount == segmentSize;
    origin = min;
    patches = null;
    stamp = 0;
    drift = Drift.NONE;
  }

  public NumericColumn(NumericColumn written, PatchedColumn patches, int stamp) {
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
    positive = written.positive;
    order = written.order;
    complete = written.complete;
  }

  /** How many docs have a value. */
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

  public boolean has(int doc) {
    return complete || (presentCount > 0 && absent.get(doc) == 0);
  }

  /** The value, which is meaningless unless the doc {@link #has} one. */
  public long get(int doc) {
    return written(doc) + (patches == null ? 0 : Slot.move(patches.slot(doc, stamp)));
  }

  /** Whether any value may differ from the one that was written. */
  public boolean isPatched() {
    return patches != null;
  }

  /** Whether a value may have moved by more than a fraction of itself. */
  public boolean hasJumps() {
    return drift.jump() > 0;
  }

  /**
   * The value before any patch, which is the one that {@link tessera.index.postings.SortedPrefix}
   * goes by.
   */
  public long written(int doc) {
    return origin + codes.get(doc) * step;
  }

  /** No value that was written as this or more is now less than the result. */
  public long lowestFrom(long written) {
    return Math.max(min, drift.lowestFrom(written));
  }

  /** No value that was written as this or less is now more than the result. */
  public long highestUpTo(long written) {
    return Math.min(max, drift.highestUpTo(written));
  }

  /** No value that is now this or more was written as less than the result. */
  public long writtenFrom(long value) {
    long margin = patches == null ? 0 : drift.margin(value);
    return Math.max(value, Long.MIN_VALUE + margin) - margin;
  }

  /** No value that is now this or less was written as more than the result. */
  public long writtenUpTo(long value) {
    long margin = patches == null ? 0 : drift.margin(value);
    return Math.min(value, Long.MAX_VALUE - margin) + margin;
  }

  /** Null in a small segment, and for the rank field, whose order is that of the docs. */
  public @Nullable ValueOrder order() {
    return order;
  }

  /** Whether a bit for each doc says if it is in this range, as for {@code stock > 0}. */
  public boolean hasBitsFor(long low, long high) {
    return positive.hasWidth() && (low == 1 ? high >= max : high == 0 && low <= min && complete);
  }

  /** Sets {@code values[i]} to the value of {@code batch[i]}, or to {@code ifAbsent}. */
  public void gather(int[] batch, int count, long[] values, long ifAbsent) {
    codes.fetch(batch, count);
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
    if (hasBitsFor(low, high)) {
      return filterBySign(batch, count, low == 1 ? 1 - invert : invert);
    }
    int left = invert == 0 && patches != null ? keepWithinReach(batch, count, low, high) : count;
    codes.fetch(batch, left);
    if (!complete) {
      absent.require(batch, left);
    }
    if (!markOutsideByNewest(batch, left, low, high)) {
      markOutside(batch, left, low, high);
    }
    int kept = 0;
    for (int i = 0; i < left; i++) {
      int marked = batch[i];
      batch[kept] = marked & ~OUTSIDE;
      kept += 1 ^ (marked >>> (Integer.SIZE - 1)) ^ invert;
    }
    return kept;
  }

  /** Keeps the docs with a value above zero if {@code wanted} is 1, else the others. */
  private int filterBySign(int[] batch, int count, int wanted) {
    positive.require(batch, count);
    if (patches != null) {
      IntPredicate exactly = doc -> (has(doc) && get(doc) > 0) == (wanted == 1);
      return patches.crossed().keepFlipping(positive, batch, count, wanted, stamp, exactly);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      batch[kept] = doc;
      kept += positive.bitRequired(doc) ^ wanted ^ 1;
    }
    return kept;
  }

  /**
   * Drops docs that were written too far from [low, high] to be in it now, without reading their
   * patches. Which of those that have no value are kept is unspecified.
   */
  public int keepWithinReach(int[] batch, int count, long low, long high) {
    long from = writtenFrom(low);
    long span = writtenUpTo(high) - from;
    if (from <= origin && writtenUpTo(high) >= max) {
      return count;
    }
    codes.fetch(batch, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      batch[kept] = doc;
      kept += 1 - (int) isBelow(span, writtenRequired(doc) - from);
    }
    return kept;
  }

  /**
   * Returns false if it met a patch that the snapshot must not see. Going back in the journal is
   * left to a second pass, since even a call that is never made keeps checks inside this loop.
   */
  private boolean markOutsideByNewest(int[] batch, int count, long low, long high) {
    // A value written well inside the range is there still, so it reads slot 0, in cache, in vain.
    long innerLow = low <= min ? low : writtenUpTo(low);
    long innerHigh = high >= max ? high : writtenFrom(high);
    // They meet also when the end of the longs has cut a margin short.
    int noInner = innerLow >= innerHigh ? 1 : 0;
    int late = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      long written = writtenRequired(doc);
      int near = -((int) isBelow(innerHigh - innerLow, written - innerLow) | noInner);
      long slot = newestSlot(doc & near) & near;
      late |= stamp - Slot.stamp(slot);
      int outside = (int) isBelow(high - low, written + Slot.move(slot) - low);
      if (!complete) {
        outside |= (int) absent.getRequired(doc);
      }
      batch[i] = doc | (OUTSIDE & -outside);
    }
    return late >= 0;
  }

  private void markOutside(int[] batch, int count, long low, long high) {
    for (int i = 0; i < count; i++) {
      int doc = batch[i] & ~OUTSIDE;
      long value = get(doc);
      batch[i] = has(doc) && low <= value && value <= high ? doc : doc | OUTSIDE;
    }
  }

  public void addCode(int doc, Loads loads) {
    codes.addTo(loads, doc);
  }

  private long writtenRequired(int doc) {
    return origin + codes.getRequired(doc) * step;
  }

  private long newestSlot(int doc) {
    return patches == null ? 0 : patches.newest(doc);
  }

  /** 1 if {@code a < b} as unsigned, else 0: the borrow of a subtraction, and so not a branch. */
  private static long isBelow(long a, long b) {
    return ((~a & b) | ((~a | b) & (a - b))) >>> (Long.SIZE - 1);
  }
}
