package tessera.index.columns;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;

/**
 * The docs that have a value in one numeric field, nearly in order of their written values.
 *
 * <p>They are sorted by <i>grade</i>, which is the leading 17 bits of a value's distance from the
 * least, and then by doc. That takes a merge two passes, however wide the values are. A reader gets
 * every doc of a range, and perhaps some just outside it.
 *
 * <pre>
 * section   {@link Packed} docs; of no width in a segment that is small enough to scan
 * </pre>
 */
public final class ValueOrder {
  public static final int MIN_SEGMENT_SIZE = 8_192;

  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 1 << DIGIT_BITS;

  /** A grade is a floating-point number: this many bits of fraction, below 6 of exponent. */
  private static final int FRACTION_BITS = 16;

  private final Packed docs;
  private final Packed codes;
  private final int size;
  private final long origin;
  private final long greatest;
  private final long step;

  ValueOrder(Packed docs, Packed codes, int size, long origin, long greatest, long step) {
    this.docs = docs;
    this.codes = codes;
    this.size = size;
    this.origin = origin;
    this.greatest = greatest;
    this.step = step;
  }

  /** Writes the order of the docs that have a value, given the code of each. */
  public static void write(
      SegmentOutput out,
      int segmentSize,
      int count,
      IntPredicate hasValue,
      IntToLongFunction codes,
      Arena scratch)
      throws IOException {
    OffHeapLongs entries = OffHeapLongs.allocate(count, scratch);
    OffHeapLongs spare = OffHeapLongs.allocate(count, scratch);
    gradeAll(segmentSize, hasValue, codes, entries);
    sortByDigit(entries, spare, count, Integer.SIZE);
    sortByDigit(spare, entries, count, Integer.SIZE + DIGIT_BITS);
    Packed.write(out, count, segmentSize - 1, index -> (int) entries.get(index));
  }

  public int size() {
    return size;
  }

  /** No entry before this index was written with the value or a greater one. */
  public int start(long value) {
    return value <= origin ? 0 : value > greatest ? size : countBelow(gradeOf(value));
  }

  /** No entry from this index on was written with the value or a lesser one. */
  public int end(long value) {
    return value < origin ? 0 : value >= greatest ? size : countBelow(gradeOf(value) + 1);
  }

  /** No entry from this index on was written with less. */
  public long leastFrom(int index) {
    long code = codeAt(index);
    return origin + (code & ~ungraded(code)) * step;
  }

  /** No entry up to this index was written with more. */
  public long mostUpTo(int index) {
    long code = codeAt(index);
    long last = code | ungraded(code);
    boolean within = Long.compareUnsigned(last, Long.divideUnsigned(greatest - origin, step)) < 0;
    return within ? origin + last * step : greatest;
  }

  /** Writes entries [from, from + count), which must exist, into an array at an index. */
  public void read(int from, int[] into, int at, int count) {
    Objects.checkFromIndexSize(from, count, size);
    docs.read(from, into, at, count);
  }

  private int countBelow(long grade) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (grade(codeAt(middle)) < grade) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long codeAt(int index) {
    return codes.get((int) docs.get(Objects.checkIndex(index, size)));
  }

  private long gradeOf(long value) {
    return grade(Long.divideUnsigned(value - origin, step));
  }

  /** Never falls as an unsigned code rises, and fits in two digits. */
  private static long grade(long code) {
    int dropped = Long.bitCount(ungraded(code));
    return ((long) dropped << FRACTION_BITS) + (code >>> dropped);
  }

  /** The bits of a code that its grade leaves out. */
  private static long ungraded(long code) {
    return (-1L >>> Long.numberOfLeadingZeros(code | 1)) >>> (FRACTION_BITS + 1);
  }

  private static void gradeAll(
      int segmentSize, IntPredicate hasValue, IntToLongFunction codes, OffHeapLongs entries) {
    for (int doc = 0, next = 0; doc < segmentSize; doc++) {
      if (hasValue.test(doc)) {
        entries.set(next++, (grade(codes.applyAsLong(doc)) << Integer.SIZE) | doc);
      }
    }
  }

  private static void sortByDigit(OffHeapLongs from, OffHeapLongs to, int count, int shift) {
    int[] next = new int[DIGITS + 1];
    for (int i = 0; i < count; i++) {
      next[((int) (from.get(i) >>> shift) & (DIGITS - 1)) + 1]++;
    }
    for (int digit = 1; digit < DIGITS; digit++) {
      next[digit] += next[digit - 1];
    }
    for (int i = 0; i < count; i++) {
      long entry = from.get(i);
      to.set(next[(int) (entry >>> shift) & (DIGITS - 1)]++, entry);
    }
  }
}
