package tessera.index.vector;

import java.lang.foreign.MemorySegment;
import tessera.index.io.CheckedBytes;

/**
 * Compares a query with a group of {@linkplain SignCodes sign codes} at a time. One thread.
 *
 * <p>The codes are copied side by side, and the query's bits are repeated for each. So the bit
 * counts are one long loop, which the compiler gives to whatever lanes the processor has.
 */
public final class Estimates {
  /** With the query's planes, so many stay in the processor's first cache. */
  private static final int GROUP_WORDS = 512;

  /** A query's dimensions are cut to so many bits. */
  private static final int PLANES = 4;

  private final int codeWords;
  private final long[] codes;

  /** The query's bits, from the lowest to the sign. They are 0 beside a code's factors. */
  private final long[][] planes;

  private final int[] products;
  private final long[] results;
  private final int sum;

  /** Takes a query's dimensions, each from -8 to 7. */
  Estimates(int[] steps) {
    codeWords = steps.length / Long.SIZE + 1;
    results = new long[GROUP_WORDS / codeWords];
    codes = new long[results.length * codeWords];
    products = new int[codes.length];
    planes = new long[PLANES][codes.length];
    int total = 0;
    for (int step : steps) {
      total += step;
    }
    sum = total;
    for (int plane = 0; plane < PLANES; plane++) {
      long[] bits = planes[plane];
      for (int i = 0; i < steps.length; i++) {
        bits[i / Long.SIZE] |= (long) ((steps[i] >> plane) & 1) << i;
      }
      for (int filled = codeWords; filled < bits.length; filled *= 2) {
        System.arraycopy(bits, 0, bits, filled, Math.min(filled, bits.length - filled));
      }
    }
  }

  /** How many codes a group has. */
  public int capacity() {
    return results.length;
  }

  /** Puts so many codes that lie together into the group, from a place on. */
  public void load(int place, MemorySegment memory, long offset, int count) {
    MemorySegment.copy(
        memory, CheckedBytes.U64, offset, codes, place * codeWords, count * codeWords);
  }

  /** Compares the query with the group's first codes. */
  public void compare(int count) {
    countBits(count * codeWords);
    for (int place = 0, at = 0; place < count; place++, at++) {
      int product = 0;
      for (int end = at + codeWords - 1; at < end; at++) {
        product += products[at];
      }
      results[place] = (codes[at] >> Integer.SIZE) * (2 * product - sum);
    }
  }

  /**
   * Grows with the cosine of a code that has been compared.
   *
   * @param closeness the query's, {@linkplain CellOrder#closenessOf to the code's cell}
   */
  public long get(int place, int closeness) {
    return (long) closeness * (int) codes[(place + 1) * codeWords - 1] + results[place];
  }

  private void countBits(int words) {
    long[] ones = planes[0];
    long[] twos = planes[1];
    long[] fours = planes[2];
    long[] signs = planes[3];
    for (int i = 0; i < words; i++) {
      products[i] =
          Long.bitCount(codes[i] & ones[i])
              + 2 * Long.bitCount(codes[i] & twos[i])
              + 4 * Long.bitCount(codes[i] & fours[i])
              - 8 * Long.bitCount(codes[i] & signs[i]);
    }
  }
}
