package tessera.bench.workload;

import java.util.List;
import java.util.SplittableRandom;

/** Random draws that are pure functions of a seed and a few numbers. */
record Chance(long seed) {
  /** The same draws for the same arguments. Each use of a seed has a stream of its own. */
  SplittableRandom of(int stream, long n, long revision) {
    return new SplittableRandom(mix(mix(mix(seed * 31 + stream) + n) + revision));
  }

  /** A rank in [0, size), drawn from a power law. */
  static long zipf(SplittableRandom random, long size, double skew) {
    return new PowerLaw(size, skew).draw(random);
  }

  /** A permutation of [0, size) that puts neighbours far apart. */
  static long scatter(long rank, long size) {
    return rank * 2_654_435_761L % size;
  }

  static boolean happens(SplittableRandom random, double probability) {
    return random.nextDouble() < probability;
  }

  static <T> T oneOf(SplittableRandom random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
