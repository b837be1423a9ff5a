package tessera.server.read;

import static tessera.store.config.VersionFloor.MANY_VERSIONS;

import java.nio.ByteBuffer;

/**
 * Where versions lie in relation to a floor that an operator asks for. A few odd versions, such as
 * a delete for all time or one in another unit, must not make a mistyped floor look right.
 *
 * @param newest of those that are not far above it, or {@link Census#NO_VERSION}
 */
record VersionTally(long newest, long farBelow, long near, long farAbove) {
  static final VersionTally NONE = new VersionTally(Census.NO_VERSION, 0, 0, 0);
  static final int BYTES = 4 * Long.BYTES;

  /** Somewhat less than a digit too many makes. */
  private static final int FAR_FACTOR = 8;

  /** Of so many rows with one version. {@code sought} is the last version below the floor. */
  static VersionTally of(long version, long rows, long sought) {
    if (version / FAR_FACTOR > sought) {
      return new VersionTally(Census.NO_VERSION, 0, 0, rows);
    }
    return version < sought / FAR_FACTOR
        ? new VersionTally(version, rows, 0, 0)
        : new VersionTally(version, 0, rows, 0);
  }

  static VersionTally read(ByteBuffer in) {
    return new VersionTally(in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  void write(ByteBuffer out) {
    out.putLong(newest).putLong(farBelow).putLong(near).putLong(farAbove);
  }

  VersionTally plus(VersionTally other) {
    return new VersionTally(
        Math.max(newest, other.newest),
        farBelow + other.farBelow,
        near + other.near,
        farAbove + other.farAbove);
  }

  /** Whether the feed has got as far as the floor. */
  boolean reaches(long sought) {
    return newest >= sought || (farAbove > 0 && farBelow + near == 0);
  }

  boolean areMostFarBelow() {
    return near < MANY_VERSIONS && farBelow > near;
  }

  /** Whether no further rows could make the floor look wrong. */
  boolean isSettled(long sought) {
    return newest >= sought && near >= MANY_VERSIONS;
  }
}
