package tessera.index.columns;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Packed;
import tessera.index.io.Varints;

/** A numeric column as {@code NumericValues} wrote it: each value is {@code min + code * step}. */
public final class WrittenNumbers extends NumericColumn {
  private final int segmentSize;
  private final long step;
  private final Packed codes;
  private final Packed absent;
  private final Packed positive;
  private final @Nullable ValueOrder order;

  public WrittenNumbers(Varints.Reader contents, int segmentSize) {
    int presentCount = contents.nextInt();
    super(contents.nextLong(), contents.nextLong(), presentCount == segmentSize);
    this.segmentSize = segmentSize;
    step = contents.nextLong();
    codes = Packed.open(contents);
    absent = Packed.open(contents);
    positive = Packed.open(contents);
    Packed ordered = Packed.open(contents);
    order =
        ordered.hasWidth() ? new ValueOrder(ordered, codes, presentCount, min, max, step) : null;
  }

  @Override
  public long get(int doc) {
    return min + codes.get(doc) * step;
  }

  @Override
  public OptionalLong value(int doc) {
    return complete || (!isEmpty() && absent.get(doc) == 0)
        ? OptionalLong.of(get(doc))
        : OptionalLong.empty();
  }

  @Override
  public int load(int doc) {
    return codes.load(doc);
  }

  @Override
  public @Nullable ValueIndex index() {
    return order == null ? null : new ValueIndex(order, null, 0);
  }

  @Override
  public boolean hasBitsFor(long low, long high) {
    return positive.hasWidth() && (low == 1 ? high >= max : high == 0 && low <= min && complete);
  }

  @Override
  public void gather(int[] batch, int count, long[] values, long ifAbsent) {
    fetch(batch, count);
    for (int i = 0; i < count; i++) {
      values[i] = min + codes.getRequired(batch[i]) * step;
    }
    for (int i = 0; i < count && !complete; i++) {
      values[i] = isEmpty() || absent.bitRequired(batch[i]) != 0 ? ifAbsent : values[i];
    }
  }

  @Override
  void markOutside(int[] batch, int count, long low, long high) {
    if (hasBitsFor(low, high)) {
      markBySign(batch, count, low == 1 ? 1 : 0);
      return;
    }
    fetch(batch, count);
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      int outside = isBelow(high - low, min + codes.getRequired(doc) * step - low);
      batch[i] = doc | (OUTSIDE & -(complete ? outside : outside | absent.bitRequired(doc)));
    }
  }

  int segmentSize() {
    return segmentSize;
  }

  @Nullable ValueOrder order() {
    return order;
  }

  /** Verifies the values of a batch, and brings them into the cache. */
  void fetch(int[] batch, int count) {
    codes.fetch(batch, count);
    if (absent.hasWidth()) {
      absent.require(batch, count);
    }
  }

  private void markBySign(int[] batch, int count, int wanted) {
    positive.require(batch, count);
    for (int i = 0; i < count; i++) {
      batch[i] |= OUTSIDE & -(positive.bitRequired(batch[i]) ^ wanted);
    }
  }

  /** 1 if {@code a < b} as unsigned, else 0: the borrow of a subtraction, and so not a branch. */
  private static int isBelow(long a, long b) {
    return (int) (((~a & b) | ((~a | b) & (a - b))) >>> (Long.SIZE - 1));
  }
}
