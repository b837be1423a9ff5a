package tessera.bench.workload;

import java.util.SplittableRandom;

/** Ranks in [0, size), the first the likeliest. Keeping one saves half the cost of each draw. */
final class PowerLaw {
  private final long size;
  private final double skew;
  private final double span;

  PowerLaw(long size, double skew) {
    this.size = size;
    this.skew = skew;
    span = skew == 1.0 ? 0 : Math.pow(size + 1.0, 1 - skew) - 1;
  }

  long draw(SplittableRandom random) {
    return rankAt(random.nextDouble());
  }

  /** By the inverse of the continuous law. */
  long rankAt(double quantile) {
    double x =
        skew == 1.0
            ? Math.pow(size + 1.0, quantile)
            : Math.pow(1 + quantile * span, 1 / (1 - skew));
    return Math.min(size - 1, (long) x - 1);
  }
}
