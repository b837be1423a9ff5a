package tessera.cluster.env;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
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
  CompletableFuture<byte[]> ask(Addressee to, Ask ask);

  /**
   * Until this is called, asks are refused.
   *
   * @param isForAnother an ask for which it holds gets no answer, and ends its connection
   */
  void answerWith(Ask.Answerer answerer, BiPredicate<Addressee, Ask> isForAnother);

  /** A timer that a busy loop does not hold up. */
  void schedule(Duration delay, Runnable task);
}
