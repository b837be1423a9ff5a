package tessera.store.env;

import java.time.Duration;

/** A sum whose terms fade with their age, so that a steady rate sums to its amount in one span. */
public final class DecayingSum {
  private final double spanNanos;
  private double sum;
  private long addedNanos;

  public DecayingSum(Duration span) {
    spanNanos = (double) span.toNanos();
  }

  public void add(long amount, long nowNanos) {
    sum = at(nowNanos) + (double) amount;
    addedNanos = nowNanos;
  }

  public double at(long nowNanos) {
    return sum * StrictMath.exp((double) -Math.max(0, nowNanos - addedNanos) / spanNanos);
  }
}
