package tessera.server.http;

import java.util.concurrent.Semaphore;
import tessera.index.memory.HeapPool;

/** One request's share of a budget that all connections share. Thread-safe. */
final class BudgetReservation {
  private final Budgets.Share budget;
  private final HeapPool.Account heap = HeapPool.OF_THIS_JVM.open();
  private int heldBytes;

  BudgetReservation(Budgets.Share budget) {
    this.budget = budget;
  }

  /** Changes the share to this many bytes, or returns false and leaves it as it was. */
  synchronized boolean resize(int bytes) {
    Semaphore budgetBytes = budget.freeBytes();
    if (bytes > heldBytes && !budgetBytes.tryAcquire(bytes - heldBytes)) {
      return false;
    }
    if ((bytes > heldBytes && budget.availableBytes() < budget.keptBytes().applyAsInt(bytes))
        || (budget.drawsFromPool() && !heap.resize(bytes))) {
      budgetBytes.release(bytes - heldBytes);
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
