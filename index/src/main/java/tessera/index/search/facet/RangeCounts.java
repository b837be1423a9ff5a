package tessera.index.search.facet;

import java.util.List;
import tessera.index.columns.NumericColumn;
import tessera.index.search.request.Facet;
import tessera.index.segment.LiveSegment;

/** Counts the docs whose value lies in each of a facet's ranges, which may overlap. */
final class RangeCounts {
  /** What a doc without a value is read as. */
  private static final long ABSENT = Long.MIN_VALUE;

  private RangeCounts() {}

  /**
   * Adds the weight to {@code counts[base + r]} for each doc in range r.
   *
   * @param values room for the docs' values
   */
  static void add(
      Facet facet,
      LiveSegment live,
      int[] docs,
      int docCount,
      int weight,
      long[] values,
      int[] counts,
      int base) {
    NumericColumn column = live.numbers(facet.field());
    if (column.isEmpty()) {
      return;
    }
    column.gather(docs, docCount, values, ABSENT);
    int valueCount = docCount;
    if (column.min() == ABSENT && !column.isComplete()) {
      valueCount = keepPresent(column, docs, docCount, values);
    }
    List<Facet.Range> ranges = facet.ranges();
    for (int range = 0; range < ranges.size(); range++) {
      long min = Math.max(column.min(), ranges.get(range).min());
      long max = ranges.get(range).max();
      counts[base + range] += min > max ? 0 : weight * within(values, valueCount, min, max);
    }
  }

  /** For the rare column in which {@link #ABSENT} may also be a value. */
  private static int keepPresent(NumericColumn column, int[] docs, int count, long[] values) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      values[kept] = values[i];
      kept += column.has(docs[i]) ? 1 : 0;
    }
    return kept;
  }

  /** Sums the borrows of an unsigned subtraction, a loop that the compiler turns into vectors. */
  private static int within(long[] values, int count, long min, long max) {
    long span = max - min;
    long outside = 0;
    for (int i = 0; i < count; i++) {
      long offset = values[i] - min;
      outside += ((~span & offset) | ((~span | offset) & (span - offset))) >>> (Long.SIZE - 1);
    }
    return count - (int) outside;
  }
}
