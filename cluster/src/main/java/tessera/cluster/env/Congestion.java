package tessera.cluster.env;

import java.time.Duration;

/**
 * Whether a node's own link is full. Shoppers' requests then queue in it, where the node cannot see
 * them, for seconds before the lag shows anything.
 *
 * <p>Late pulses raise the suspicion, but may be the parent's fault. It is the node's own link only
 * if every other node's answer is late too.
 */
public final class Congestion {
  private static final long TOO_MUCH_QUEUEING_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration MEMORY = Duration.ofMinutes(1);

  /** A node that has no parent any more, or has become the primary, hears no pulses. */
  private static final Duration STALE = Duration.ofSeconds(3);

  private final Self self;
  private final Quickest pulses;
  private long pulseAt;
  private long pulseNanos;
  private long pulseQueuedNanos;
  private long answerQueuedNanos;

  public Congestion(Self self) {
    this.self = self;
    pulses = new Quickest(self, MEMORY);
  }

  public void pulseTook(long nanos) {
    pulseAt = self.now();
    pulseNanos = nanos;
    pulseQueuedNanos = pulses.queuedOf(nanos);
    answerQueuedNanos = Math.min(answerQueuedNanos, pulseQueuedNanos);
  }

  public void quickestAnswerTook(long nanos) {
    answerQueuedNanos = Math.clamp(nanos - (pulseNanos - pulseQueuedNanos), 0, pulseQueuedNanos);
  }

  public boolean isSuspected() {
    return pulseQueuedNanos >= TOO_MUCH_QUEUEING_NANOS && !self.passed(STALE, pulseAt);
  }

  /** Scaled so that 1 is too much for a node that shoppers are sent to. */
  public double level() {
    return isSuspected() ? (double) answerQueuedNanos / TOO_MUCH_QUEUEING_NANOS : 0;
  }
}
