package tessera.store.write.epoch;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.store.blob.BlobStore;
import tessera.store.config.ConfigChange;
import tessera.store.context.StoreContext;
import tessera.store.follow.Promotion;
import tessera.store.id.GroupId;
import tessera.store.id.SourceOffsets;
import tessera.store.keys.IdempotencyKey;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.read.SnapshotRegistry;
import tessera.store.round.Builders;
import tessera.store.round.PartitionReport;
import tessera.store.round.ReindexReport;
import tessera.store.round.SharedState;
import tessera.store.write.Batch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteRequest;
import tessera.store.write.bulk.BulkTask;
import tessera.store.write.bulk.BulkWorker;
import tessera.store.write.copy.Copier;
import tessera.store.write.copy.OrderingCopier;
import tessera.store.write.copy.PlannedPromotion;
import tessera.store.write.copy.TurnLog;
import tessera.store.write.queue.BatchLogger;
import tessera.store.write.queue.BatchReparser;
import tessera.store.write.queue.BulkWriter;
import tessera.store.write.queue.Flusher;
import tessera.store.write.queue.KeySettlements;
import tessera.store.write.queue.OffsetWriter;
import tessera.store.write.queue.PendingAnswers;
import tessera.store.write.queue.Reconfigurer;
import tessera.store.write.queue.WriteQueue;
import tessera.store.write.round.RoundLog;
import tessera.store.write.round.RoundRunner;
import tessera.store.write.version.VersionFloorKeeper;
import tessera.store.write.version.VersionSweeper;

/** The primary's writer. It admits requests, and gives each its turn at the log. */
public final class EpochWriter extends LogWriter {
  private static final String NOT_THE_OWNER = "this cluster leaves writes to another just now";

  private final WriteQueue queue;
  private final PendingAnswers answers;
  private final Builders builders;
  private final BatchLogger flusher;
  private final BulkWriter bulk;

  private final Reconfigurer reconfigurer;
  private final KeySettlements settlements;
  private final OffsetWriter offsets;
  private final BatchReparser reparser;

  private final GroupId group;
  private final @Nullable RoundLog rounds;
  private final PlannedPromotion promotion;
  private long servedMillis;
  private boolean committedSinceTick;

  /** A turn may date a loss of keys, and less than a whole tick has passed since. */
  private boolean hasTurnedSinceTick;

  private boolean betweenFlushesSinceTick;
  private boolean reachable = true;
  private boolean raisingFloor;

  public EpochWriter(
      StoreContext context,
      LogTail tail,
      SnapshotRegistry kept,
      BlobStore blobs,
      long clusterId,
      GroupId group,
      Builders builders) {
    super(context, tail, kept, blobs, /* partitions= */ 1);
    this.builders = builders;
    this.queue = new WriteQueue(builders.all().size());
    this.group = group;
    this.servedMillis = loggedMillis();
    this.answers = new PendingAnswers(context, tail, clusterId);
    answers.rememberRefusalsBy(this::addRefused);
    this.flusher =
        builders.all().isEmpty()
            ? new Flusher(
                context, tail, queue, answers, () -> servedMillis, bulkFlusher::note, this::advance)
            : new RoundRunner(
                context, tail, queue, answers, () -> servedMillis, builders, this::advance);

    this.reconfigurer =
        new Reconfigurer(
            context,
            tail,
            queue,
            clusterId,
            () -> servedMillis,
            this::reindexReport,
            flusher::configure,
            this::advance);
    this.settlements =
        new KeySettlements(context, tail, clusterId, this::keptMillisOf, this::advance);
    this.offsets = new OffsetWriter(context, tail, clusterId);
    this.reparser = new BatchReparser(context, tail, queue, answers, this::admit, this::advance);
    BulkWorker worker =
        flusher instanceof RoundRunner runner ? runner.newBulkWorker() : bulkFlusher;
    this.bulk = new BulkWriter(context.jobs(), tail, queue, answers, worker, this::advance);
    this.rounds = flusher instanceof RoundRunner runner ? runner.log() : null;
    this.promotion =
        new PlannedPromotion(context, tail, clusterId, builders, rounds, new Promoted());
  }

  private long loggedMillis() {
    return Math.max(
        tail.staged().servedMillis(), tail.staged().log().keyLosses().sharedBeforeMillis());
  }

  @Override
  public Optional<Promotion> promotion() {
    return Optional.of(promotion);
  }

  @Override
  Copier newCopier() {
    return new OrderingCopier(context, tail, blobs, group, builders, rounds);
  }

  private boolean takesRequests() {
    return isOwnWriter() && !promotion.holdsWrites();
  }

  @Override
  public long meanListingBytes() {
    long most = super.meanListingBytes();
    for (var builder : builders.all()) {
      most = Math.max(most, builder.report().meanListingBytes());
    }
    return most;
  }

  @Override
  public void submit(Batch batch, Consumer<WriteOutcome> done) {
    admit(new WriteRequest(batch, done));
    advance();
  }

  /** Queues a request or refuses it, and starts nothing. */
  private void admit(WriteRequest request) {
    Batch batch = request.batch();
    Refusal objection =
        batch.refusal != null
            ? batch.refusal
            : batch.objectionUnder(tail.staged().config().formats());
    if (phase == Phase.CLOSED) {
      var refusal = new WriteOutcome.Refused(UNAVAILABLE, "the primary has changed");
      context.jobs().later(() -> request.done().accept(refusal));
    } else if (!takesRequests()) {
      answers.refuse(request, UNAVAILABLE, NOT_THE_OWNER);
    } else if (!batch.schema.readsRequestsAs(tail.staged().schema())) {
      queue.add(new WriteQueue.Outdated(request));
    } else if (objection != null) {
      answers.refuseInvalid(request, objection);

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
      noteRequest();
      if (batch.isBulk()) {
        bulk.add(request);
      } else {
        queue.add(new WriteQueue.Plain(request));
        flusher.onQueued(request);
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
    if (!takesRequests()) {
      settlements.leaveOpen(done, NOT_THE_OWNER);
    } else if (phase == Phase.SERVING) {
      settlements.add(IdempotencyKey.of(key), done);
      advance();
    } else {
      settlements.leaveOpen(done, "the primary is changing");
    }
  }

  /**
   * While the partitions or a rival may have writes that this log lacks, it vouches for no earlier
   * try.
   */
  private OptionalLong keptMillisOf(IdempotencyKey key) {
    return builders.obstacle().isPresent()
            || !tail.staged().lineage().succession().rivals().isEmpty()
        ? OptionalLong.of(0)
        : tail.staged().keptMillisOf(key, servedMillis);
  }

  @Override
  public void reconfigure(ConfigChange change, @Nullable String key, Consumer<WriteOutcome> done) {
    if (!takesRequests()) {
      reconfigurer.refuse(done, UNAVAILABLE, NOT_THE_OWNER);
    } else if (phase == Phase.SERVING) {
      reconfigurer.add(change, key == null ? null : IdempotencyKey.of(key), done);
      advance();
    } else {
      reconfigurer.refuse(done, UNAVAILABLE, "the primary is changing");
    }
  }

  @Override
  public void raiseOffsets(SourceOffsets reached, Consumer<WriteOutcome> done) {
    Optional<String> obstacle =
        phase == Phase.SERVING ? builders.obstacle() : Optional.of("the primary is changing");
    obstacle
        .or(() -> Optional.of(NOT_THE_OWNER).filter(_ -> !takesRequests()))
        .ifPresentOrElse(
            why -> offsets.refuse(UNAVAILABLE.because(why), done),
            () -> offsets.raise(reached, done));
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
            && offsets.isEmpty()
            && tail.committed().seq() == tail.staged().seq());
  }

  @Override
  public void giveUpBuilds() {
    bulk.giveUpBuilds();
  }

  @Override
  void endWork() {
    refuseAll("the primary has changed");
    answers.close();
    reconfigurer.close();
    settlements.close();
    offsets.close();
  }

  @Override
  void release() {
    committedSinceTick = true;
    answers.release();
    reconfigurer.release();
    settlements.release();
    offsets.release();
  }

  @Override
  public void align(SharedState first) {
    super.align(first);
    servedMillis = Math.max(servedMillis, tail.staged().servedMillis());
  }

  @Override
  long servedMillis() {
    return servedMillis;
  }

  /** Merges are logged only between flushes, whose look-ups name positions in their inputs. */
  @Override
  void advance() {
    promotion.advance();
    if (!isOwnWriter()) {
      copier().ifPresent(Copier::advance);
      return;
    }
    if (phase != Phase.SERVING || flusher.isFlushing() || bulkFlusher.isFlushing()) {
      return;
    }
    betweenFlushesSinceTick = true;
    repairNamesakes();
    merges.logReady(bulkFlusher.heldParts());
    sweeper.logReady(servedMillis);
    dropKeysOnShortDisk();
    boolean isReady = flusher.getReady();
    Schema before = tail.staged().schema();
    if (isReady) {
      reconfigurer.logQueued();
    }
    settlements.logQueued(servedMillis);
    if (isReady
        && (reconfigurer.logNextSchema() || !before.readsRequestsAs(tail.staged().schema()))) {
      // Once they were parsed again, nothing would show that they had lost their places.
      flusher.refusePassed("the schema changed while the batch was held up; it was not applied");
      queue.outdate();
    }
    if (!tail.isSound()) {
      refuseAll("the primary found damaged data");
    } else if (flusher.getReady()) {
      bulk.advance();
      startTurn();
    } else {
      flusher.outage().ifPresent(this::refuseAll);
    }
  }

  private ReindexReport reindexReport() {
    return builders.all().stream()
        .map(builder -> current(builder.report()))
        .reduce(ReindexReport::and)
        .orElseGet(() -> merges.reindexReport(tail.staged()));
  }

  /** A builder that lacks the last configuration may speak of another next schema. */
  private ReindexReport current(PartitionReport report) {
    return tail.staged().log().isConfiguredAsAt(report.committedRound())
        ? report.reindex()
        : report.reindex().onlyRoom();
  }

  private void startTurn() {
    switch (queue.first()) {
      case WriteQueue.Plain _ -> flusher.flushIfDue();
      case WriteQueue.Bulk(BulkTask task) -> bulk.flush(task);
      case WriteQueue.Outdated _ -> reparser.start();
      case WriteQueue.Configure _ -> {} // It is being checked.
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
  @Override
  void onTick() {
    boolean canCommit = reachable && (committedSinceTick || tail.isCommitted());
    if (phase == Phase.SERVING
        && canCommit
        && betweenFlushesSinceTick
        && isOwnWriter()
        && !hasTurnedSinceTick) {
      servedMillis += TICK.toMillis();
    }
    hasTurnedSinceTick = false;
    committedSinceTick = false;
    betweenFlushesSinceTick = false;
    if (builders.all().stream()
        .anyMatch(builder -> builder.report().wantedFloor() == PartitionReport.NO_RISE)) {
      return;
    }
    builders.all().stream()
        .mapToLong(builder -> builder.report().wantedFloor())
        .filter(
            floor ->
                phase == Phase.SERVING
                    && VersionFloorKeeper.isDue(
                        floor, tail.staged().config().limits(), context.jobs().wallMillis()))
        .max()
        .ifPresent(this::onFloorDue);
  }

  /** A new floor would outdate a draft, so the clock waits for that. */
  @Override
  void onFloorDue(long floor) {
    if (!raisingFloor && takesRequests() && bulkFlusher.heldParts().isEmpty()) {
      raisingFloor = true;
      reconfigurer.add(
          ConfigChange.SetLimits.ofFloor(floor, null), null, _ -> raisingFloor = false);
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

  private final class Promoted implements TurnLog.Writer {
    @Override
    public boolean isServing() {
      return phase == Phase.SERVING;
    }

    @Override
    public boolean drain() {
      giveUpBuilds();
      return isDrained() && !bulkFlusher.isFlushing() && flusher.getReady();
    }

    @Override
    public void onTurn() {
      servedMillis = loggedMillis();
      hasTurnedSinceTick = true;
      takeUpRole();
    }
  }
}
