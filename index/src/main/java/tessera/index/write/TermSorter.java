package tessera.index.write;

/**
 * Sorts the terms of a {@link TermTable} by key.
 *
 * <p>It radix-sorts by a <i>digit</i>: the next few bytes of the key and a count of the bytes left.
 * Only runs that share a digit are read again. No choice of words can make this worse than linear.
 */
final class TermSorter {
  /** A key's kind and four letters leave runs that are short. Further passes would cost more. */
  private static final int DIGIT_BYTES = 5;

  private static final int MORE = DIGIT_BYTES + 1;
  private static final int COUNT_BITS = 3;
  private static final int MAX_INSERTION_SORT = 64;
  private static final int PASS_BITS = 11;
  private static final int RADIX = 1 << PASS_BITS;

  private final TermTable table;
  private final int[] numbers;
  private final long[] digits;
  private final int[] spareNumbers;
  private final long[] spareDigits;

  private TermSorter(TermTable table) {
    this.table = table;
    numbers = table.numbers();
    digits = new long[numbers.length];
    spareNumbers = new int[numbers.length];
    spareDigits = new long[numbers.length];
  }

  static int[] sortedNumbers(TermTable table) {
    TermSorter sorter = new TermSorter(table);
    sorter.sort(0, sorter.numbers.length, 0);
    return sorter.numbers;
  }

  /** Sorts a range whose keys agree in their first {@code depth} bytes. */
  private void sort(int from, int to, int depth) {
    long differing = readDigits(from, to, depth);
    if (to - from <= MAX_INSERTION_SORT) {
      insertionSort(from, to);
    } else {
      radixSort(from, to, differing);
    }
    for (int start = from, end; start < to; start = end) {
      end = endOfRun(start, to);
      if (end - start > 1) {
        sort(start, end, depth + DIGIT_BYTES);
      }
    }
  }

  /** Returns the bits in which they differ. */
  private long readDigits(int from, int to, int depth) {
    long differing = 0;
    for (int i = from; i < to; i++) {
      digits[i] = digit(numbers[i], depth);
      differing |= digits[i] ^ digits[from];
    }
    return differing;
  }

  /** Digits compare as the keys do: a key that ends is filled with zeros. */
  private long digit(int number, int depth) {
    int left = table.keyLength(number) - depth;
    long mask = ~(-1L >>> (Byte.SIZE * Math.min(left, DIGIT_BYTES)));
    long bytes = Long.reverseBytes(table.keyWord(number, depth)) & mask;
    return (bytes >>> (Long.SIZE - Byte.SIZE * DIGIT_BYTES - COUNT_BITS)) | Math.min(left, MORE);
  }

  private int endOfRun(int start, int limit) {
    int end = start + 1;
    while (end < limit && digits[end] == digits[start]) {
      end++;
    }
    return end;
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long digit = digits[i];
      int number = numbers[i];
      int hole = i;
      for (; hole > from && digits[hole - 1] > digit; hole--) {
        digits[hole] = digits[hole - 1];
        numbers[hole] = numbers[hole - 1];
      }
      digits[hole] = digit;
      numbers[hole] = number;
    }
  }

  private void radixSort(int from, int to, long differing) {
    boolean inSpare = false;
    for (int shift = 0; differing >>> shift != 0; shift += PASS_BITS) {
      if (((differing >>> shift) & (RADIX - 1)) != 0) {
        distribute(from, to, shift, inSpare);
        inSpare = !inSpare;
      }
    }
    if (inSpare) {
      System.arraycopy(spareDigits, from, digits, from, to - from);
      System.arraycopy(spareNumbers, from, numbers, from, to - from);
    }
  }

  private void distribute(int from, int to, int shift, boolean fromSpare) {
    long[] sourceDigits = fromSpare ? spareDigits : digits;
    int[] sourceNumbers = fromSpare ? spareNumbers : numbers;
    long[] targetDigits = fromSpare ? digits : spareDigits;
    int[] targetNumbers = fromSpare ? numbers : spareNumbers;
    int[] next = starts(sourceDigits, from, to, shift);
    for (int i = from; i < to; i++) {
      int target = next[(int) (sourceDigits[i] >>> shift) & (RADIX - 1)]++;
      targetDigits[target] = sourceDigits[i];
      targetNumbers[target] = sourceNumbers[i];
    }
  }

  private static int[] starts(long[] digits, int from, int to, int shift) {
    int[] starts = new int[RADIX];
    for (int i = from; i < to; i++) {
      starts[(int) (digits[i] >>> shift) & (RADIX - 1)]++;
    }
    for (int value = 0, start = from; value < RADIX; value++) {
      int count = starts[value];
      starts[value] = start;
      start += count;
    }
    return starts;
  }
}
