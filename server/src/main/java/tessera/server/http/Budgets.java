package tessera.server.http;

import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * The memory that all of a server's requests share, as {@link HttpLimits} describes it. Each kind
 * has its own, so that a flood of one leaves room for the others.
 */
record Budgets(
    Share headBytes, Share bodyBytes, Share slowBodyBytes, Share argumentBytes, Share answerBytes) {
  record Share(Semaphore freeBytes, boolean drawsFromPool) {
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
        new Share(new Semaphore(limits.answerBytes()), false));
  }

  Map<String, Long> heldBytes(HttpLimits limits) {
    return Map.of(
        "head bytes", (long) limits.headBytes() - headBytes.availableBytes(),
        "body bytes", (long) limits.bodyBytes() - bodyBytes.availableBytes(),
        "slow body bytes", (long) limits.slowBodyBytes() - slowBodyBytes.availableBytes(),
        "argument bytes", (long) limits.argumentBytes() - argumentBytes.availableBytes(),
        "answer bytes", (long) limits.answerBytes() - answerBytes.availableBytes());
  }
}
