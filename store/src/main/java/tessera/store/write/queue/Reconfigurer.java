package tessera.store.write.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.KEY_REUSED;
import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.PendingLag;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.KeyRunWriter;
import tessera.store.keys.ListPolicy;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.ReindexReport;
import tessera.store.write.WriteOutcome;
import tessera.store.write.version.VersionFloorKeeper;

/**
 * Turns changes of the configuration into records, and answers each once its record is committed.
 */
public final class Reconfigurer {
  private static final Logger LOG = LoggerFactory.getLogger(Reconfigurer.class);
  private static final int MAX_UNANSWERED = 64;

  /** Longer than merges take to give back room that is only passing. */
  private static final Duration EXHAUSTED = Duration.ofSeconds(5);

  private final StoreContext context;
  private final LogTail tail;

  private final LongSupplier servedMillis;
  private final Supplier<ReindexReport> reindex;
  private final BiFunction<Config, Optional<Part>, Edit> editFor;
  private final WriteQueue queue;
  private final CommitWaiters logged;
  private final ChangeChecker checker;
  private OptionalLong exhaustedSince = OptionalLong.empty();
  private @Nullable PendingLag awaitedLag;
  private long awaitedSinceNanos;

  /** {@code onChecked} runs when {@link #logQueued} can go on. */
  public Reconfigurer(
      StoreContext context,
      LogTail tail,
      WriteQueue queue,
      long clusterId,
      LongSupplier servedMillis,
      Supplier<ReindexReport> reindex,
      BiFunction<Config, Optional<Part>, Edit> editFor,
      Runnable onChecked) {
    this.checker = new ChangeChecker(context.jobs(), onChecked);
    this.editFor = editFor;
    this.servedMillis = servedMillis;
    this.reindex = reindex;
    this.context = context;
    this.tail = tail;
    this.queue = queue;
    this.logged = new CommitWaiters(context, tail, clusterId);
  }

  public void add(ConfigChange change, @Nullable IdempotencyKey key, Consumer<WriteOutcome> done) {
    if (queue.all(WriteQueue.Configure.class).size() + logged.size() < MAX_UNANSWERED) {
      queue.add(new WriteQueue.Configure(change, key, done));
    } else {
      refuse(done, OVERLOADED, "too many changes of the configuration are under way");
    }
  }

  /**
   * Logs the changes that are first in the queue. Call it between flushes: one that is under way
   * has chosen its seqs and its schema.
   */
  public void logQueued() {
    giveUpNextSchemaIfItLacksRoom();
    logLagLimitOnceItBinds();
    while (tail.isSound() && queue.first() instanceof WriteQueue.Configure next) {
      Optional<Supplier<Config>> outcome = checker.outcomeOf(next.change(), tail.staged());
      if (outcome.isEmpty()) {
        break;
      }
      queue.removeFirst();
      logOnce(next, outcome.get());
    }
    release();
  }

  /**
   * Puts the next schema in force if every segment has an edition for it, and says whether it did.
   * Call it between flushes.
   */
  public boolean logNextSchema() {
    Manifest staged = tail.staged();
    if (staged.nextSchema() == null
        || !tail.isSound()
        || !reindex.get().isDone()
        || !staged.config().equals(tail.committed().config())) {
      return false;
    }
    try {
      append(staged.config().underNextSchema(staged.seq() + 1), new TreeMap<>());
    } catch (DiskFullException evenWithBallast) {
      return false;
    }
    LOG.info(
        "Every listing is indexed for the next schema, which comes in snapshot {}",
        staged.seq() + 1);
    return true;
  }

  /** Answers all whose record is now committed. */
  public void release() {
    logged.release();
  }

  public boolean isEmpty() {
    return logged.size() == 0;
  }

  public void close() {
    logged.close();
  }

  public void refuse(Consumer<WriteOutcome> done, Refusal.Code code, String detail) {
    context.jobs().later(() -> done.accept(new WriteOutcome.Refused(code, detail)));
  }

  /**
   * A replica that lacks the pending limit was last proved fresh before that was committed. Each
   * primary counts afresh, on its monotonic clock, with a margin for clocks that run at other
   * rates.
   */
  private void logLagLimitOnceItBinds() {
    PendingLag pending =
        tail.committed().isReadable() ? tail.committed().config().pendingLag() : null;
    Config config = tail.staged().config();
    if (pending == null || !pending.equals(config.pendingLag()) || !tail.isSound()) {
      return;
    }
    if (!pending.equals(awaitedLag)) {
      awaitedLag = pending;
      awaitedSinceNanos = context.jobs().nanos();
    }
    long oldNanos = config.limits().maxLag().toNanos();
    if (context.jobs().nanos() - awaitedSinceNanos > oldNanos + oldNanos / 100) {
      Config next =
          config.withPendingLag(null).withLimits(config.limits().withMaxLag(pending.maxLag()));
      try {
        append(next, new TreeMap<>());
        LOG.info("The lag limit of {} ms now binds every replica", pending.maxLag().toMillis());
      } catch (DiskFullException evenWithBallast) {
        LOG.debug("The lag limit stays pending until there is room to log it", evenWithBallast);
      }
    }
  }

  /** It could never be finished, and until it was cancelled it could stop all but deletes. */
  private void giveUpNextSchemaIfItLacksRoom() {
    if (tail.staged().nextSchema() == null || !reindex.get().isExhausted()) {
      exhaustedSince = OptionalLong.empty();
      return;
    }
    long now = context.jobs().nanos();
    exhaustedSince = OptionalLong.of(exhaustedSince.orElse(now));
    if (now - exhaustedSince.getAsLong() >= EXHAUSTED.toNanos() && tail.isSound()) {
      LOG.error(
          "Giving up the change of the schema, whose index does not fit the disk or the heap. Add space, or see to the listing that the last error names, and ask for it again");
      exhaustedSince = OptionalLong.empty();
      var cancel = new ConfigChange.CancelFields();
      logOnce(
          new WriteQueue.Configure(cancel, null, _ -> {}),
          checker.outcomeOf(cancel, tail.staged()).orElseThrow());
    }
  }

  /** A repeat gets the first answer. */
  private void logOnce(WriteQueue.Configure next, Supplier<Config> outcome) {
    IdempotencyKey key = next.key();
    long digest = IdempotencyKey.digest(next.change().toString().getBytes(UTF_8));
    Receipt first;
    try {
      first =
          key == null
              ? null
              : tail.staged().receipt(key, ListPolicy.forRepeatOf(digest)).orElse(null);
    } catch (CorruptDataException damage) {
      refuse(next.done(), OUTCOME_UNKNOWN, "the primary could not look up the idempotency key");
      context.onDamage().accept(damage);
      return;
    }
    if (first == null) {
      log(next, outcome, key, digest);
    } else if (first.isFor(digest)) {
      logged.add(first, /* isRemembered= */ true, next.done());
    } else {
      Refusal reused = KEY_REUSED.because("this Idempotency-Key was used with another request");
      logged.add(Receipt.of(digest, reused), /* isRemembered= */ false, next.done());
    }
  }

  /**
   * A change that changes nothing, or is refused, is logged all the same: only its commit shows
   * that this node is still the primary, and that no later one has set something else.
   */
  private void log(
      WriteQueue.Configure next,
      Supplier<Config> outcome,
      @Nullable IdempotencyKey key,
      long digest) {
    Config config = tail.staged().config();
    Refusal refusal = null;
    try {
      Config changed = outcome.get();
      if (changed.nextSchema() != null && !changed.nextSchema().equals(config.nextSchema())) {
        requireRoom(reindex.get());
      }
      VersionFloorKeeper.requireNotAhead(
          config.limits().floor(), changed.limits().floor(), context.jobs().wallMillis());
      config = changed;
    } catch (Refusal why) {
      refusal = why;
    }
    long seq = tail.staged().seq() + (config.takesSeqAfter(tail.staged().config()) ? 1 : 0);
    Receipt receipt =
        refusal == null ? new Receipt(digest, seq, List.of(), null) : Receipt.of(digest, refusal);
    SortedMap<IdempotencyKey, Receipt> remembered = new TreeMap<>();
    if (key != null && (refusal == null || !refusal.code().retryable())) {
      remembered.put(key, receipt);
    }
    try {
      append(config, remembered);
    } catch (DiskFullException evenWithBallast) {
      refuse(next.done(), UNAVAILABLE, "the primary's disk is full");
      return;
    }
    if (refusal == null) {
      LOG.info(
          "Record {} changes the configuration: {}, at seq {}",
          tail.staged().id(),
          next.change().getClass().getSimpleName(),
          seq);
    }
    logged.add(receipt, !remembered.isEmpty(), next.done());
  }

  private static void requireRoom(ReindexReport room) {
    if (!room.isRoomKnown()) {
      throw UNAVAILABLE.because("a partition has not yet said whether it has room for this change");
    } else if (room.neededBytes() > room.spareBytes()) {
      throw UNAVAILABLE.because(
          "indexing every listing again needs %d MiB of free disk space, and %s can spare %d%s"
              .formatted(
                  Math.ceilDiv(room.neededBytes(), 1 << 20),
                  Objects.requireNonNullElse(room.replica(), "the node that does it"),
                  room.spareBytes() >> 20,
                  room.replica() == null ? "" : "; give it more, or stop it"));
    }
  }

  private void append(Config config, SortedMap<IdempotencyKey, Receipt> remembered) {
    List<byte[]> runs =
        remembered.isEmpty()
            ? List.of()
            : List.of(KeyRunWriter.build(remembered, servedMillis.getAsLong()));
    Optional<Part> keys =
        runs.stream().findAny().map(run -> Part.inline(tail.newPartId(PartId.Kind.KEYS), run));
    tail.append(editFor.apply(config, keys), runs);
  }
}
