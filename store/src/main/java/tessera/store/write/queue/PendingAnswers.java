package tessera.store.write.queue;

import static tessera.index.Refusal.Code.KEY_REUSED;
import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.id.LogPosition;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.ListPolicy;
import tessera.store.keys.Receipt;
import tessera.store.manifest.LogTail;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteRequest;

/**
 * Gives each request its one outcome, and holds back those that rest on uncommitted records.
 *
 * <p>A key has one final answer. So a keyed batch's final refusal goes through a flush, which puts
 * it under the key unless another try has got there first, and is sent once that is committed.
 */
public final class PendingAnswers {
  private static final int MAX_WAITING = 500_000;
  private static final WriteOutcome.Refused REUSED =
      new WriteOutcome.Refused(KEY_REUSED, "this Idempotency-Key was used with another body");

  private final StoreContext context;
  private final LogTail tail;
  private final long clusterId;
  private final Queue<Waiter> waiting =
      new PriorityQueue<>(Comparator.comparingLong(waiter -> waiter.receipt.seq()));
  private final Queue<Judged> judged = new ArrayDeque<>();

  /** Queues a batch that is only a refusal for a flush. Null once the epoch has ended. */
  private @Nullable Consumer<WriteRequest> remember;

  /** It does not hold the batch, whose documents are large. */
  private record Waiter(Receipt receipt, boolean sameBody, Consumer<WriteOutcome> done) {}

  /**
   * A refusal, or the answer to a dry run, that waits for the record at a position to be committed.
   */
  private record Judged(
      Supplier<WriteOutcome> outcome, LogPosition position, Consumer<WriteOutcome> done) {}

  public PendingAnswers(StoreContext context, LogTail tail, long clusterId) {
    this.context = context;
    this.tail = tail;
    this.clusterId = clusterId;
  }

  public void rememberRefusalsBy(Consumer<WriteRequest> flusher) {
    remember = flusher;
  }

  /** Answers once the receipt's batch is committed: this request, or an earlier with its key. */
  public void await(WriteRequest request, Receipt receipt) {
    if (request.batch().isDryRun()) {
      // It rests on what the listings hold, just as a refusal for that does.
      sendOnceConfirmed(request, () -> preview(receipt));
      return;
    }
    Waiter waiter = new Waiter(receipt, receipt.isFor(request.batch().digest), request.done());
    Refusal refusal = receipt.refusal();
    if (refusal == null && receipt.seq() <= tail.committed().seq()) {
      answer(waiter);
    } else if (waiting.size() + judged.size() >= MAX_WAITING) {
      send(waiter.done, OUTCOME_UNKNOWN, "too many writes are waiting for a standby");
    } else if (refusal == null) {
      waiting.add(waiter);
    } else {
      awaitRefusal(waiter, refusal);
    }
  }

  /** It has no seq, so it waits for all that is staged. */
  private void awaitRefusal(Waiter waiter, Refusal refusal) {
    if (remember == null) {
      send(waiter.done, Refusal.Code.UNAVAILABLE, "the primary has changed");
      return;
    }
    var outcome =
        waiter.sameBody ? new WriteOutcome.Refused(refusal.code(), refusal.detail(), true) : REUSED;
    judged.add(new Judged(() -> outcome, tail.staged().position(), waiter.done));
    release();
  }

  /** Refuses a request that was not logged, unless an earlier try with its key was. */
  public void refuse(WriteRequest request, Refusal.Code code, String detail) {
    refuse(request, _ -> true, () -> send(request.done(), code, detail));
  }

  /**
   * Refuses a batch that was put to the listings. If that is for what they hold, it waits until a
   * later record is committed: the values may be uncommitted, or this node may have been deposed.
   */
  public void refuseJudged(WriteRequest request, Refusal refusal) {
    // One that is only a refusal comes here if its flush failed.
    if (request.batch().refusal == null && tryToRemember(request, refusal)) {
      return;
    }
    if (refusal.code() == Refusal.Code.TOO_LARGE || refusal.code().retryable()) {
      refuse(request, refusal.code(), refusal.detail());
      return;
    }
    refuse(
        request,
        _ -> true,
        () ->
            sendOnceConfirmed(
                request, () -> new WriteOutcome.Refused(refusal.code(), refusal.detail())));
  }

  private void sendOnceConfirmed(WriteRequest request, Supplier<WriteOutcome> outcome) {
    LogPosition next = tail.staged().position().next();
    judged.add(new Judged(outcome, next, request.done()));
    context.jobs().later(() -> reach(next));
  }

  /** Its token names a committed state, which has all that the batch was judged on. */
  private WriteOutcome preview(Receipt receipt) {
    return WriteOutcome.Saved.of(
        tail.committed().token(clusterId, tail.committed().seq()), receipt);
  }

  /** If no record has come to this position, logs one that changes nothing. */
  private void reach(LogPosition position) {
    if (!judged.isEmpty() && position.isAfter(tail.staged().position()) && tail.isSound()) {
      try {
        tail.append(tail.staged().reclaimed(), List.of());
      } catch (DiskFullException evenWithBallast) {
        dropJudged("the primary's disk is full");
      }
    }
  }

  private void dropJudged(String why) {
    judged.forEach(each -> send(each.done, Refusal.Code.UNAVAILABLE, why));
    judged.clear();
  }

  /** Refuses a batch for what it holds, unless that very batch was logged under an older schema. */
  public void refuseInvalid(WriteRequest request, Refusal refusal) {
    refuse(
        request,
        first -> first.digest() == request.batch().digest,
        () -> {
          if (!tryToRemember(request, refusal)) {
            send(request.done(), refusal.code(), refusal.detail());
          }
        });
  }

  private boolean tryToRemember(WriteRequest request, Refusal refusal) {
    if (remember == null || request.batch().key == null || refusal.code().retryable()) {
      return false;
    }
    remember.accept(new WriteRequest(request.batch().refusedFor(refusal), request.done()));
    return true;
  }

  private void refuse(WriteRequest request, Predicate<Receipt> counts, Runnable otherwise) {
    IdempotencyKey key = request.batch().key;
    try {
      Optional<Receipt> first =
          key == null
              ? Optional.empty()
              : tail.staged().receipt(key, ListPolicy.forRepeatOf(request.batch().digest));
      first.filter(counts).ifPresentOrElse(receipt -> await(request, receipt), otherwise);
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
      send(request.done(), OUTCOME_UNKNOWN, "the primary could not look up the idempotency key");
    }
  }

  /** Answers all whose batch is now committed. */
  public void release() {
    while (!waiting.isEmpty() && waiting.element().receipt.seq() <= tail.committed().seq()) {
      answer(waiting.remove());
    }
    while (!judged.isEmpty() && !judged.element().position.isAfter(tail.committed().position())) {
      Judged each = judged.remove();
      WriteOutcome outcome = each.outcome.get();
      context.jobs().later(() -> each.done.accept(outcome));
    }
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  public boolean holdsRefusals() {
    return !judged.isEmpty();
  }

  public void close() {
    remember = null;
    dropJudged("the primary has changed");
    while (!waiting.isEmpty()) {
      send(
          waiting.remove().done, OUTCOME_UNKNOWN, "the primary changed before the write committed");
    }
  }

  private void answer(Waiter waiter) {
    if (!waiter.sameBody) {
      context.jobs().later(() -> waiter.done.accept(REUSED));
      return;
    }
    WriteOutcome outcome =
        CommitWaiters.outcomeOfApplied(waiter.receipt, tail.committed(), clusterId);
    context.jobs().later(() -> waiter.done.accept(outcome));
  }

  private void send(Consumer<WriteOutcome> done, Refusal.Code code, String detail) {
    context.jobs().later(() -> done.accept(new WriteOutcome.Refused(code, detail)));
  }
}
