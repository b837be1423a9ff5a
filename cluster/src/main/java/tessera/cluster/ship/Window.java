package tessera.cluster.ship;

import java.time.Duration;
import tessera.cluster.env.Self;

/**
 * How many chunks of a file may be on their way while the log shares their link. It grows until
 * chunks begin to queue, since a record would wait in the same queue: to many on a long, fast link,
 * and not at all on a slow one.
 */
final class Window {
  static final int MOST_CHUNKS = 8;

  private static final Duration MOST_QUEUEING = Duration.ofMillis(4);

  /** The quickest time is forgotten after one or two of these, in case the link has changed. */
  private static final Duration MEMORY = Duration.ofSeconds(10);

  private final Self self;
  private long quickestNanos = Long.MAX_VALUE;
  private long quickestBeforeNanos = Long.MAX_VALUE;
  private long rememberedAt;
  private double chunks = 1;

  Window(Self self) {
    this.self = self;
  }

  int chunks() {
    return (int) chunks;
  }

  /** A whole chunk has come, this long after it was asked for. */
  void arrivedAfter(long nanos) {
    if (self.passed(MEMORY, rememberedAt)) {
      rememberedAt = self.now();
      quickestBeforeNanos = quickestNanos;
      quickestNanos = nanos;
    }
    quickestNanos = Math.min(quickestNanos, nanos);
    long queuedNanos = nanos - Math.min(quickestNanos, quickestBeforeNanos);
    double step = queuedNanos > MOST_QUEUEING.toNanos() ? -0.5 : 0.5 / chunks;
    chunks = Math.clamp(chunks + step, 1, MOST_CHUNKS);
  }
}
