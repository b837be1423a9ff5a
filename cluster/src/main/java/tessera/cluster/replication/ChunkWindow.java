package tessera.cluster.replication;

import java.time.Duration;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.MinRoundTrip;

/**
 * How many chunks of a file may be on their way while the log shares their link. It grows until
 * chunks begin to queue, since a record would wait in the same queue: to many on a long, fast link,
 * and not at all on a slow one.
 */
final class ChunkWindow {
  static final int MOST_CHUNKS = 8;

  private static final Duration MOST_QUEUEING = Duration.ofMillis(4);

  private static final Duration MEMORY = Duration.ofSeconds(10);

  private final MinRoundTrip minRoundTrip;
  private double chunks = 1;

  ChunkWindow(LocalNode self) {
    minRoundTrip = new MinRoundTrip(self, MEMORY);
  }

  int chunks() {
    return (int) chunks;
  }

  /** A whole chunk has come, this long after it was asked for. */
  void arrivedAfter(long nanos) {
    long queuedNanos = minRoundTrip.queuedOf(nanos);
    double step = queuedNanos > MOST_QUEUEING.toNanos() ? -0.5 : 0.5 / chunks;
    chunks = Math.clamp(chunks + step, 1, MOST_CHUNKS);
  }
}
