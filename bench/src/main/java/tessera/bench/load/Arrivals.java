package tessera.bench.load;

import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** When one request after another is due. For one thread at a time. */
public final class Arrivals {
  private final double perSecond;
  private final DoubleUnaryOperator swell;
  private final @Nullable SplittableRandom random;
  private double seconds;

  private Arrivals(double perSecond, DoubleUnaryOperator swell, @Nullable SplittableRandom random) {
    this.perSecond = perSecond;
    this.swell = swell;
    this.random = random;
  }

  /** An infinite rate is flat out, and at a rate of zero nothing is ever due. */
  public static Arrivals even(double perSecond) {
    return new Arrivals(perSecond, _ -> 1, null);
  }

  /**
   * A Poisson process.
   *
   * @param swell from the seconds since the start to a multiple of the rate
   */
  public static Arrivals atRandom(double perSecond, DoubleUnaryOperator swell, long seed) {
    return new Arrivals(perSecond, swell, new SplittableRandom(seed));
  }

  boolean isFlatOut() {
    return Double.isInfinite(perSecond);
  }

  boolean isEmpty() {
    return perSecond == 0;
  }

  /** The next request's time since the start. */
  long nextNanos() {
    long nanos = (long) (seconds * 1e9);
    double gap = random == null ? 1 : random.nextExponential();
    seconds += gap / (perSecond * swell.applyAsDouble(seconds));
    return nanos;
  }
}
