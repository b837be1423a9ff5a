package tessera.cluster.env;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import tessera.cluster.api.Ask;

/**
 * Asks between nodes, which do not pass through either node's loop. Any thread may call it, and
 * what it calls back runs on threads of its own and must be brief.
 */
public interface AskNetwork {
  /**
   * Sends without blocking. The result fails with the peer's refusal, with {@code unavailable} if
   * the connection does, or with {@code overloaded}. Cancelling it tells the peer.
   */
  CompletableFuture<byte[]> ask(String peerAddress, Ask ask);

  /** Until this is called, asks are refused. */
  void answerWith(Ask.Answerer answerer);

  /** A timer that a busy loop does not hold up. */
  void schedule(Duration delay, Runnable task);
}
