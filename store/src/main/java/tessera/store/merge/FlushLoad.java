package tessera.store.merge;

import java.time.Duration;
import tessera.store.env.DecayingSum;

/**
 * How heavy the stream of new segments is. Every rewrite costs the primary and each replica's link
 * in proportion to it, while what a rewrite saves searches stays the same.
 */
final class FlushLoad {
  /** A little more than 60,000 ordinary updates a second make. */
  private static final double USUAL_BYTES_PER_SECOND = 16 << 20;

  /** Long enough that a rush of a few seconds counts for little. */
  private static final Duration MEMORY = Duration.ofSeconds(10);

  private final DecayingSum recentBytes = new DecayingSum(MEMORY);
  private final int partitions;
  private long flushedBytes;

  /** It sees one of so many partitions, which share the stream alike. */
  FlushLoad(int partitions) {
    this.partitions = partitions;
  }

  /**
   * The stream as a multiple of the usual one, and never less than 1. A bulk load does not count,
   * since it says nothing of the stream that follows it.
   */
  double of(long flushedBytesNow, boolean bulk, long nowNanos) {
    recentBytes.add(bulk ? 0 : flushedBytesNow - flushedBytes, nowNanos);
    flushedBytes = flushedBytesNow;
    return Math.max(1, partitions * own(nowNanos));
  }

  /** The same for just what this store's replicas take, however little that is. */
  double own(long nowNanos) {
    return recentBytes.at(nowNanos) / (double) MEMORY.toSeconds() / USUAL_BYTES_PER_SECOND;
  }
}
