package tessera.index.write;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import tessera.index.columns.ValueOrder;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;

/** One numeric field of a segment that is being written, off the heap. */
final class NumericValues {
  private final OffHeapLongs values;
  private final OffHeapLongs present;
  private final Arena scratch;
  private final int size;
  private final boolean integral;
  private int presentCount;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  NumericValues(SegmentSource source, Field field, Arena scratch) {
    this.scratch = scratch;
    size = source.size();
    integral = field.type() == FieldType.INTEGER || field.type() == FieldType.BOOLEAN;
    values = OffHeapLongs.allocate(size, scratch);
    present = OffHeapLongs.allocateBits(size, scratch);
    for (int doc = 0; doc < size; doc++) {
      OptionalLong number = source.number(field, doc);
      if (number.isPresent()) {
        values.set(doc, number.getAsLong());
        present.setBit(doc);
        presentCount++;
        min = Math.min(min, number.getAsLong());
        max = Math.max(max, number.getAsLong());
      }
    }
  }

  boolean isComplete() {
    return presentCount == size;
  }

  boolean has(int doc) {
    return isComplete() || present.bit(doc) != 0;
  }

  long get(int doc) {
    return values.get(doc);
  }

  /**
   * Writes a {@link tessera.index.columns.NumericColumn}. A value is {@code min + code * step}, in
   * wrapping arithmetic.
   *
   * <pre>
   * section   {@link Packed} code of each doc;
   *           {@link Packed} 1 for each that has no value, and so of no width if all have one;
   *           {@link Packed} 1 for each value above zero, in an integer or a boolean, else of no width;
   *           the {@link ValueOrder}, unless it is the rank field
   * contents  how many have a value, min, max, step, the four arrays' own
   * </pre>
   */
  void write(SegmentOutput out, boolean isRank) throws IOException {
    long step = commonStep();
    out.describe(presentCount);
    out.describe(min);
    out.describe(max);
    out.describe(step);
    long maxCode = presentCount == 0 ? 0 : Long.divideUnsigned(max - min, step);
    IntToLongFunction codes = at -> has(at) ? Long.divideUnsigned(get(at) - min, step) : 0;
    Packed.write(out, size, maxCode, codes);
    boolean mixed = presentCount > 0 && presentCount < size;
    Packed.write(out, size, mixed ? 1 : 0, at -> has(at) ? 0 : 1);
    Packed.write(out, size, integral ? 1 : 0, at -> has(at) && get(at) > 0 ? 1 : 0);
    if (isRank || size < ValueOrder.MIN_SEGMENT_SIZE) {
      Packed.write(out, 0, 0, codes);
    } else {
      ValueOrder.write(out, size, presentCount, this::has, codes, scratch);
    }
  }

  /** The greatest common divisor of the values less the least: whole seconds, say, or floats. */
  private long commonStep() {
    long step = 0;
    for (int doc = 0; doc < size && step != 1; doc++) {
      long other = has(doc) ? get(doc) - min : 0;
      while (step != 0 && other != 0) {
        other = Long.remainderUnsigned(other, step);
        step = other == 0 ? step : Long.remainderUnsigned(step, other);
      }
      step |= other;
    }
    return step == 0 ? 1 : step;
  }
}
