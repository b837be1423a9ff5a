package tessera.server.http;

import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * The memory that all of a server's requests share, as {@link HttpLimits} describes it. Each kind
 * has its own, so that a flood of one refuses no other.
 */
record Budgets(
    Semaphore headBytes,
    Semaphore bodyBytes,
    Semaphore slowBodyBytes,
    Semaphore argumentBytes,
    Semaphore answerBytes) {
  Budgets(HttpLimits limits) {
    this(
        new Semaphore(limits.headBytes()),
        new Semaphore(limits.bodyBytes()),
        new Semaphore(limits.slowBodyBytes()),
        new Semaphore(limits.argumentBytes()),
        new Semaphore(limits.answerBytes()));
  }

  Map<String, Long> heldBytes(HttpLimits limits) {
    return Map.of(
        "head bytes", (long) limits.headBytes() - headBytes.availablePermits(),
        "body bytes", (long) limits.bodyBytes() - bodyBytes.availablePermits(),
        "slow body bytes", (long) limits.slowBodyBytes() - slowBodyBytes.availablePermits(),
        "argument bytes", (long) limits.argumentBytes() - argumentBytes.availablePermits(),
        "answer bytes", (long) limits.answerBytes() - answerBytes.availablePermits());
  }
}
