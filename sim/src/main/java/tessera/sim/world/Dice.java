package tessera.sim.world;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded source of choices. */
public final class Dice implements RandomGenerator {
  private static final long MAX_LATENCY_NANOS = 3_000_000_000L;

  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  /** Dice for one part of the world, whose draws then leave the other parts' draws alone. */
  public Dice fork() {
    return new Dice(nextLong());
  }

  public boolean chance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }

  /** Both bounds are included. */
  public int between(int least, int most) {
    return nextInt(least, most + 1);
  }

  /** Every order of magnitude between two positive bounds is equally likely. */
  public long spread(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, nextDouble()));
  }

  /** As {@link #spread}, for a time. */
  public Duration millis(long least, long most) {
    return Duration.ofNanos(spread(least * 1_000_000, most * 1_000_000));
  }

  /**
   * Mostly up to twice the usual time, once in a hundred far more, and never over three seconds.
   */
  long latencyNanos(long usualNanos) {
    return 1 + nextLong(Math.min(MAX_LATENCY_NANOS, usualNanos * (nextInt(100) == 0 ? 100 : 2)));
  }
}
