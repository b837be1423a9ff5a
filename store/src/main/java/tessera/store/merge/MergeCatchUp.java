package tessera.store.merge;

/**
 * Sees to it that a merge's rounds come to an end. Each holds what changed while the last was
 * copied, so they shrink only if they are copied faster than the changes come.
 *
 * <p>One that fails to shrink may be chance. After a second, the link to the standbys is too slow,
 * and writes are held to half of the pace at which rounds cross it. Each further one halves that.
 */
final class MergeCatchUp {
  private static final double SHRUNK = 0.9;

  private int setbacks;
  private long roundBytes;
  private long roundNanos;
  private double allowedBytesPerNano = Double.POSITIVE_INFINITY;

  /** By how much writes had overdrawn when the round began. One large batch may do so by far. */
  private double debtBytes;

  void beginRound(long sizeBytes, long nanos) {
    debtBytes = isPacing() ? Math.max(0, overdraftBytes(sizeBytes, nanos)) : 0;
    if (roundBytes > 0 && sizeBytes > SHRUNK * roundBytes && ++setbacks > 1) {
      double copiedBytesPerNano = (double) roundBytes / Math.max(1, nanos - roundNanos);
      allowedBytesPerNano = Math.min(allowedBytesPerNano, copiedBytesPerNano) / 2;
    }
    roundBytes = sizeBytes;
    roundNanos = nanos;
  }

  boolean isPacing() {
    return setbacks > 1;
  }

  /** While it is pacing: whether writes must wait, given what has changed since the round began. */
  boolean holdsUpWrites(long lateBytes, long nanos) {
    return overdraftBytes(lateBytes, nanos) > 0;
  }

  private double overdraftBytes(long lateBytes, long nanos) {
    return debtBytes + lateBytes - allowedBytesPerNano * (nanos - roundNanos);
  }
}
