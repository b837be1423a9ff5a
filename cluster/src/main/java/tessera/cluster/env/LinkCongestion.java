package tessera.cluster.env;

import java.time.Duration;

/**
 * Whether a node's own link is full. Shoppers' requests then queue in it, where the node cannot see
 * them, for seconds before the lag shows anything.
 *
 * <p>Late probe replies raise the suspicion, but may be the parent's fault. It is the node's own
 * link only if every other node's answer is late too.
 */
public final class LinkCongestion {
  private static final long TOO_MUCH_QUEUEING_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration MEMORY = Duration.ofMinutes(1);

  /** A node that has no parent any more, or has become the primary, hears no probe replies. */
  private static final Duration STALE = Duration.ofSeconds(3);

  private final LocalNode self;
  private final MinRoundTrip replies;
  private long replyAt;
  private long replyNanos;
  private long replyQueuedNanos;
  private long answerQueuedNanos;

  public LinkCongestion(LocalNode self) {
    this.self = self;
    replies = new MinRoundTrip(self, MEMORY);
  }

  public void replyTook(long nanos) {
    replyAt = self.now();
    replyNanos = nanos;
    replyQueuedNanos = replies.queuedOf(nanos);
    answerQueuedNanos = Math.min(answerQueuedNanos, replyQueuedNanos);
  }

  public void quickestAnswerTook(long nanos) {
    answerQueuedNanos = Math.clamp(nanos - (replyNanos - replyQueuedNanos), 0, replyQueuedNanos);
  }

  public boolean isSuspected() {
    return replyQueuedNanos >= TOO_MUCH_QUEUEING_NANOS && !self.passed(STALE, replyAt);
  }

  /** Scaled so that 1 is too much for a node that shoppers are sent to. */
  public double level() {
    return isSuspected() ? (double) answerQueuedNanos / TOO_MUCH_QUEUEING_NANOS : 0;
  }
}
