package tessera.store.write.queue;

import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.index.io.CorruptDataException;
import tessera.index.memory.HeapPool;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.KeyRunWriter;
import tessera.store.keys.ListPolicy;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.write.WriteOutcome;

/**
 * Gives keys their final answers: the one that is logged, or else a refusal, which it logs.
 *
 * <p>It need not know where a batch with the key is. Whatever logs a batch first looks its key up
 * in the staged manifest, and a refusal is logged only between flushes, so one finds the other.
 */
public final class KeySettlements {
  /** Their keys are looked up on the loop. */
  private static final int MAX_QUEUED = 1024;

  /** Once it has read so much of receipts, the loop turns to its other work. */
  private static final long STORED_BYTES_AT_ONCE = 4 << 20;

  private static final WriteOutcome NO_ROOM =
      new WriteOutcome.Refused(
          OVERLOADED, "the primary has too little memory free for this key's answer; ask again");

  /** A request, which is charged for its key's receipt until it has its answer. */
  private static final class Queued implements ListPolicy {
    final IdempotencyKey key;
    final Consumer<WriteOutcome> done;
    private final HeapPool.Account heap;
    int readBytes;
    boolean lacksRoom;
    OptionalLong keptMillis = OptionalLong.empty();

    Queued(IdempotencyKey key, Consumer<WriteOutcome> done, HeapPool.Account heap) {
      this.key = key;
      this.done = done.andThen(_ -> heap.close());
      this.heap = heap;
    }

    void finish(WriteOutcome outcome) {
      done.accept(
          outcome instanceof WriteOutcome.Refused no ? no.withKeysKept(keptMillis) : outcome);
    }

    @Override
    public boolean wants(IdempotencyKey own, long digest, int storedBytes) {
      lacksRoom = !heap.resize(Receipt.heapBytes(storedBytes));
      readBytes = lacksRoom ? 0 : storedBytes;
      return !lacksRoom;
    }
  }

  private final StoreContext context;
  private final LogTail tail;
  private final CommitWaiters waiters;
  private final Function<IdempotencyKey, OptionalLong> keptMillis;
  private final Runnable advance;
  private final List<Queued> queued = new ArrayList<>();
  private final MarginShare margin;

  /**
   * @param keptMillis for how long no batch under a refused key can have been given up, if briefly
   * @param advance calls {@link #logQueued} if no flush is running
   */
  public KeySettlements(
      StoreContext context,
      LogTail tail,
      long clusterId,
      Function<IdempotencyKey, OptionalLong> keptMillis,
      Runnable advance) {
    this.keptMillis = keptMillis;
    this.advance = advance;
    this.context = context;
    this.tail = tail;
    this.margin = new MarginShare(context.space());
    this.waiters = new CommitWaiters(context, tail, clusterId);
  }

  public void add(IdempotencyKey key, Consumer<WriteOutcome> done) {
    if (queued.size() < MAX_QUEUED) {
      queued.add(new Queued(key, done, context.jobs().heap().open()));
    } else {
      leaveOpen(done, "too many keys are being settled");
    }
  }

  /** Call it between flushes. Those that come while one round commits share the next record. */
  public void logQueued(long servedMillis) {
    if (queued.isEmpty() || waiters.size() > 0) {
      return;
    }
    try {
      if (tail.isSound()) {
        log(servedMillis);
        return;
      }
    } catch (DiskFullException full) {
      leaveAllOpen("the primary's disk is full");
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
    leaveAllOpen("the primary found damaged data");
  }

  /** Answers all whose record is now committed. */
  public void release() {
    waiters.release();
  }

  public boolean isEmpty() {
    return queued.isEmpty() && waiters.size() == 0;
  }

  public void close() {
    leaveAllOpen("the primary has changed");
    waiters.close();
  }

  public void leaveOpen(Consumer<WriteOutcome> done, String why) {
    context.jobs().later(() -> done.accept(new WriteOutcome.Refused(OUTCOME_UNKNOWN, why)));
  }

  private void leaveAllOpen(String why) {
    queued.forEach(each -> leaveOpen(each.done, why));
    queued.clear();
  }

  private void log(long servedMillis) {
    Map<Queued, Receipt> taken = new LinkedHashMap<>();
    SortedMap<IdempotencyKey, Receipt> refusals = new TreeMap<>();
    for (long readBytes = 0; taken.size() < queued.size() && readBytes < STORED_BYTES_AT_ONCE; ) {
      Queued next = queued.get(taken.size());
      Optional<Receipt> known = tail.staged().receipt(next.key, next);
      if (known.isEmpty()) {
        refusals.put(next.key, Receipt.SETTLED);
      }
      taken.put(next, known.orElse(Receipt.SETTLED));
      next.keptMillis = keptMillis.apply(next.key);
      readBytes += next.readBytes;
    }
    if (!refusals.isEmpty()) {
      append(KeyRunWriter.build(refusals, servedMillis), servedMillis);
    }
    queued.subList(0, taken.size()).clear();
    taken.forEach(this::answer);
    release();
    if (!queued.isEmpty()) {
      context.jobs().later(advance);
    }
  }

  private void answer(Queued request, Receipt receipt) {
    if (request.lacksRoom) {
      context.jobs().later(() -> request.done.accept(NO_ROOM));
    } else {
      waiters.add(receipt, /* isRemembered= */ true, request::finish);
    }
  }

  private void append(byte[] run, long servedMillis) {
    margin.take(run.length);
    long seq = tail.staged().seq();
    Optional<Part> keys = Optional.of(Part.inline(tail.newPartId(PartId.Kind.KEYS), run));
    tail.appendIntoMargin(
        new Edit.Commit(seq + 1, seq, servedMillis, List.of(), keys, List.of(), List.of()),
        List.of(run));
  }
}
