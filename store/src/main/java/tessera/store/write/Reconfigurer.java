package tessera.store.write;

import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;
import tessera.store.Config;
import tessera.store.ConfigChange;
import tessera.store.PendingLag;
import tessera.store.env.DiskFullException;
import tessera.store.file.Host;
import tessera.store.log.Edit;
import tessera.store.log.Position;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Tail;
import tessera.store.merge.ReindexRoom;

/**
 * Turns changes of the configuration into records, and answers each once its record is committed.
 */
final class Reconfigurer {
  private static final Logger LOG = LoggerFactory.getLogger(Reconfigurer.class);
  private static final int MAX_UNANSWERED = 64;

  /** Longer than merges take to give back room that is only passing. */
  private static final Duration EXHAUSTED = Duration.ofSeconds(5);

  private record Logged(
      Position position, long seq, @Nullable Refusal refusal, Consumer<WriteOutcome> done) {}

  private final Host host;
  private final Tail tail;
  private final long clusterId;
  private final BooleanSupplier nextSchemaLacksRoom;
  private final WriteQueue queue;
  private final Queue<Logged> logged = new ArrayDeque<>();
  private OptionalLong exhaustedSince = OptionalLong.empty();
  private @Nullable PendingLag awaitedLag;
  private long awaitedSinceNanos;

  Reconfigurer(
      Host host, Tail tail, WriteQueue queue, long clusterId, BooleanSupplier nextSchemaLacksRoom) {
    this.nextSchemaLacksRoom = nextSchemaLacksRoom;
    this.host = host;
    this.tail = tail;
    this.queue = queue;
    this.clusterId = clusterId;
  }

  void add(ConfigChange change, Consumer<WriteOutcome> done) {
    if (queue.all(WriteQueue.Configure.class).size() + logged.size() < MAX_UNANSWERED) {
      queue.add(new WriteQueue.Configure(change, done));
    } else {
      refuse(done, OVERLOADED, "too many changes of the configuration are under way");
    }
  }

  /**
   * Logs the changes that are first in the queue. Call it between flushes: one that is under way
   * has chosen its seqs and its schema.
   */
  void logQueued() {
    giveUpNextSchemaIfItLacksRoom();
    logLagLimitOnceItBinds();
    while (tail.isSound() && queue.first() instanceof WriteQueue.Configure next) {
      queue.removeFirst();
      log(next);
    }
    release();
  }

  /**
   * Puts the next schema in force if every segment has an edition for it, and says whether it did.
   * Call it between flushes.
   */
  boolean logNextSchema() {
    Manifest staged = tail.staged();
    if (staged.nextSchema() == null
        || !tail.isSound()
        || !staged.awaitingNextSchema().isEmpty()
        || !staged.config().equals(tail.committed().config())) {
      return false;
    }
    try {
      tail.append(new Edit.Configure(staged.config().underNextSchema(staged.seq() + 1)), List.of());
    } catch (DiskFullException evenWithBallast) {
      return false;
    }
    LOG.info(
        "Every listing is indexed for the next schema, which comes in snapshot {}",
        staged.seq() + 1);
    return true;
  }

  /** Answers all whose record is now committed. */
  void release() {
    Manifest committed = tail.committed();
    while (!logged.isEmpty() && !logged.element().position.isAfter(committed.position())) {
      Logged change = logged.remove();
      WriteOutcome outcome =
          change.refusal == null
              ? new WriteOutcome.Saved(committed.token(clusterId, change.seq), List.of())
              : new WriteOutcome.Refused(change.refusal.code(), change.refusal.detail());
      host.jobs().later(() -> change.done.accept(outcome));
    }
  }

  boolean isEmpty() {
    return logged.isEmpty();
  }

  void close() {
    logged.forEach(
        change ->
            refuse(
                change.done, OUTCOME_UNKNOWN, "the primary changed before the change committed"));
    logged.clear();
  }

  void refuse(Consumer<WriteOutcome> done, Refusal.Code code, String detail) {
    host.jobs().later(() -> done.accept(new WriteOutcome.Refused(code, detail)));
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
      awaitedSinceNanos = host.jobs().nanos();
    }
    long oldNanos = config.limits().maxLag().toNanos();
    if (host.jobs().nanos() - awaitedSinceNanos > oldNanos + oldNanos / 100) {
      Config next =
          config.withPendingLag(null).withLimits(config.limits().withMaxLag(pending.maxLag()));
      try {
        tail.append(new Edit.Configure(next), List.of());
        LOG.info("The lag limit of {} ms now binds every replica", pending.maxLag().toMillis());
      } catch (DiskFullException evenWithBallast) {
        LOG.debug("The lag limit stays pending until there is room to log it", evenWithBallast);
      }
    }
  }

  /** It could never be finished, and until it was cancelled it could stop all but deletes. */
  private void giveUpNextSchemaIfItLacksRoom() {
    if (!nextSchemaLacksRoom.getAsBoolean()) {
      exhaustedSince = OptionalLong.empty();
      return;
    }
    long now = host.jobs().nanos();
    exhaustedSince = OptionalLong.of(exhaustedSince.orElse(now));
    if (now - exhaustedSince.getAsLong() >= EXHAUSTED.toNanos() && tail.isSound()) {
      LOG.error(
          "Giving up the change of the schema, whose index does not fit the disk or the heap. Add space, or see to the listing that the last error names, and ask for it again");
      exhaustedSince = OptionalLong.empty();
      log(new WriteQueue.Configure(new ConfigChange.CancelFields(), _ -> {}));
    }
  }

  /**
   * A change that changes nothing, or is refused, is logged all the same: only its commit shows
   * that this node is still the primary, and that no later one has set something else.
   */
  private void log(WriteQueue.Configure next) {
    Config config = tail.staged().config();
    Refusal refusal = null;
    try {
      Config changed = next.change().applyTo(config, tail.staged().seq() + 1);
      if (changed.nextSchema() != null && !changed.nextSchema().equals(config.nextSchema())) {
        ReindexRoom.require(tail.staged(), host.room());
      }
      config = changed;
    } catch (Refusal why) {
      refusal = why;
    }
    try {
      tail.append(new Edit.Configure(config), List.of());
    } catch (DiskFullException evenWithBallast) {
      refuse(next.done(), UNAVAILABLE, "the primary's disk is full");
      return;
    }
    if (refusal == null) {
      LOG.info(
          "Record {} changes the configuration: {}",
          tail.staged().id(),
          next.change().getClass().getSimpleName());
    }
    logged.add(new Logged(tail.staged().position(), tail.staged().seq(), refusal, next.done()));
  }
}
