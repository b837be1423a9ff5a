package tessera.cluster.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.MinRoundTrip;
import tessera.cluster.group.Member;

/**
 * Times this node's own link. One peer's late answers may be that peer's fault, so only the nearest
 * counts.
 *
 * <p>When the link is full, shoppers' requests queue in it, where the node cannot see them, for
 * seconds before the lag shows anything. Late probe replies raise that suspicion.
 */
public final class LinkMeter {
  private static final long TOO_MUCH_QUEUEING_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration MEMORY = Duration.ofMinutes(1);

  /** Longer than the time between standbys' calls to each other. */
  private static final Duration STALE = Duration.ofSeconds(3);

  private record RoundTrip(long nanos, long at) {}

  private final LocalNode self;
  private final MinRoundTrip replies;
  private final Map<Member, RoundTrip> roundTrips = new HashMap<>();
  private long replyAt;
  private long replyNanos;
  private long replyQueuedNanos;
  private long answerQueuedNanos;

  LinkMeter(LocalNode self) {
    this.self = self;
    replies = new MinRoundTrip(self, MEMORY);
  }

  public void answerTook(Member peer, long nanos) {
    roundTrips.put(peer, new RoundTrip(nanos, self.now()));
  }

  public void probeReplyTook(Member parent, long nanos) {
    answerTook(parent, nanos);
    replyAt = self.now();
    replyNanos = nanos;
    replyQueuedNanos = replies.queuedOf(nanos);
    answerQueuedNanos = Math.min(answerQueuedNanos, replyQueuedNanos);
  }

  void quickestAnswerTook(long nanos) {
    answerQueuedNanos = Math.clamp(nanos - (replyNanos - replyQueuedNanos), 0, replyQueuedNanos);
  }

  /** The last round trip to the nearest peer that has lately answered, or 0. */
  long nearestNanos() {
    roundTrips.values().removeIf(trip -> self.passed(STALE, trip.at()));
    return roundTrips.values().stream().mapToLong(RoundTrip::nanos).min().orElse(0);
  }

  boolean mayBeFull() {
    return replyQueuedNanos >= TOO_MUCH_QUEUEING_NANOS && !self.passed(STALE, replyAt);
  }

  /** Scaled so that 1 is too much for a node that shoppers are sent to. */
  double fullness() {
    return mayBeFull() ? (double) answerQueuedNanos / TOO_MUCH_QUEUEING_NANOS : 0;
  }
}
