package tessera.cluster.env;

import java.time.Duration;

/** The quickest of a link's recent round trips. Whatever another takes beyond it is queueing. */
public final class MinRoundTrip {
  private final LocalNode self;
  private final Duration memory;
  private long latelyNanos = Long.MAX_VALUE;
  private long beforeNanos = Long.MAX_VALUE;
  private long rememberedAt;

  /** A time is forgotten after one or two spans of the memory, in case the link has changed. */
  public MinRoundTrip(LocalNode self, Duration memory) {
    this.self = self;
    this.memory = memory;
  }

  /** Takes in a round trip, and returns how much of it was queueing. */
  public long queuedOf(long nanos) {
    if (self.passed(memory, rememberedAt)) {
      rememberedAt = self.now();
      beforeNanos = latelyNanos;
      latelyNanos = nanos;
    }
    latelyNanos = Math.min(latelyNanos, nanos);
    return nanos - Math.min(latelyNanos, beforeNanos);
  }
}
