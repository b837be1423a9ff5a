package tessera.store.write;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.blob.BlobStore;
import tessera.store.config.ConfigChange;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.id.LogPosition;
import tessera.store.keys.IdempotencyKey;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.merge.MergeScheduler;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tessera.store.read.SnapshotRegistry;

/** Admits requests, and orders the flushes, merges and control records of one epoch. */
public final class EpochWriter implements StoreWriter {
  private static final Logger LOG = LoggerFactory.getLogger(EpochWriter.class);
  private static final Duration TICK = Duration.ofMillis(250);

  /** Longer than a standby takes to delete the log files that the primary has just deleted. */
  private static final Duration UNFIT_OFFERS_WAIT = Duration.ofSeconds(10);

  private static final Duration IDLE_AFTER = Duration.ofSeconds(2);

  private enum Phase {
    WAITING,
    SERVING,
    CLOSED
  }

  private final StoreContext context;
  private final LogTail tail;
  private final SnapshotRegistry kept;
  private final BlobStore blobs;
  private final WriteQueue queue = new WriteQueue();
  private final PendingAnswers answers;
  private final BatchLogger flusher;
  private final BulkWriter bulk;
  private final MergeScheduler merges;
  private final Reconfigurer reconfigurer;
  private final KeySettlements settlements;
  private final BatchReparser reparser;
  private final VersionSweeper sweeper;
  private final VersionFloorKeeper floorKeeper;
  private boolean forcingReclaims;
  private Phase phase = Phase.WAITING;
  private Edit.@Nullable Group unloggedGroup;
  private long servedMillis;
  private boolean committedSinceTick;
  private boolean betweenFlushesSinceTick;
  private boolean reachable = true;
  private long lastRequestNanos;
  private long offersFittedNanos;

  public EpochWriter(
      StoreContext context, LogTail tail, SnapshotRegistry kept, BlobStore blobs, long clusterId) {
    this.context = context;
    this.tail = tail;
    this.kept = kept;
    this.blobs = blobs;
    this.servedMillis = tail.staged().servedMillis();
    this.answers = new PendingAnswers(context, tail, clusterId);
    answers.rememberRefusalsBy(this::addRefused);
    this.flusher =
        new Flusher(context, tail, queue, answers, () -> servedMillis, this::logged, this::advance);
    this.merges = new MergeScheduler(context, tail, blobs, this::advance);
    this.reconfigurer =
        new Reconfigurer(
            context,
            tail,
            queue,
            clusterId,
            () -> servedMillis,
            merges::nextSchemaLacksRoom,
            flusher::configure);
    this.settlements = new KeySettlements(context, tail, clusterId);
    this.reparser = new BatchReparser(context, tail, queue, answers, this::admit, this::advance);
    this.bulk =
        new BulkWriter(context, tail, blobs, queue, answers, () -> servedMillis, this::advance);
    this.sweeper = new VersionSweeper(context, tail, this::advance);
    this.floorKeeper =
        new VersionFloorKeeper(
            context, sweeper, (change, done) -> reconfigurer.add(change, null, done));
    context.jobs().after(TICK, this::tick);
  }

  @Override
  public void start() {
    if (phase == Phase.WAITING) {
      phase = Phase.SERVING;
      lastRequestNanos = context.jobs().nanos();
      planMerges();
    }
  }

  @Override
  public void submit(Batch batch, Consumer<WriteOutcome> done) {
    admit(new WriteRequest(batch, done));
    advance();
  }

  /** Queues a request or refuses it, and starts nothing. */
  private void admit(WriteRequest request) {
    Batch batch = request.batch();
    if (phase == Phase.CLOSED) {
      var refusal = new WriteOutcome.Refused(UNAVAILABLE, "the primary has changed");
      context.jobs().later(() -> request.done().accept(refusal));
    } else if (batch.schema.fingerprint() != tail.staged().schema().fingerprint()) {
      queue.add(new WriteQueue.Outdated(request));
    } else if (batch.refusal != null) {
      answers.refuseInvalid(request, batch.refusal);

    } else if (phase == Phase.WAITING) {
      answers.refuse(request, UNAVAILABLE, "the primary is still taking over");
    } else if (context.space().takesOnlyDeletes() && !batch.onlyDeletes()) {
      answers.refuse(
          request,
          UNAVAILABLE,
          context.space().isShort()
              ? "the primary's disk is nearly full; it takes only deletes"
              : "the standbys' disks are nearly full; only deletes are taken");
    } else if (tail.isFull()) {
      answers.refuse(request, OVERLOADED, "the standbys are behind");
    } else if (merges.isBehind()) {
      answers.refuse(request, OVERLOADED, "merges are behind");
    } else if (queue.isFull()) {
      answers.refuse(request, OVERLOADED, "too many writes are queued");
    } else {
      lastRequestNanos = context.jobs().nanos();
      if (batch.isBulk()) {
        bulk.add(request);
      } else {
        queue.add(new WriteQueue.Plain(request));
      }
    }
  }

  private void addRefused(WriteRequest request) {
    if (queue.isFull()) {
      answers.refuse(request, OVERLOADED, "too many writes are queued");
    } else {
      queue.add(new WriteQueue.Plain(request));
      context.jobs().later(this::advance);
    }
  }

  @Override
  public void settle(String key, Consumer<WriteOutcome> done) {
    if (phase == Phase.SERVING) {
      settlements.add(IdempotencyKey.of(key), done);
      advance();
    } else {
      settlements.leaveOpen(done, "the primary is changing");
    }
  }

  @Override
  public void reconfigure(ConfigChange change, @Nullable String key, Consumer<WriteOutcome> done) {
    if (phase == Phase.SERVING) {
      reconfigurer.add(change, key == null ? null : IdempotencyKey.of(key), done);
      advance();
    } else {
      reconfigurer.refuse(done, UNAVAILABLE, "the primary is changing");
    }
  }

  @Override
  public void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  @Override
  public boolean isDrained() {
    return phase == Phase.CLOSED
        || (queue.isEmpty()
            && !flusher.isFlushing()
            && bulk.isEmpty()
            && !answers.holdsRefusals()
            && reconfigurer.isEmpty()
            && settlements.isEmpty()
            && tail.committed().seq() == tail.staged().seq());
  }

  @Override
  public void giveUpBuilds() {
    bulk.giveUpBuilds();
  }

  @Override
  public boolean areMergesBehind() {
    return merges.isBehind();
  }

  @Override
  public List<Blob> offers() {
    return Stream.concat(merges.offers().stream(), bulk.offer().stream()).toList();
  }

  @Override
  public void logMerge(Blob offer) {
    merges.approve(offer);
    bulk.approve(offer);
  }

  @Override
  public List<Blob> pendingFiles() {
    return Stream.concat(offers().stream(), blobs.pending().stream()).distinct().toList();
  }

  @Override
  public void fitRoomTo(OptionalLong standbyBytes) {
    context.space().fitTo(standbyBytes);
  }

  @Override
  public boolean wouldFitIn(long standbyBytes) {
    return context.space().wouldFitIn(standbyBytes);
  }

  @Override
  public void logGroup(byte[] group) {
    unloggedGroup = new Edit.Group(group.clone());
    logPendingGroup();
  }

  @Override
  public void reclaim(LogPosition unused) {
    if (phase == Phase.CLOSED || !tail.committed().isReadable()) {
      return;
    }
    ReclaimPolicy policy = reclaimPolicy();
    Edit.Reclaim last = tail.staged().reclaimed();
    Optional<Manifest> chosen =
        policy.choose(
            kept.states(), tail.committed(), unused, context.jobs().nanos(), servedMillis);
    if (chosen.isEmpty() && unused.isAfter(last.position())) {
      // It lies before all of this node's states. The nodes that have it know its seq.
      tryToLog(new Edit.Reclaim(unused, last.seq()));
    }
    chosen
        .filter(point -> point.position().isAfter(last.position()))
        .ifPresent(
            point -> {
              explainIfForced(point, unused, policy);
              tryToLog(new Edit.Reclaim(point.position(), point.seq()));
            });
  }

  @Override
  public LogPosition reclaimPoint() {
    return tail.staged().reclaimed().position();
  }

  /** The parts that are being merged. */
  public Set<PartId> merging() {
    return merges.inputs();
  }

  /** A limit that binds does so at every tick, so only the first reclaim of a spell is logged. */
  private void explainIfForced(Manifest point, LogPosition unused, ReclaimPolicy policy) {
    boolean forced = point.position().isAfter(unused);
    if (forced && !forcingReclaims) {
      boolean tooLarge = kept.pinnedBytes() > policy.maxSnapshotBytes();
      LOG.warn(
          "Expiring pins: snapshots before {} are still leased, but {}",
          point.seq(),
          tooLarge
              ? "hold more than the limit of " + (policy.maxPinnedBytes() >> 20) + " MiB"
              : "are older than the limit of " + policy.maxAge().toSeconds() + " s");
    }
    forcingReclaims = forced;
  }

  @Override
  public void close() {
    if (phase != Phase.CLOSED) {
      phase = Phase.CLOSED;
      refuseAll("the primary has changed");
      answers.close();
      reconfigurer.close();
      settlements.close();
      merges.close();
      fitRoomTo(OptionalLong.empty());
      tail.close();
    }
  }

  public boolean isOpen() {
    return phase != Phase.CLOSED;
  }

  /** The store has committed further records. */
  public void onCommit() {
    committedSinceTick = true;
    answers.release();
    reconfigurer.release();
    settlements.release();
    planMerges();
    advance();
  }

  /** Merges are logged only between flushes, whose look-ups name positions in their inputs. */
  private void advance() {
    if (phase != Phase.SERVING || flusher.isFlushing() || bulk.isFlushing()) {
      return;
    }
    betweenFlushesSinceTick = true;
    merges.logReady(bulk.heldParts());
    sweeper.logReady(servedMillis);
    dropKeysOnShortDisk();
    reconfigurer.logQueued();
    settlements.logQueued(servedMillis);
    if (reconfigurer.logNextSchema()) {
      queue.outdate();
    }
    if (tail.isSound()) {
      bulk.advance();
      startTurn();
    } else {
      refuseAll("the primary found damaged data");
    }
  }

  private void logged(Batch batch) {
    bulk.note(batch);
  }

  private void startTurn() {
    switch (queue.first()) {
      case WriteQueue.Plain _ -> flusher.flushIfDue();
      case WriteQueue.Bulk(BulkTask task) -> bulk.flush(task);
      case WriteQueue.Outdated _ -> reparser.start();
      case WriteQueue.Configure _ -> {} // Those that came first have been logged.
      case null -> {}
    }
  }

  /** Refuses all that is not yet logged. */
  private void refuseAll(String why) {
    flusher.refuseRunning(why);
    bulk.refuseAll(why);
    queue.drain(
        entry -> {
          switch (entry) {
            case WriteQueue.Plain(WriteRequest request) ->
                answers.refuse(request, UNAVAILABLE, why);
            case WriteQueue.Outdated(WriteRequest request) ->
                answers.refuse(request, UNAVAILABLE, why);
            case WriteQueue.Configure change ->
                reconfigurer.refuse(change.done(), UNAVAILABLE, why);
            case WriteQueue.Bulk _ -> {}
          }
        });
  }

  /**
   * Served time is counted in ticks, and only while writes can commit. So neither a pause nor a
   * lost standby nor a jump of the clock ages a key. A key is dated before it is logged, so a slow
   * flush stops the time too.
   */
  private void tick() {
    if (phase == Phase.CLOSED) {
      return;
    }
    boolean canCommit = reachable && (committedSinceTick || tail.isCommitted());
    if (phase == Phase.SERVING && canCommit && betweenFlushesSinceTick) {
      servedMillis += TICK.toMillis();
    }
    committedSinceTick = false;
    betweenFlushesSinceTick = false;
    logPendingGroup();
    giveUpOffersThatCannotFit();
    reviewVersions();
    planMerges();
    advance();
    context.jobs().after(TICK, this::tick);
  }

  /**
   * A standby's room can turn out less than it was when a file was begun, as under a quota. The
   * file would wait for ever, and keep the room and the parts that smaller merges need.
   */
  private void giveUpOffersThatCannotFit() {
    long now = context.jobs().nanos();
    long offeredBytes = offers().stream().mapToLong(Blob::lengthBytes).sum();
    if (offeredBytes == 0 || context.space().standbyCouldHold(offeredBytes)) {
      offersFittedNanos = now;
    } else if (now - offersFittedNanos >= UNFIT_OFFERS_WAIT.toNanos()) {
      offersFittedNanos = now;
      merges.giveUpOffers();
      bulk.giveUpOffer(UNAVAILABLE.because("the standbys' disks have no room for this batch"));
    }
  }

  /** A new floor would outdate a draft, so the clock waits for that. */
  private void reviewVersions() {
    if (phase == Phase.SERVING && tail.committed().isReadable()) {
      sweeper.plan();
      if (bulk.heldParts().isEmpty()) {
        floorKeeper.review(tail.staged());
      }
    }
  }

  /** Keys go with the next commit, but they may be what keeps every batch out. */
  private void dropKeysOnShortDisk() {
    Manifest staged = tail.staged();
    if (context.space().takesOnlyDeletes()
        && tail.isSound()
        && staged.keyRuns().stream().anyMatch(run -> run.isExpired(servedMillis))) {
      tryToLog(VersionSweeper.withoutBatch(staged, servedMillis, List.of()));
    }
  }

  private void planMerges() {
    if (phase == Phase.SERVING && tail.committed().isReadable()) {
      boolean idle = context.jobs().nanos() - lastRequestNanos >= IDLE_AFTER.toNanos();
      merges.plan(reclaimPolicy().maxPinnedBytes(), idle && isDrained());
    }
  }

  private ReclaimPolicy reclaimPolicy() {
    return ReclaimPolicy.of(
        tail.committed().config().limits(), context.space().spareBytes(), kept.pinnedBytes());
  }

  private void logPendingGroup() {
    if (phase != Phase.CLOSED && unloggedGroup != null && tryToLog(unloggedGroup)) {
      unloggedGroup = null;
    }
  }

  private boolean tryToLog(Edit edit) {
    try {
      tail.append(edit, List.of());
      return true;
    } catch (DiskFullException evenWithBallast) {
      return false;
    }
  }
}
