package tessera.index.updates;

import tessera.index.listing.Numeral;

/**
 * The state of one doc's patched value, in a long so that it is read and written whole. All zeros
 * is a value that was never patched.
 *
 * <pre>
 * stamp     32 bits   the number of its entry in the journal, from 1
 * move      28 bits   the value less the one that the segment was written with, signed
 * crossed    1 bit    whether just one of those two is above zero
 * decimals   3 bits   see {@link Numeral}
 * </pre>
 *
 * The low half is called a <i>cell</i>.
 */
public final class Slot {
  private static final int DECIMALS_BITS = 3;
  private static final int MOVE_SHIFT = DECIMALS_BITS + 1;

  private Slot() {}

  /** Throws if the move does not fit. */
  static int cell(long written, Numeral numeral) {
    long move = Math.subtractExact(numeral.value(), written);
    int crossed = (written > 0) == (numeral.value() > 0) ? 0 : 1;
    return Math.toIntExact(Math.multiplyExact(move, 1 << MOVE_SHIFT))
        | (crossed << DECIMALS_BITS)
        | numeral.decimals();
  }

  static long of(int stamp, int cell) {
    return ((long) stamp << Integer.SIZE) | Integer.toUnsignedLong(cell);
  }

  public static int stamp(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  public static int move(long slot) {
    return (int) slot >> MOVE_SHIFT;
  }

  static int crossed(long slot) {
    return ((int) slot >>> DECIMALS_BITS) & 1;
  }

  public static int decimals(long slot) {
    return (int) slot & Numeral.MAX_DECIMALS;
  }
}
