package tessera.store.write;

import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.index.io.CorruptDataException;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.KeyRunWriter;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.part.Part;
import tessera.store.part.PartId;

/**
 * Gives keys their final answers: the one that is logged, or else a refusal, which it logs.
 *
 * <p>It need not know where a batch with the key is. Whatever logs a batch first looks its key up
 * in the staged manifest, and a refusal is logged only between flushes, so one finds the other.
 */
final class KeySettlements {
  /** Their keys are looked up on the loop. */
  private static final int MAX_QUEUED = 1024;

  /** Refusals may take one part in so many of the room that a full disk keeps for deletes. */
  private static final int MARGIN_SHARE = 8;

  private record Queued(IdempotencyKey key, Consumer<WriteOutcome> done) {}

  private final StoreContext context;
  private final LogTail tail;
  private final CommitWaiters waiters;
  private final List<Queued> queued = new ArrayList<>();
  private long bytesOnFullDisk;

  KeySettlements(StoreContext context, LogTail tail, long clusterId) {
    this.context = context;
    this.tail = tail;
    this.waiters = new CommitWaiters(context, tail, clusterId);
  }

  void add(IdempotencyKey key, Consumer<WriteOutcome> done) {
    if (queued.size() < MAX_QUEUED) {
      queued.add(new Queued(key, done));
    } else {
      leaveOpen(done, "too many keys are being settled");
    }
  }

  /** Call it between flushes. Those that come while one round commits share the next record. */
  void logQueued(long servedMillis) {
    if (queued.isEmpty() || waiters.size() > 0) {
      return;
    }
    try {
      if (tail.isSound()) {
        log(servedMillis);
      }
    } catch (DiskFullException full) {
      leaveAllOpen("the primary's disk is full");
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
    leaveAllOpen("the primary found damaged data");
  }

  /** Answers all whose record is now committed. */
  void release() {
    waiters.release();
  }

  boolean isEmpty() {
    return queued.isEmpty() && waiters.size() == 0;
  }

  void close() {
    leaveAllOpen("the primary has changed");
    waiters.close();
  }

  void leaveOpen(Consumer<WriteOutcome> done, String why) {
    context.jobs().later(() -> done.accept(new WriteOutcome.Refused(OUTCOME_UNKNOWN, why)));
  }

  private void leaveAllOpen(String why) {
    queued.forEach(each -> leaveOpen(each.done, why));
    queued.clear();
  }

  private void log(long servedMillis) {
    Map<IdempotencyKey, Receipt> known =
        tail.staged().receipts(queued.stream().map(Queued::key).toList());
    SortedMap<IdempotencyKey, Receipt> refusals = new TreeMap<>();
    queued.forEach(each -> refusals.put(each.key, Receipt.SETTLED));
    refusals.keySet().removeAll(known.keySet());
    if (!refusals.isEmpty()) {
      append(KeyRunWriter.build(refusals, servedMillis), servedMillis);
    }
    for (Queued each : queued) {
      waiters.add(
          known.getOrDefault(each.key, Receipt.SETTLED), /* isRemembered= */ true, each.done);
    }
    queued.clear();
    release();
  }

  /** A client may have to settle a key before it can send the deletes that free a full disk. */
  private void append(byte[] run, long servedMillis) {
    bytesOnFullDisk = context.space().isDownToHeadroom() ? bytesOnFullDisk + run.length : 0;
    if (bytesOnFullDisk > context.space().marginBytes() / MARGIN_SHARE) {
      throw new DiskFullException("the log");
    }
    long seq = tail.staged().seq();
    Optional<Part> keys = Optional.of(Part.inline(tail.newPartId(PartId.Kind.KEYS), run));
    tail.appendIntoMargin(
        new Edit.Commit(seq + 1, seq, servedMillis, List.of(), keys, List.of(), List.of()),
        List.of(run));
  }
}
