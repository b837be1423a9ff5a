package tessera.server.http;

import java.util.concurrent.Semaphore;

/** One request's share of a budget that all connections share. Thread-safe. */
final class Allowance {
  private final Semaphore budgetBytes;
  private int heldBytes;

  Allowance(Semaphore budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Changes the share to this many bytes, or returns false and leaves it as it was. */
  synchronized boolean resize(int bytes) {
    if (bytes > heldBytes && !budgetBytes.tryAcquire(bytes - heldBytes)) {
      return false;
    }
    if (bytes < heldBytes) {
      budgetBytes.release(heldBytes - bytes);
    }
    heldBytes = bytes;
    return true;
  }

  /** Safe to repeat. */
  void release() {
    resize(0);
  }
}
