package tessera.store.write.round;

import java.time.Duration;
import tessera.store.write.Requester;
import tessera.store.write.WriteRequest;

/**
 * A held batch's right to its place in the {@code WriteQueue}. It lapses when another batch is
 * logged meanwhile, since the client may have sent that one after giving this one up. It is back
 * once the client has been seen waiting again.
 */
final class QueuePlace {
  /** Short, since the node that is asked may be the very builder whose end held the batch up. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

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

  QueuePlace(WriteRequest request) {
    this.request = request;
  }

  /**
   * Whether the batch may be in the round that follows this seq. An answer counts only once. While
   * one is awaited the batch must not start, since the node that says no tells its client that
   * nothing was applied.
   */
  boolean claimAfter(long seq) {
    if (client == Client.WAITING) {
      client = Client.NOT_ASKED;
      heldAtSeq = seq;
    }
    return client == Client.NOT_ASKED && heldAtSeq == seq;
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

  boolean isAbandoned(long nowNanos) {
    return client == Client.GONE
        || (client == Client.ASKED && nowNanos - askedNanos > PATIENCE.toNanos());
  }
}
