package tessera.index.schema;

import java.util.OptionalLong;

/**
 * How a place on the earth is held as one long, so that it is stored, patched and indexed as a
 * number is. A unit is a ten-millionth of a degree, about a centimetre.
 *
 * <pre>
 * 11 bits  the strip: units north of the south pole, less their low 20 bits
 * 32 bits  units east of the date line
 * 20 bits  those low bits
 * </pre>
 *
 * A strip is 11.7 km wide, and any stretch of one is a range of these longs.
 */
public final class Points {
  public static final double UNITS_PER_DEGREE = 1e7;

  /** Units from pole to pole. */
  public static final long HALF_TURN = 1_800_000_000L;

  public static final int LOW_BITS = 20;
  public static final long LOW_MASK = (1L << LOW_BITS) - 1;

  private static final int STRIP_SHIFT = LOW_BITS + Integer.SIZE;

  private Points() {}

  /** Empty if either is out of range. */
  static OptionalLong ofDegrees(double latitude, double longitude) {
    return Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180
        ? OptionalLong.of(
            of(
                Math.round(latitude * UNITS_PER_DEGREE) + HALF_TURN / 2,
                Math.round(longitude * UNITS_PER_DEGREE) + HALF_TURN))
        : OptionalLong.empty();
  }

  public static long of(long north, long east) {
    return ((north >>> LOW_BITS) << STRIP_SHIFT) | (east << LOW_BITS) | (north & LOW_MASK);
  }

  public static long north(long point) {
    return ((point >>> STRIP_SHIFT) << LOW_BITS) | (point & LOW_MASK);
  }

  public static long east(long point) {
    return (point >>> LOW_BITS) & 0xFFFF_FFFFL;
  }
}
