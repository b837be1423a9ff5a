package tessera.store.merge;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.index.schema.Schema;
import tessera.index.write.RowSegments;
import tessera.store.blob.BlobStore;
import tessera.store.changes.IdRun;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.keys.KeyRun;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.merge.Merge.Stage;
import tessera.store.merge.MergePolicy.Candidate;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.round.ReindexReport;
import tessera.store.segment.StoredSegment;
import tessera.store.space.DiskSpace.Reservation;
import tessera.store.space.NodeRoom;

/** A primary's merges. They read committed parts only, so no truncation can undercut one. */
public final class MergeScheduler {
  private static final long MAX_KEYS_INPUT_BYTES = 1L << 30;
  private static final long RUN_FLOOR_BYTES = 1 << 10;
  private static final int MAX_LOG_FILES_OF_RUNS = 2;

  /**
   * One merge may always retire this fraction of its family, whatever the limit on pinned bytes.
   * Otherwise a low limit would leave a number of parts that grows with the catalogue.
   */
  private static final int LEAST_INPUT_DIVISOR = 8;

  /** A run lives as long as its newest key, so old keys are not merged with new ones. */
  private static final Duration MAX_MERGED_KEY_AGE = Duration.ofMinutes(4);

  /** Rewrites for a change of schema take no more than this many cores from writes. */
  private static final int MAX_RUNNING_ALONE = 2;

  private static final Logger LOG = LoggerFactory.getLogger(MergeScheduler.class);

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

  private final StoreContext context;
  private final LogTail tail;
  private final BlobStore blobs;
  private final Runnable onReady;
  private final List<Merge> merges = new ArrayList<>();
  private final BulkLoadDetector bulkLoadDetector;
  private final FlushLoad flushLoad;
  private final ReindexCapacity reindexCapacity = new ReindexCapacity();
  private final MergeBackpressure backpressure;
  private final MergeSpacing spacing = new MergeSpacing();
  private final DeletedBytes weights;
  private final MergeMemory memory;
  private final ChangeRetention retention;
  private Set<PartId> held = Set.of();
  private long resumeNanos;
  private volatile boolean closed;

  /** {@code onReady} runs when a merge has come to wait for {@link #logReady}. */
  public MergeScheduler(
      StoreContext context, LogTail tail, BlobStore blobs, int partitions, Runnable onReady) {
    this.context = context;
    this.tail = tail;
    this.blobs = blobs;
    this.onReady = onReady;
    this.bulkLoadDetector = new BulkLoadDetector(tail.staged().listings(), partitions);
    this.flushLoad = new FlushLoad(partitions);
    this.backpressure = new MergeBackpressure(context.tuning().mergeWidth());
    this.weights = new DeletedBytes(context);
    this.memory = new MergeMemory(context.directory().memoryBudget());
    this.retention = new ChangeRetention(tail, context.space());
    this.resumeNanos = context.jobs().nanos();
  }

  /** Starts the merges that are due, and if the store is idle, those that tidy it. */
  public void plan(long pinnedLimitBytes, boolean idle) {
    Manifest committed = tail.committed();
    weights.review(committed.allSegments());
    reindexCapacity.review(committed);
    long indexBytes = bytesOf(committed.allSegments());
    spacing.review(pinnedLimitBytes, indexBytes);
    long floorBytes = Math.max(1, context.tuning().inlineMergeBytes() / 64);
    long allowedBytes = pinnedLimitBytes / 4;
    long mostBytes = memory.mostInputBytes(committed.allSegments(), indexBytes);
    MergePolicy ofSegments = policy(floorBytes, allowedBytes, mostBytes, committed.allSegments());
    boolean bulk =
        bulkLoadDetector.isBulk(
            tail.staged().listings(), tail.changedListings(), context.jobs().nanos());
    MergePolicy inForce = bulk ? ofSegments.forBulkLoad() : ofSegments;
    double heaviness = flushLoad.of(tail.flushedBytes(), bulk, context.jobs().nanos());
    MergePolicy ofListings =
        bulk
            ? inForce
            : ofSegments
                .forSearches(heaviness)
                .forStream(
                    flushLoad.own(context.jobs().nanos()), context.tuning().lightMergeWidth());
    MergePolicy ofKeys =
        policy(RUN_FLOOR_BYTES, allowedBytes, MAX_KEYS_INPUT_BYTES, committed.keyRuns());
    long youngMillis =
        Math.max(
            tail.staged().servedMillis() - MAX_MERGED_KEY_AGE.toMillis(),
            tail.staged().log().keyLosses().sharedBeforeMillis());
    List<KeyRun> youngKeys =
        committed.keyRuns().stream().filter(run -> run.oldestMillis() >= youngMillis).toList();
    List<IdRun> idRuns = committed.changes().runs();
    // No search meets them, so they are merged as seldom as in a bulk load.
    MergePolicy ofIds =
        policy(RUN_FLOOR_BYTES, allowedBytes, retention.mostRunBytes(), idRuns).forBulkLoad();
    backpressure.judge(
        List.of(
            new MergeBackpressure.Family(ofSegments, plan(ofListings, committed.segments(), idle)),
            new MergeBackpressure.Family(ofSegments, plan(inForce, committed.versions(), idle)),
            new MergeBackpressure.Family(ofKeys, plan(ofKeys, youngKeys, idle))),
        bulk);
    planIds(ofIds, idRuns, idle);
    planEditions(inForce, committed);
    if (context.jobs().nanos() - resumeNanos < 0) {
      return;
    }
    planRenamed(inForce, committed);
    if (tail.wantsRoom()) {
      freeRoom(ofSegments, committed.segments());
      freeRoom(ofSegments, committed.versions());
      freeRoom(ofKeys, committed.keyRuns());
    }
  }

  /** Whether writes must wait, since so many parts await merging or a merge cannot catch up. */
  public boolean isBehind() {
    return backpressure.areTooHigh()
        || merges.stream().anyMatch(merge -> merge.holdsUpWrites(tail.staged()));
  }

  /** How many more parts there are than merges that had kept up would leave. */
  public int debt() {
    return backpressure.debt();
  }

  /** It is done if that state is, which is the staged or the committed one. */
  public ReindexReport reindexReport(Manifest judged) {
    boolean isDone = judged.isReadable() && judged.isIndexedForNextSchema();
    return reindexCapacity.report(tail.staged(), context.space(), isDone, nextSchemaLacksRoom());
  }

  public void noteLeastRoom(@Nullable NodeRoom replica) {
    reindexCapacity.noteLeastRoom(replica);
  }

  private boolean nextSchemaLacksRoom() {
    Manifest staged = tail.staged();
    if (staged.nextSchema() == null) {
      return false;
    }
    Set<PartId> busy = inputs();
    long waitingBytes =
        staged.awaitingNextSchema().stream()
            .filter(segment -> !busy.contains(segment.id()))
            .mapToLong(weights::liveBytes)
            .max()
            .orElse(0);
    return reindexCapacity.isExhausted(
        staged, context.space(), waitingBytes, context.jobs().nanos());
  }

  /** The parts that are being merged. */
  public Set<PartId> inputs() {
    return merges.stream().flatMap(merge -> merge.inputs().stream()).collect(toSet());
  }

  public List<Blob> offers() {
    return merges.stream().flatMap(merge -> merge.files().stream()).toList();
  }

  public void approve(Blob offer) {
    for (Merge merge : List.copyOf(merges)) {
      if (!merge.waitsFor(offer)) {
        continue;
      }
      if (isOutdated(merge)) {
        end(merge);
      } else if (isRoundDue(merge)) {
        startRound(merge);
      } else if (!fitsARecord(merge, tail.committed())) {
        end(merge);
      } else {
        merge.catchUp(
            blobs, tail.committed(), () -> finished(merge), failure -> failed(merge, failure));
      }
    }
  }

  /** Ends the merges whose files wait to be copied ahead. */
  public void giveUpOffers() {
    merges.stream().filter(merge -> merge.stage() == Stage.OFFERED).toList().forEach(this::end);
  }

  /**
   * Logs the merges that are ready. No flush may be between its look-ups and its record. Those of
   * the {@code held} parts wait, since something else names positions in them.
   */
  public void logReady(Set<PartId> held) {
    this.held = held;
    retention.dropExcess();
    for (Merge merge : List.copyOf(merges)) {
      if (merge.stage() != Stage.READY || !tail.isSound() || isHeld(merge) || isTooSoon(merge)) {
        continue;
      }
      if (isOutdated(merge)) {
        end(merge);
      } else if (fitsARecord(merge, tail.staged())) {
        log(merge);
      } else if (isRoundDue(merge)) {
        startRound(merge);
      } else if (!mayHaveRounds(merge)) {
        end(merge);
      }
      // Otherwise its next round waits for the changes to be committed.
    }
  }

  public void close() {
    closed = true;
    merges.stream().filter(merge -> !merge.hasJob()).forEach(Merge::release);
    merges.clear();
  }

  private boolean isHeld(Merge merge) {
    return merge.inputs().stream().anyMatch(held::contains);
  }

  /** It never is while writes may come to wait for merges. */
  private boolean isTooSoon(Merge merge) {
    return backpressure.isFarFromLimit()
        && !context.space().isCramped()
        && spacing.isTooSoon(retiredBytesOf(merge), context.jobs().nanos());
  }

  /** Inline parts were counted as log when they came. */
  private long retiredBytesOf(Merge merge) {
    return bytesOf(
        tail.staged().allSegments().stream()
            .filter(each -> !each.part().inline() && merge.inputs().contains(each.id()))
            .toList());
  }

  private static long bytesOf(List<? extends StoredPart> parts) {
    return parts.stream().mapToLong(part -> part.part().lengthBytes()).sum();
  }

  private void log(Merge merge) {
    long retiredBytes = retiredBytesOf(merge);
    try {
      tail.append(merge.edit(tail.staged()), merge.payload());
      spacing.noteLogged(retiredBytes, context.jobs().nanos());
      end(merge);
    } catch (DiskFullException full) {
      // It stays ready, for the next call.
    } catch (RecordTooLargeException tooLarge) {
      end(merge);
    } catch (CorruptDataException damage) {
      failed(merge, damage);
    }
  }

  private boolean mayHaveRounds(Merge merge) {
    return !merge.files().isEmpty();
  }

  /** Half of a record's room is left for what comes while it is got ready. */
  private boolean isRoundDue(Merge merge) {
    return mayHaveRounds(merge)
        && merge.lateBytes(tail.committed()) > context.tuning().lateChangesBytes() / 2;
  }

  private boolean fitsARecord(Merge merge, Manifest state) {

    return merge.lateBytes(state) <= context.tuning().lateChangesBytes();
  }

  private void startRound(Merge merge) {
    Manifest committed = tail.committed();
    Optional<Reservation> room = context.space().reserve(merge.lateBytes(committed));
    if (room.isEmpty()) {
      end(merge);
      return;
    }
    Consumer<Exception> failed = failing(merge, room.get());
    try {
      PartId id = tail.newPartId(PartId.Kind.CHANGES);
      merge.runRound(
          blobs,
          id,
          committed,
          room.get(),
          this::isCancelled,
          finishing(merge, room.get()),
          failed);
    } catch (DiskFullException full) {
      failed.accept(full);
    }
  }

  private Runnable finishing(Merge merge, Reservation room) {
    return () -> {
      room.release();
      finished(merge);
    };
  }

  private Consumer<Exception> failing(Merge merge, Reservation room) {
    return failure -> {
      room.release();
      failed(merge, failure);
    };
  }

  private MergePolicy policy(
      long floorBytes, long allowedBytes, long mostBytes, List<? extends StoredPart> family) {
    long inputBytes = Math.max(allowedBytes, bytesOf(family) / LEAST_INPUT_DIVISOR);
    return new MergePolicy(
            context.tuning().mergeWidth(), floorBytes, Math.min(inputBytes, mostBytes))
        .withRoom(context.space().mergeableBytes() / roomFactor());
  }

  private int roomFactor() {
    return reindexCapacity.factor(tail.committed());
  }

  private List<Candidate> candidates(List<? extends StoredPart> parts) {
    Set<PartId> free = freeIds();
    return parts.stream()
        .map(part -> Candidate.of(part, weights, context.space(), !free.contains(part.id())))
        .toList();
  }

  private void freeRoom(MergePolicy policy, List<? extends StoredPart> parts) {
    Set<PartId> stranded =
        parts.stream().filter(tail::isStranded).map(StoredPart::id).collect(toSet());
    policy
        .freeRoom(candidates(parts), part -> stranded.contains(part.id()))
        .ifPresent(inputs -> start(policy, inputs));
  }

  /**
   * Starts the merges that are due among these parts, and returns them as candidates. It leaves out
   * those that no refusal of writes would hasten: the inputs of merges that are held, and all parts
   * if none has room to be merged. They must not keep out the deletes that would make room.
   */
  private List<Candidate> plan(MergePolicy policy, List<? extends StoredPart> parts, boolean idle) {
    List<Candidate> candidates = candidates(parts);
    boolean isPaused = context.jobs().nanos() - resumeNanos < 0;
    if (!isPaused) {
      List<List<Candidate>> chosen = policy.choose(candidates);
      if (chosen.isEmpty() && idle && merges.isEmpty()) {
        Predicate<Candidate> isSmall =
            part -> part.sizeBytes() <= context.tuning().inlineMergeBytes();
        chosen = policy.tidy(candidates, isSmall).stream().toList();
      }
      chosen.forEach(inputs -> start(policy, inputs));
    }
    if ((!isPaused || context.space().takesOnlyDeletes())
        && parts.stream().map(StoredPart::id).noneMatch(inputs()::contains)
        && candidates.stream().noneMatch(Candidate::busy)) {
      return List.of();
    }
    Set<PartId> waiting =
        merges.stream()
            .filter(this::isHeld)
            .flatMap(merge -> merge.inputs().stream())
            .collect(toSet());
    return candidates.stream().filter(part -> !waiting.contains(part.id())).toList();
  }

  /**
   * No write waits for these merges. Small runs wait long for one, and must not keep many log files
   * meanwhile.
   */
  private void planIds(MergePolicy policy, List<IdRun> runs, boolean idle) {
    if (runs.isEmpty() || tail.wantsRoom()) {
      return;
    }
    var _ = plan(policy, runs, idle);
    Set<PartId> free = freeIds();
    long logFiles =
        runs.stream()
            .filter(run -> tail.isStranded(run) && free.contains(run.id()))
            .map(run -> run.extent().file())
            .distinct()
            .count();
    if (logFiles > MAX_LOG_FILES_OF_RUNS && context.jobs().nanos() - resumeNanos >= 0) {
      freeRoom(policy, runs);
    }
  }

  /**
   * Rewrites, largest first, the segments that lack an edition for the next schema; or if there is
   * no next schema, those that have an edition to spare. Any other merge does the same for its
   * inputs.
   */
  private void planEditions(MergePolicy policy, Manifest committed) {
    List<StoredSegment> due =
        committed.nextSchema() != null
            ? committed.awaitingNextSchema()
            : committed.segments().stream().filter(segment -> segment.editions() != null).toList();
    if (due.isEmpty() || context.jobs().nanos() - resumeNanos < 0) {
      return;
    }
    Set<PartId> free = freeIds();
    for (StoredSegment segment : due) {
      if (free.contains(segment.id())
          && merges.stream().filter(Merge::isRunningAlone).count() < MAX_RUNNING_ALONE) {
        start(policy, List.of(Candidate.of(segment, weights, context.space(), false)));
      }
    }
  }

  /** Their namesakes cannot be merged until they are gone. */
  private void planRenamed(MergePolicy policy, Manifest committed) {
    for (StoredPart part : committed.parts()) {
      if (part.id().isRenamed() && freeIds().contains(part.id())) {
        start(policy, List.of(Candidate.of(part, weights, context.space(), false)));
      }
    }
  }

  private void start(MergePolicy policy, List<Candidate> inputs) {
    PartId.Kind kind = inputs.getFirst().id().kind();
    long outputBytes = inputs.stream().mapToLong(Candidate::outputBytes).sum();
    int tier = policy.tierOf(inputs.stream().mapToLong(Candidate::liveBytes).max().orElseThrow());
    long running = merges.stream().filter(other -> other.isRunningIn(kind, tier)).count();
    if (running < backpressure.mostRunningPerTier()
        && memory.admits(inputs, tail.committed(), merges)) {
      context
          .space()
          .reserve(outputBytes * roomFactor())
          .ifPresent(room -> start(inputs, tier, room));
    }
  }

  private void start(List<Candidate> inputs, int tier, Reservation room) {
    PartId.Kind kind = inputs.getFirst().id().kind();
    MergeJob job;
    try {
      job = jobOf(kind, inputs.stream().map(Candidate::id).toList(), room);
    } catch (DiskFullException full) {
      room.release();
      context.absorb(full);
      return;
    }
    Merge merge = new Merge(context, job, tail.newPartId(kind), tier, tail.committed());
    merges.add(merge);
    Runnable done = finishing(merge, room);
    long liveBytes = inputs.stream().mapToLong(Candidate::liveBytes).sum();
    Consumer<Exception> learning =
        failure -> {
          if (failure instanceof DiskFullException && kind == PartId.Kind.SEGMENT && !closed) {
            reindexCapacity.ranOut(
                tail.committed(), liveBytes, merge.writtenBytes(), job.expectedSpillBytes());
          }
        };
    Consumer<Exception> failed = learning.andThen(failing(merge, room));
    if (inputs.stream().allMatch(input -> input.liveBytes() == 0)
        || !needsFile(kind, job.inputs())) {
      merge.runInline(context.tuning().lateChangesBytes(), done, failed);
      return;
    }
    try {
      merge.runToFile(blobs, room, this::isCancelled, done, failed);
    } catch (DiskFullException full) {
      failed.accept(full);
    }
  }

  /**
   * Left in the log, a part holds a whole file. Keys and ids would do so for minutes, and a short
   * disk can never afford it.
   */
  private boolean needsFile(PartId.Kind kind, List<? extends StoredPart> inputs) {
    long sizeBytes = inputs.stream().mapToLong(input -> input.part().lengthBytes()).sum();
    long files = inputs.stream().map(input -> input.extent().file().name()).distinct().count();
    long patchBytes = inputs.stream().mapToLong(StoredPart::journalBytes).sum();
    return sizeBytes > context.tuning().inlineMergeBytes()
        || patchBytes > context.tuning().lateChangesBytes()
        || tail.wantsRoom()
        || (!kind.isSegment() && files > MAX_LOG_FILES_OF_RUNS);
  }

  private MergeJob jobOf(PartId.Kind kind, List<PartId> ids, Reservation room) {
    Manifest committed = tail.committed();
    Predicate<StoredPart> isInput = part -> ids.contains(part.id());
    if (kind == PartId.Kind.IDS) {
      return new MergeJob.OfIds(committed.changes().runs().stream().filter(isInput).toList());
    }
    if (kind == PartId.Kind.VERSIONS) {
      return new SegmentMergeJob(
          committed.versions().stream().filter(isInput).toList(),
          RowSegments.SCHEMA,
          null,
          tail::committed);
    }
    return kind == PartId.Kind.KEYS
        ? new MergeJob.OfKeys(committed.keyRuns().stream().filter(isInput).toList())
        : new SegmentMergeJob(
            committed.segments().stream().filter(isInput).toList(),
            committed.schema(),
            reindexer(committed, room),
            tail::committed);
  }

  private @Nullable Reindexer reindexer(Manifest committed, Reservation room) {
    Schema next = committed.nextSchema();
    return next == null
        ? null
        : new Reindexer(
            committed.schema(),
            next,
            committed.config().formats().segment(),
            room.outputTo(context.directory().createScratch(), this::isCancelled),
            context.jobs().heap());
  }

  /** While a merge waits to be copied, its keys can expire and the schema can change. */
  private boolean isOutdated(Merge merge) {
    return !stagedIds().containsAll(merge.inputs())
        || !merge.suits(tail.staged())
        || merge.beganReindexingBefore(tail.staged().nextSchemaGivenUpAt());
  }

  private boolean isCancelled() {
    return closed || context.jobs().isStopped();
  }

  private void finished(Merge merge) {
    if (closed) {
      merge.release();
    } else {
      onReady.run();
    }
  }

  private void failed(Merge merge, Exception failure) {
    end(merge);
    resumeNanos = context.jobs().nanos() + PAUSE_AFTER_FAILURE.toNanos();
    if (closed) {
      return;
    }
    if (failure instanceof Refusal tooLarge && tooLarge.code() == Refusal.Code.TOO_LARGE) {
      LOG.error("A rewrite for the next schema failed: {}", tooLarge.detail());
      if (!isOutdated(merge)) {
        reindexCapacity.metTooLargeListing(tail.staged());
      }
    } else if (StoreContext.isBug(failure) && tail.staged().nextSchema() != null) {
      // The next primary would meet it too, and so would each after a restart.
      LOG.error("A rewrite for the next schema failed; `schema cancel` stops the tries", failure);
    } else {
      context.absorb(failure);
    }
  }

  private void end(Merge merge) {
    merges.remove(merge);
    merge.files().forEach(blobs::dropIfSpare);
    merge.release();
  }

  private Set<PartId> freeIds() {
    Set<PartId> staged = stagedIds();
    Set<PartId> free = new HashSet<>(staged);
    free.removeIf(id -> id.mayHaveNamesake() && staged.contains(id.renamed()));
    free.removeAll(inputs());
    return free;
  }

  private Set<PartId> stagedIds() {
    Set<PartId> ids = new HashSet<>();
    tail.staged().parts().forEach(part -> ids.add(part.id()));
    return ids;
  }
}
