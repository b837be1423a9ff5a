package tessera.server.http;

import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.IntUnaryOperator;

/**
 * The memory that all of a server's requests share, as {@link HttpLimits} describes it. Each kind
 * has its own, so that a flood of one leaves room for the others.
 */
record Budgets(
    Share headBytes, Share bodyBytes, Share slowBodyBytes, Share argumentBytes, Share answerBytes) {
  /**
   * @param keptBytes how much a request of some size must leave free, for smaller ones
   */
  record Share(Semaphore freeBytes, boolean drawsFromPool, IntUnaryOperator keptBytes) {
    Share(Semaphore freeBytes, boolean drawsFromPool) {
      this(freeBytes, drawsFromPool, _ -> 0);
    }

    int availableBytes() {
      return freeBytes.availablePermits();
    }
  }

  /** Slow bodies count as bodies too. An answer is on the heap only while a search makes it. */
  Budgets(HttpLimits limits) {
    this(
        new Share(new Semaphore(limits.headBytes()), true),
        new Share(new Semaphore(limits.bodyBytes()), true),
        new Share(new Semaphore(limits.slowBodyBytes()), false),
        new Share(new Semaphore(limits.argumentBytes()), true),
        new Share(new Semaphore(limits.allAnswerBytes()), false, limits::keptForSmallerAnswers));
  }

  Map<String, Long> heldBytes(HttpLimits limits) {
    return Map.of(
        "head bytes", (long) limits.headBytes() - headBytes.availableBytes(),
        "body bytes", (long) limits.bodyBytes() - bodyBytes.availableBytes(),
        "slow body bytes", (long) limits.slowBodyBytes() - slowBodyBytes.availableBytes(),
        "argument bytes", (long) limits.argumentBytes() - argumentBytes.availableBytes(),
        "answer bytes", (long) limits.allAnswerBytes() - answerBytes.availableBytes());
  }
}
