package tessera.store.write.queue;

import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.index.Refusal;
import tessera.store.context.StoreContext;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.keys.Receipt;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.write.WriteOutcome;

/** Holds answers back until all that was staged when they were decided is committed. */
final class CommitWaiters {
  private record Waiter(
      LogPosition position, Supplier<WriteOutcome> outcome, Consumer<WriteOutcome> done) {}

  private final StoreContext context;
  private final LogTail tail;
  private final long clusterId;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  CommitWaiters(StoreContext context, LogTail tail, long clusterId) {
    this.context = context;
    this.tail = tail;
    this.clusterId = clusterId;
  }

  /**
   * Waits for the last record.
   *
   * @param isRemembered whether the receipt is logged under a key
   */
  void add(Receipt receipt, boolean isRemembered, Consumer<WriteOutcome> done) {
    waiters.add(new Waiter(tail.staged().position(), () -> outcomeOf(receipt, isRemembered), done));
  }

  void add(WriteOutcome outcome, Consumer<WriteOutcome> done) {
    waiters.add(new Waiter(tail.staged().position(), () -> outcome, done));
  }

  void release() {
    LogPosition committed = tail.committed().position();
    while (!waiters.isEmpty() && !waiters.element().position.isAfter(committed)) {
      Waiter waiter = waiters.remove();
      send(waiter, waiter.outcome.get());
    }
  }

  int size() {
    return waiters.size();
  }

  void close() {
    var open = new WriteOutcome.Refused(OUTCOME_UNKNOWN, "the primary changed before it committed");
    waiters.forEach(waiter -> send(waiter, open));
    waiters.clear();
  }

  private WriteOutcome outcomeOf(Receipt receipt, boolean isRemembered) {
    Refusal refusal = receipt.refusal();
    if (refusal != null) {
      return isRemembered
          ? new WriteOutcome.Refused(refusal.code(), refusal.detail(), true)
          : new WriteOutcome.Refused(refusal.code(), refusal.detail());
    }
    return outcomeOfApplied(receipt, tail.committed(), clusterId);
  }

  static WriteOutcome outcomeOfApplied(Receipt receipt, Manifest committed, long clusterId) {
    Token token = committed.token(clusterId, receipt.seq());
    if (token.epoch().equals(Epoch.NONE)) {
      // It is not "remembered", which would say that nothing of it was applied.
      return new WriteOutcome.Refused(
          Refusal.Code.WRITE_LOST,
          "this write was applied at seq %d, and a recovery may since have given up any part of it. Read its listings, and send what they lack under a new key"
              .formatted(receipt.seq()));
    }
    return WriteOutcome.Saved.of(token, receipt);
  }

  private void send(Waiter waiter, WriteOutcome outcome) {
    context.jobs().later(() -> waiter.done.accept(outcome));
  }
}
