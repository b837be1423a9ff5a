package tessera.server.http;

import java.util.concurrent.Semaphore;

/**
 * The memory that all of a server's requests share, as {@link HttpLimits} describes it. Each kind
 * has its own, so that a flood of one refuses no other.
 */
record Budgets(
    Semaphore bodyBytes, Semaphore slowBodyBytes, Semaphore argumentBytes, Semaphore answerBytes) {
  Budgets(HttpLimits limits) {
    this(
        new Semaphore(limits.bodyBytes()),
        new Semaphore(limits.slowBodyBytes()),
        new Semaphore(limits.argumentBytes()),
        new Semaphore(limits.answerBytes()));
  }
}
