package tessera.store.write;

import static tessera.index.Refusal.Code.KEY_REUSED;
import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;

import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.store.file.Host;
import tessera.store.keys.Receipt;
import tessera.store.keys.RequestKey;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Tail;

/** Gives each request its one outcome, and holds back those that rest on uncommitted records. */
final class Answers {
  private static final int MAX_WAITING = 500_000;

  private final Host host;
  private final Tail tail;
  private final long clusterId;
  private final Queue<Waiter> waiting =
      new PriorityQueue<>(Comparator.comparingLong(waiter -> waiter.receipt.seq()));

  /** It does not hold the batch, whose documents are large. */
  private record Waiter(Receipt receipt, boolean sameBody, Consumer<WriteOutcome> done) {}

  Answers(Host host, Tail tail, long clusterId) {
    this.host = host;
    this.tail = tail;
    this.clusterId = clusterId;
  }

  /** Answers once the receipt's batch is committed: this request, or an earlier with its key. */
  void await(Request request, Receipt receipt) {
    Waiter waiter = new Waiter(receipt, receipt.digest() == request.batch().digest, request.done());
    if (receipt.seq() <= tail.committed().seq()) {
      answer(waiter);
    } else if (waiting.size() < MAX_WAITING) {
      waiting.add(waiter);
    } else {
      send(waiter.done, OUTCOME_UNKNOWN, "too many writes are waiting for a standby");
    }
  }

  /** Refuses a request that was not logged, unless an earlier try with its key was. */
  void refuse(Request request, Refusal.Code code, String detail) {
    refuse(request, code, detail, _ -> true);
  }

  /** Refuses a batch for what it holds, unless that very batch was logged under an older schema. */
  void refuseInvalid(Request request, Refusal refusal) {
    refuse(
        request,
        refusal.code(),
        refusal.detail(),
        first -> first.digest() == request.batch().digest);
  }

  private void refuse(
      Request request, Refusal.Code code, String detail, Predicate<Receipt> counts) {
    RequestKey key = request.batch().key;
    try {
      Optional<Receipt> first = key == null ? Optional.empty() : tail.staged().receipt(key);
      first
          .filter(counts)
          .ifPresentOrElse(
              receipt -> await(request, receipt), () -> send(request.done(), code, detail));
    } catch (CorruptDataException damage) {
      host.onDamage().accept(damage);
      send(request.done(), OUTCOME_UNKNOWN, "the primary could not look up the idempotency key");
    }
  }

  /** Answers all whose batch is now committed. */
  void release() {
    while (!waiting.isEmpty() && waiting.element().receipt.seq() <= tail.committed().seq()) {
      answer(waiting.remove());
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void close() {
    while (!waiting.isEmpty()) {
      send(
          waiting.remove().done, OUTCOME_UNKNOWN, "the primary changed before the write committed");
    }
  }

  private void answer(Waiter waiter) {
    if (!waiter.sameBody) {
      send(waiter.done, KEY_REUSED, "this Idempotency-Key was used with another body");
      return;
    }
    Manifest committed = tail.committed();
    WriteOutcome saved =
        new WriteOutcome.Saved(
            committed.token(clusterId, waiter.receipt.seq()),
            waiter.receipt.missing(),
            waiter.receipt.stale());
    host.jobs().later(() -> waiter.done.accept(saved));
  }

  private void send(Consumer<WriteOutcome> done, Refusal.Code code, String detail) {
    host.jobs().later(() -> done.accept(new WriteOutcome.Refused(code, detail)));
  }
}
