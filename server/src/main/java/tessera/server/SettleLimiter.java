package tessera.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets few of a node's settles be under way at once. One has no body by which it could be charged,
 * yet its answer may take 4 MiB on the link from the primary and in an event loop's queue.
 * Thread-safe.
 */
final class SettleLimiter {
  private static final int AT_ONCE = 8;
  private static final int PATIENCE_SECONDS = 2;

  /** Each has a connection, which bounds them. */
  private final Queue<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();

  private int underWay;

  /** Starts the work in its turn, or fails with {@code overloaded}. */
  <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
    // On another thread, or work that ends at once would nest as deep as the queue is long.
    return awaitTurn()
        .thenComposeAsync(
            hasTurn -> {
              if (!hasTurn) {
                throw OVERLOADED.because("this node is settling too many keys; ask again");
              }
              return CompletableFuture.completedFuture(work)
                  .thenCompose(Supplier::get)
                  .whenComplete((_, _) -> passTurn());
            },
            Thread::startVirtualThread);
  }

  private synchronized CompletableFuture<Boolean> awaitTurn() {
    if (underWay < AT_ONCE) {
      underWay++;
      return CompletableFuture.completedFuture(true);
    }
    while (!waiting.isEmpty() && waiting.element().isDone()) {
      var _ = waiting.remove();
    }
    var turn = new CompletableFuture<Boolean>();
    waiting.add(turn);
    return turn.completeOnTimeout(false, PATIENCE_SECONDS, SECONDS);
  }

  private synchronized void passTurn() {
    while (!waiting.isEmpty()) {
      if (waiting.remove().complete(true)) {
        return;
      }
    }
    underWay--;
  }
}
