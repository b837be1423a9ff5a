package tessera.store.write.bulk;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;
import tessera.index.segment.SegmentCache;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.FileLease;
import tessera.store.keys.ListPolicy;
import tessera.store.keys.Receipt;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;
import tessera.store.write.InternalErrors;
import tessera.store.write.bulk.BulkTask.Overlays;
import tessera.store.write.bulk.BulkTask.Stage;

/**
 * Makes the commits of the batches that select listings by a filter, each in a flush of its own.
 *
 * <p>Other writes wait only for a short one. A flush whose filters are slow, or find many listings,
 * gives up its turn. A {@link BulkDraft} is made beside the other flushes, and the next turn only
 * brings that up to date. One that finds much to index gives up its turn too: a {@link
 * BulkSegmentBuilder} does that work, its file is copied ahead as a merge's is, and the batch is
 * then flushed again with its help. Nothing is logged before that one record, so a takeover finds
 * the batch whole or not at all.
 */
public final class BulkFlusher implements BulkWorker {
  /** A batch whose listings keep changing while it is built is refused after so many builds. */
  private static final int MAX_BUILDS = 3;

  /** After so many rounds of selection that could not be used, a batch gets no draft. */
  private static final int MAX_ROUNDS = 10;

  private final StoreContext context;
  private final LogTail tail;
  private final BlobStore blobs;
  private final LongSupplier servedMillis;
  private final Runnable onGap;
  private final SegmentCache caches = new SegmentCache();
  private final BulkDrafter drafts;
  private @Nullable BulkTask flushing;

  /** The one task that has the right to build. */
  private @Nullable BulkTask builder;

  /** {@code onGap} runs when a flush has ended, and when one has come due. */
  public BulkFlusher(
      StoreContext context,
      LogTail tail,
      BlobStore blobs,
      LongSupplier servedMillis,
      Runnable onGap) {
    this.context = context;
    this.tail = tail;
    this.blobs = blobs;
    this.servedMillis = servedMillis;
    this.onGap = onGap;
    drafts = new BulkDrafter(context, tail, caches, this::prepared, this::preparationFailed);
  }

  public boolean isFlushing() {
    return flushing != null;
  }

  /** The parts that no merge may replace now. */
  public Set<PartId> heldParts() {
    return drafts.heldParts();
  }

  /** Hears of each batch without a filter that is logged. */
  public void note(Batch batch) {
    drafts.note(batch);
  }

  public Optional<Blob> offer() {
    return builder != null && builder.prebuilt != null && builder.stage == Stage.OFFERED
        ? Optional.of(builder.prebuilt.file().blob())
        : Optional.empty();
  }

  /** Lets the batch commit that made this offer, if any did. */
  public void approve(Blob copied) {
    if (builder != null && offer().equals(Optional.of(copied))) {
      builder.stage = Stage.READY;
      context.jobs().later(onGap);
    }
  }

  /** Refuses the batch whose file waits to be copied ahead, if one does. */
  public void giveUpOffer(Refusal refusal) {
    if (builder != null && offer().isPresent()) {
      builder.refuse(refusal);
    }
  }

  @Override
  public void advance() {
    if (builder != null
        && builder.stage == Stage.BUILD_DUE
        && !builder.lastTurnAt.isAfter(tail.committed().position())) {
      build(builder);
    }
  }

  @Override
  public void flush(BulkTask task) {
    task.stage = Stage.FLUSHING;
    flushing = task;
    new Run(task).start();
  }

  @Override
  public boolean wantsTurn(BulkTask task) {
    return switch (task.stage) {
      case READY -> true;
      case AWAITING_DRAFT -> drafts.hasRoomFor(task);
      case AWAITING_BUILD -> builder == null;
      case QUEUED, FLUSHING, DRAFTING, BUILD_DUE, BUILDING, OFFERED, ENDED -> false;
    };
  }

  private void needsRound(BulkTask task) {
    if (task.rounds == MAX_ROUNDS) {
      task.refuse(OVERLOADED.because("listings change faster than these filters can test them"));
    } else if (drafts.hasRoomFor(task)) {
      task.stage = Stage.DRAFTING;
      drafts.start(task);
    } else {
      task.stage = Stage.AWAITING_DRAFT;
      dropDraft(task);
    }
  }

  private void needsBuild(BulkTask task) {
    dropPrebuilt(task);
    task.needsBuild = true;
    task.lastTurnAt = tail.staged().position();
    if (task.builds == MAX_BUILDS) {
      task.refuse(OVERLOADED.because("the selected listings keep changing while they are indexed"));
    } else if (builder == null || builder.equals(task)) {
      builder = task;
      task.stage = Stage.BUILD_DUE;
    } else {
      task.stage = Stage.AWAITING_BUILD;
    }
  }

  private void build(BulkTask task) {
    if (!task.isFor(tail.committed())) {
      task.stage = Stage.READY;
      return;
    }
    task.stage = Stage.BUILDING;
    task.builds++;
    new BulkSegmentBuilder(
            context,
            tail.committed(),
            tail.newPartId(PartId.Kind.SEGMENT),
            () -> task.hasEnded() || context.jobs().isStopped(),
            new BulkSegmentBuilder.Listener() {
              @Override
              public void built(@Nullable PrebuiltSegment prebuilt) {
                if (!task.hasEnded()) {
                  offer(task, prebuilt);
                }
              }

              @Override
              public void failed(Exception failure) {
                if (!task.hasEnded()) {
                  preparationFailed(task, failure);
                }
              }
            })
        .start(task.batch(), task.overlays == Overlays.AVOIDED, caches);
  }

  private void offer(BulkTask task, @Nullable PrebuiltSegment prebuilt) {
    if (prebuilt == null) {
      prepared(task);
    } else {
      task.stage = Stage.OFFERED;
      task.prebuilt = prebuilt;
      task.lease = new FileLease(List.of(prebuilt.file().extent().file()));
      blobs.adopt(prebuilt.file());
    }
  }

  private void prepared(BulkTask task) {
    task.stage = Stage.READY;
    onGap.run();
  }

  private void preparationFailed(BulkTask task, Exception failure) {
    fail(task, failure);
    onGap.run();
  }

  private void fail(BulkTask task, Exception failure) {
    if (task.overlays == Overlays.AVOIDED
        && (failure instanceof Refusal
            || failure instanceof BulkShare.Refused
            || failure instanceof DiskFullException
            || (failure instanceof BulkFlush.TooMuchToIndex && task.builds > 0))) {
      task.overlays = Overlays.UNAVOIDABLE;
      task.builds = 0;
      task.stage = Stage.READY;
      setAside(task);
      return;
    }
    switch (failure) {
      case BulkDrafter.NeedsRound _ -> needsRound(task);
      case BulkFlush.TooMuchToIndex _ -> needsBuild(task);
      case BulkShare.Refused refused -> task.owner.refuse(task, refused.refusal, refused.place);
      case Refusal refusal -> task.refuse(refusal);
      case RecordTooLargeException tooLarge ->
          task.refuse(TOO_LARGE.because("this batch's record comes to " + tooLarge.getMessage()));
      case Exception bug when StoreContext.isBug(bug) ->
          task.refuse(InternalErrors.refusalFor(bug));
      default -> {
        context.absorb(failure);
        boolean isFull = failure instanceof DiskFullException;
        task.refuse(
            UNAVAILABLE.because(
                isFull ? "the primary's disk is full" : "the primary found damaged data"));
      }
    }
  }

  @Override
  public void end(BulkTask task) {
    task.stage = Stage.ENDED;
    if (task.equals(flushing)) {
      flushing = null;
    }
    setAside(task);
  }

  private void setAside(BulkTask task) {
    dropPrebuilt(task);
    if (task.equals(builder)) {
      builder = null;
    }
  }

  private void dropDraft(BulkTask task) {
    if (task.heap != null) {
      task.heap.close();
      task.heap = null;
    }
    drafts.drop(task);
  }

  /** A file that a record has named stays. */
  private void dropPrebuilt(BulkTask task) {
    dropDraft(task);
    if (task.prebuilt != null && task.lease != null) {
      blobs.dropIfSpare(task.prebuilt.file().blob());
      task.lease.release();
    }
    task.prebuilt = null;
    task.lease = null;
    task.rounds = 0;
  }

  /** One flush on its way through the lanes. Once its task has ended, it is ignored. */
  private final class Run {
    private final BulkTask task;
    private final Batch batch;
    private final Manifest base = tail.staged();
    private final List<DataFile> uses;
    private final BulkFlush flush;
    private final HeapPool.Account heap;

    Run(BulkTask task) {
      this.task = task;
      batch = task.batch();
      heap = task.heap != null ? task.heap : context.jobs().heap().open(batch.heapBytes);
      task.heap = heap;
      uses = new ArrayList<>(task.filesWith(base));
      BulkDraft draft = drafts.of(task);
      if (draft != null) {
        uses.addAll(draft.selection().base.files());
      }
      flush =
          new BulkFlush(
              base,
              batch,
              task.prebuilt,
              context.tuning(),
              servedMillis.getAsLong(),
              DiskState.of(context.space()));
    }

    void start() {
      step(
          () ->
              Optional.ofNullable(batch.key)
                  .flatMap(key -> base.receipt(key, ListPolicy.forRepeatOf(batch.digest))),
          first -> first.ifPresentOrElse(this::answer, this::select));
    }

    private void select() {
      BulkDraft draft = drafts.of(task);
      Runnable limit = new TurnLimit(context, task.rounds);
      if (draft != null && draft.suits(base)) {
        step(() -> draft.restIn(base, limit), rest -> apply(rest.targets(), rest.kept()));
      } else if (drafts.hasBegun(task) && task.rounds < MAX_ROUNDS) {
        giveUp(new BulkDrafter.NeedsRound());
      } else {
        step(() -> selectFew(limit), this::plan);
      }
    }

    /** For a job. */
    private Targets selectFew(Runnable limit) {
      FilterSelection selection = FilterSelection.find(base, batch, caches, heap, limit);
      if (task.rounds < MAX_ROUNDS
          && selection.hasMoreThan(context.tuning().bulkInlineListings())) {
        task.needsBuild = batch.rewrites() > 0;
        throw new BulkDrafter.NeedsRound();
      }
      return new Targets(selection);
    }

    private void plan(Targets targets) {
      task.plan(targets, context.tuning().bulkOverlayListings());
      apply(targets, List.of());
    }

    private void apply(Targets targets, List<Callable<BulkFlush.Made>> drafted) {
      List<Callable<BulkFlush.Made>> jobs = new ArrayList<>(flush.jobs(targets, tail::newPartId));
      jobs.addAll(drafted);
      if (drafts.statesBeside(task).isEmpty()
          || targets.wholeSize() > context.tuning().bulkOverlayListings()) {
        task.onLogged = () -> tellOthers(PinnedState::loseTrack);
        make(targets, jobs);
      } else {
        step(
            targets::ids,
            ids -> {
              task.onLogged = () -> tellOthers(state -> state.note(ids));
              make(targets, jobs);
            });
      }
    }

    private void tellOthers(Consumer<PinnedState> news) {
      drafts.noteFilters(batch);
      drafts.statesBeside(task).forEach(news);
    }

    private void make(Targets targets, List<Callable<BulkFlush.Made>> jobs) {
      BulkIds ids = tail.notesChangedIds() ? new BulkIds(targets, tail::newPartId) : null;
      steps(ids == null ? jobs : ids.noting(jobs), made -> assemble(made, ids));
    }

    private void assemble(List<BulkFlush.Made> made, @Nullable BulkIds ids) {
      PartId keysId = tail.newPartId(PartId.Kind.KEYS);
      step(() -> flush.result(made, keysId, ids), this::log);
    }

    private void log(BulkFlush.Result result) {
      try {
        task.owner.flushed(task, result);
      } catch (DiskFullException | RecordTooLargeException failure) {
        fail(task, failure);
      }
      endTurn();
    }

    private void answer(Receipt receipt) {
      task.owner.answer(task, receipt);
      endTurn();
    }

    private void giveUp(Exception failure) {
      if (!task.hasEnded()) {
        fail(task, failure);
        endTurn();
      }
    }

    private void endTurn() {
      flushing = null;
      task.owner.onTurnEnded();
      onGap.run();
    }

    private <T> void step(Callable<T> job, Consumer<T> next) {
      steps(List.of(job), results -> next.accept(results.getFirst()));
    }

    private <T> void steps(List<Callable<T>> jobs, Consumer<List<T>> next) {
      context
          .jobs()
          .runAll(
              Lane.FLUSH,
              uses,
              jobs,
              results -> {
                if (!task.hasEnded()) {
                  next.accept(results);
                }
              },
              this::giveUp);
    }
  }
}
