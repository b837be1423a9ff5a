package tessera.store.write.version;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A few of some versions, evenly spaced from the least to the greatest. Immutable. */
final class VersionSample {
  static final VersionSample EMPTY = new VersionSample(new long[0]);

  private static final int STEPS = 16;

  private final long[] ascending;

  private VersionSample(long[] ascending) {
    this.ascending = ascending;
  }

  static VersionSample of(LongStream versions) {
    long[] all = versions.sorted().toArray();
    if (all.length == 0) {
      return EMPTY;
    }
    return new VersionSample(
        IntStream.rangeClosed(0, STEPS)
            .mapToLong(step -> all[(all.length - 1) * step / STEPS])
            .toArray());
  }

  /** The greatest long if there is none. */
  long least() {
    return ascending.length == 0 ? Long.MAX_VALUE : ascending[0];
  }

  LongStream versions() {
    return LongStream.of(ascending);
  }
}
