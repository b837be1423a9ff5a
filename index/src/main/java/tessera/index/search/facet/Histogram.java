package tessera.index.search.facet;

import java.math.BigDecimal;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import tessera.index.columns.NumericColumn;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.Facet;

/**
 * The counts of a facet with {@code buckets}, whose width is known only once every value has been
 * seen. Until then it counts in cells as wide as a power of ten: the least at which all its values
 * fit. Any width of 1, 2 or 5 times a power of ten that gives few enough buckets is then a multiple
 * of that, so one pass will do, and the histograms of partitions add up.
 */
public final class Histogram implements FacetResult {
  /** Five for each of the most buckets that a facet may have, and a power of two. */
  private static final int CELLS = 512;

  /** By a cell's number, modulo their number. */
  private long[] counts = new long[CELLS];

  private long cellWidth = 1;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  /** Reads back what {@link #encode} gave. */
  public static Histogram decode(LongSupplier in) {
    Histogram histogram = new Histogram();
    histogram.cover(in.getAsLong(), in.getAsLong());
    histogram.cells().forEach(cell -> histogram.counts[slotOf(cell)] = in.getAsLong());
    return histogram;
  }

  public void encode(LongConsumer out) {
    out.accept(min);
    out.accept(max);
    cells().forEach(cell -> out.accept(counts[slotOf(cell)]));
  }

  /** It drops from the batch the docs that have no value. */
  void add(NumericColumn column, DocBatch batch, long[] values) {
    batch.count = column.keepInRange(batch.docs, batch.count, Long.MIN_VALUE, Long.MAX_VALUE);
    if (batch.count > 0) {
      column.gather(batch.docs, batch.count, values, 0);
    }
    for (int i = 0; i < batch.count; i++) {
      add(values[i], 1);
    }
  }

  void add(long value, long count) {
    if (value < min || value > max) {
      cover(value, value);
    }
    counts[slotOf(Math.floorDiv(value, cellWidth))] += count;
  }

  void add(Histogram other) {
    cover(other.min, other.max);
    other
        .cells()
        .forEach(
            cell ->
                counts[slotOf(Math.floorDiv(cell, cellWidth / other.cellWidth))] +=
                    other.counts[slotOf(cell)]);
  }

  /** The first range starts at the least value, and the last ends at the greatest. */
  @Override
  public void write(Facet facet, JsonOutput out) {
    if (min > max) {
      return;
    }
    long width = widthFor(facet.buckets());
    long first = Math.floorDiv(min, width);
    long[] sums = new long[(int) (Math.floorDiv(max, width) - first + 1)];
    cells()
        .forEach(
            cell ->
                sums[(int) (Math.floorDiv(cell, width / cellWidth) - first)] +=
                    counts[slotOf(cell)]);
    LongFunction<String> number =
        units -> BigDecimal.valueOf(units, facet.field().places()).toPlainString();
    for (int i = 0; i < sums.length; i++) {
      boolean isLast = i == sums.length - 1;
      out.commaUnlessFirst(i)
          .raw("{\"value\":{\"gte\":")
          .raw(number.apply(i == 0 ? min : (first + i) * width));
      out.raw(isLast ? ",\"lte\":" : ",\"lt\":")
          .raw(number.apply(isLast ? max : (first + i + 1) * width));
      out.raw("},\"count\":").number(sums[i]).raw("}").requireRoom();
    }
  }

  private long widthFor(int buckets) {
    for (long power = cellWidth; ; power *= 10) {
      for (long width : new long[] {power, 2 * power, 5 * power}) {
        if (fit(min, max, width, buckets)) {
          return width;
        }
      }
    }
  }

  /** Makes room for the values from one to another, if there are any. */
  private void cover(long from, long to) {
    if (from > to) {
      return;
    }
    long width = cellWidth;
    while (!fit(Math.min(min, from), Math.max(max, to), width, CELLS)) {
      width *= 10;
    }
    if (width > cellWidth) {
      long[] wider = new long[CELLS];
      long ratio = width / cellWidth;
      cells().forEach(cell -> wider[slotOf(Math.floorDiv(cell, ratio))] += counts[slotOf(cell)]);
      counts = wider;
      cellWidth = width;
    }
    min = Math.min(min, from);
    max = Math.max(max, to);
  }

  private LongStream cells() {
    return LongStream.rangeClosed(Math.floorDiv(min, cellWidth), Math.floorDiv(max, cellWidth));
  }

  private static boolean fit(long from, long to, long width, int count) {
    return Long.compareUnsigned(Math.floorDiv(to, width) - Math.floorDiv(from, width), count) < 0;
  }

  private static int slotOf(long cell) {
    return (int) cell & (CELLS - 1);
  }
}
