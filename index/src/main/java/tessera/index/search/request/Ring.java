package tessera.index.search.request;

import java.util.stream.LongStream;
import tessera.index.schema.Field;
import tessera.index.schema.Points;

/**
 * The {@link Points} whose distance from a centre lies between two bounds, both included. A
 * distance is along a sphere, in whole metres, and is the same on every machine. Immutable. See
 * journal/places.md.
 */
public final class Ring {
  /** No two places are further apart. */
  public static final long MAX_METRES = 20_015_115;

  private static final double EARTH_RADIUS_METRES = 6_371_008.8;
  private static final double RADIANS_PER_UNIT = Math.PI / Points.HALF_TURN;
  private static final long FULL_TURN = 2 * Points.HALF_TURN;

  /** A ring that spans more strips is covered by its band of latitudes. */
  private static final int MAX_STRIPS = 64;

  /** More than any relative error of the quick bounds. */
  private static final double SLACK = 1e-9;

  public final long centre;
  public final long minMetres;
  public final long maxMetres;

  // Of the centre's latitude.
  private final double sin;
  private final double cos;

  // Haversines: no member's is outside the first two, and all between the others are members'.
  private final double least;
  private final double most;
  private final double surelyFrom;
  private final double surelyTo;

  public Ring(long centre, long minMetres, long maxMetres) {
    this.centre = centre;
    this.minMetres = Math.clamp(minMetres, 0, MAX_METRES + 1);
    this.maxMetres = Math.clamp(maxMetres, -1, MAX_METRES);
    sin = StrictMath.sin(latitudeOf(centre));
    cos = StrictMath.cos(latitudeOf(centre));
    least = haversine(this.minMetres - 1) * (1 - SLACK);
    most = haversine(this.maxMetres + 1) * (1 + SLACK);
    surelyFrom = this.minMetres == 0 ? -1 : haversine(this.minMetres) * (1 + SLACK);
    surelyTo = haversine(this.maxMetres) * (1 - SLACK);
  }

  /** Polynomials bound the haversine from both sides, so few points need any trigonometry. */
  public boolean contains(long point) {
    double north = Math.abs(Points.north(point) - Points.north(centre)) * (RADIANS_PER_UNIT / 2);
    long apart = Math.abs(Points.east(point) - Points.east(centre));
    double east = Math.min(apart, FULL_TURN - apart) * (RADIANS_PER_UNIT / 2);
    double low =
        leastSineSquared(north) + cos * Math.max(0, cos - 2 * north) * leastSineSquared(east);
    double high = north * north + cos * (cos + 2 * north) * east * east;
    if (low > most || high < least) {
      return false;
    }
    if (low > surelyFrom && high < surelyTo) {
      return true;
    }
    long metres = metresTo(point);
    return minMetres <= metres && metres <= maxMetres;
  }

  /** From the centre. This form loses no digits for neighbours or for opposite places. */
  public long metresTo(long point) {
    double ownSin = StrictMath.sin(latitudeOf(point));
    double ownCos = StrictMath.cos(latitudeOf(point));
    double apart = (double) (Points.east(point) - Points.east(centre)) * RADIANS_PER_UNIT;
    double along = ownCos * StrictMath.cos(apart);
    double east = ownCos * StrictMath.sin(apart);
    double north = cos * ownSin - sin * along;
    return Math.round(
        EARTH_RADIUS_METRES
            * StrictMath.atan2(Math.sqrt(east * east + north * north), sin * ownSin + cos * along));
  }

  /** Ranges of a field's values, among which are all its members. */
  Condition.Ranges cover(Field field) {
    double radius = (maxMetres + 2) / EARTH_RADIUS_METRES;
    long reach = (long) (radius / RADIANS_PER_UNIT);
    long south = Math.max(0, Points.north(centre) - reach);
    long north = Math.min(Points.HALF_TURN, Points.north(centre) + reach);
    double sineOfWidth = StrictMath.sin(radius) / cos;
    LongStream.Builder mins = LongStream.builder();
    LongStream.Builder maxes = LongStream.builder();
    if (south == 0
        || north == Points.HALF_TURN
        || sineOfWidth > 0.99
        || (north - south) >> Points.LOW_BITS >= MAX_STRIPS) {
      mins.add(Points.of(south & ~Points.LOW_MASK, 0));
      maxes.add(Points.of(north | Points.LOW_MASK, FULL_TURN));
    } else {
      long[] stretches = stretchesWithin((long) (StrictMath.asin(sineOfWidth) / RADIANS_PER_UNIT));
      for (long strip = south & ~Points.LOW_MASK; strip <= north; strip += Points.LOW_MASK + 1) {
        for (int i = 0; i < stretches.length; i += 2) {
          mins.add(Points.of(strip, stretches[i]));
          maxes.add(Points.of(strip | Points.LOW_MASK, stretches[i + 1]));
        }
      }
    }
    return new Condition.Ranges(field, mins.build().toArray(), maxes.build().toArray());
  }

  /** The two ends of each. The date line may cut one in two. */
  private long[] stretchesWithin(long width) {
    long west = Math.floorMod(Points.east(centre) - width, FULL_TURN);
    long east = Math.floorMod(Points.east(centre) + width, FULL_TURN);
    return west < east ? new long[] {west, east} : new long[] {0, east, west, FULL_TURN};
  }

  private static double latitudeOf(long point) {
    return (double) (2 * Points.north(point) - Points.HALF_TURN) * (RADIANS_PER_UNIT / 2);
  }

  private static double haversine(long metres) {
    double sine = Math.sin(Math.clamp(metres / EARTH_RADIUS_METRES, 0, Math.PI) / 2);
    return sine * sine;
  }

  /** For an angle up to a right one. */
  private static double leastSineSquared(double angle) {
    double sine = angle * (1 - angle * angle * (1.0 / 6));
    return sine * sine;
  }
}
