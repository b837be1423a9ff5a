package tessera.store.write;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * A held batch's right to its place in the {@link WriteQueue}. It lapses when another batch is
 * logged meanwhile, since the client may have sent that one after giving this one up. It is back
 * once the client has been seen waiting again.
 */
final class QueuePlace {
  /** Short, since the node that is asked may be the very builder whose end held the batch up. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** A client that was seen more lately than this is taken to be waiting, and is not asked. */
  private static final Duration ASK_AHEAD_AFTER = Duration.ofMillis(250);

  private enum Client {
    NOT_ASKED,
    ASKED,
    WAITING,
    GONE
  }

  private final WriteRequest request;
  private long heldAtSeq;
  private Client client = Client.WAITING;
  private long askedNanos;
  private OptionalLong lapsedNanos = OptionalLong.empty();
  private boolean hasAskedAhead;

  QueuePlace(WriteRequest request) {
    this.request = request;
  }

  /** Whether the batch may be in the round that follows this seq. An answer counts only once. */
  boolean claimAfter(long seq) {
    if (client == Client.WAITING) {
      client = Client.NOT_ASKED;
      heldAtSeq = seq;
    }
    return heldAtSeq == seq;
  }

  void askClient(long nowNanos) {
    if (client != Client.NOT_ASKED) {
      return;
    }
    client = Client.ASKED;
    askedNanos = nowNanos;
    if (request.done() instanceof Requester requester) {
      requester.confirm(() -> client = Client.WAITING, () -> client = Client.GONE);
    } else {
      client = Client.WAITING;
    }
  }

  /**
   * For a batch that has lost its place and cannot go on yet. It asks once, so that the wait for a
   * silent sender is over before the takeover is.
   */
  void askAhead(long nowNanos) {
    if (lapsedNanos.isEmpty()) {
      lapsedNanos = OptionalLong.of(nowNanos);
    } else if (!hasAskedAhead && nowNanos - lapsedNanos.getAsLong() > ASK_AHEAD_AFTER.toNanos()) {
      hasAskedAhead = true;
      askClient(nowNanos);
    }
  }

  boolean isAbandoned(long nowNanos) {
    return client == Client.GONE
        || (client == Client.ASKED && nowNanos - askedNanos > PATIENCE.toNanos());
  }
}
