package tessera.index.write;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import tessera.index.columns.ValueOrder;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;

/** One numeric field of a segment that is being written, off the heap. */
final class NumericValues {
  /** All numeric fields share one array, a row for each doc, so one cache miss serves them. */
  private final OffHeapLongs rows;

  private final int rowLength;
  private final int column;
  private final OffHeapLongs present;
  private final int size;
  private final boolean integral;
  private int presentCount;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  private NumericValues(
      SegmentSource source, Field field, OffHeapLongs rows, int column, Arena scratch) {
    this.rows = rows;
    this.column = column;
    size = source.size();
    integral = field.type() == FieldType.INTEGER || field.type() == FieldType.BOOLEAN;
    rowLength = (int) (rows.memory().byteSize() / Long.BYTES / size);
    present = OffHeapLongs.allocateBits(size, scratch);
    for (int doc = 0; doc < size; doc++) {
      OptionalLong number = source.number(field, doc);
      if (number.isPresent()) {
        rows.set((long) doc * rowLength + column, number.getAsLong());
        present.setBit(doc);
        presentCount++;
        min = Math.min(min, number.getAsLong());
        max = Math.max(max, number.getAsLong());
      }
    }
  }

  /** Reads every numeric field, and returns them by field ordinal. */
  static NumericValues[] readAll(SegmentSource source, Schema schema, Arena scratch) {
    List<Field> fields = schema.fields().stream().filter(f -> f.type().isNumeric()).toList();
    OffHeapLongs rows = OffHeapLongs.allocate((long) source.size() * fields.size(), scratch);
    NumericValues[] byOrdinal = new NumericValues[schema.fields().size()];
    for (int column = 0; column < fields.size(); column++) {
      Field field = fields.get(column);
      byOrdinal[field.ordinal()] = new NumericValues(source, field, rows, column, scratch);
    }
    return byOrdinal;
  }

  int presentCount() {
    return presentCount;
  }

  boolean isComplete() {
    return presentCount == size;
  }

  boolean has(int doc) {
    return isComplete() || present.bit(doc) != 0;
  }

  /** Drops the docs that have no value, and returns how many are left. */
  int keepPresent(int[] docs, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = docs[i];
      docs[kept] = doc;
      kept += present.bit(doc);
    }
    return kept;
  }

  long get(int doc) {
    return rows.get((long) doc * rowLength + column);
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
      ValueOrder.write(out, size, presentCount, this::has, codes);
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
