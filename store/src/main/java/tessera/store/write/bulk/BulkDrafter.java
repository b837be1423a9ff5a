package tessera.store.write.bulk;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapPool;
import tessera.index.segment.SegmentCache;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;
import tessera.store.write.version.DeletedFilters;

/**
 * Makes {@link BulkDraft}s beside the flushes, and tells them what is written meanwhile.
 *
 * <p>A draft begins with a <i>round</i> of selection on the newest state. Merges wait for a short
 * one, so that the positions which it finds stay right. A round that takes longer lets them go on,
 * and is followed by another, which tests only the listings that have changed since.
 */
final class BulkDrafter {
  /** So many slow selections leave a worker of their lane free. */
  private static final int MAX_AT_ONCE = 3;

  /** How long merges wait for a first round. They wait that much longer for each further one. */
  private static final Duration SHORT_ROUND = Duration.ofSeconds(2);

  /** Thrown by a job that cannot finish its selection, so that a new round must make it. */
  static final class NeedsRound extends RuntimeException {
    private static final long serialVersionUID = 1;

    NeedsRound() {
      super(null, null, false, false);
    }
  }

  private sealed interface Work {
    PinnedState state();
  }

  private record Selecting(PinnedState state, long shortUntilNanos) implements Work {}

  /** Its round was slow, so it needs another. */
  private record Overtaken(PinnedState state, FilterSelection selection) implements Work {}

  private record Drafted(PinnedState state, BulkDraft draft) implements Work {}

  private final StoreContext context;
  private final LogTail tail;
  private final SegmentCache caches;
  private final Consumer<BulkTask> onReady;
  private final BiConsumer<BulkTask, Exception> onFailure;
  private final Map<BulkTask, Work> works = new LinkedHashMap<>();

  /** After {@link #start}, one of the callbacks runs, unless the task has ended. */
  BulkDrafter(
      StoreContext context,
      LogTail tail,
      SegmentCache caches,
      Consumer<BulkTask> onReady,
      BiConsumer<BulkTask, Exception> onFailure) {
    this.context = context;
    this.tail = tail;
    this.caches = caches;
    this.onReady = onReady;
    this.onFailure = onFailure;
  }

  /** Drafts take much heap, so they are made one at a time. But none waits for a slow selection. */
  boolean hasRoomFor(BulkTask task) {
    return hasBegun(task)
        || (works.size() < MAX_AT_ONCE && works.values().stream().allMatch(this::isSlow));
  }

  boolean hasBegun(BulkTask task) {
    return works.containsKey(task);
  }

  /** A task's draft. It is finished whenever that task has a turn. */
  @Nullable BulkDraft of(BulkTask task) {
    return works.get(task) instanceof Drafted drafted ? drafted.draft : null;
  }

  /** The parts that no merge may replace now. */
  Set<PartId> heldParts() {
    Set<PartId> parts = new HashSet<>();
    for (Work work : works.values()) {
      if (work instanceof Drafted drafted) {
        parts.addAll(drafted.draft.parts());
      } else if (!isSlow(work)) {
        work.state().base.allSegments().forEach(segment -> parts.add(segment.id()));
      }
    }
    return parts;
  }

  /** Hears of each batch without a filter that is logged. */
  void note(Batch batch) {
    works.forEach(
        (_, work) -> work.state().note(batch.lines.stream().map(Batch.Line::id).toList()));
    noteFilters(batch);
  }

  /** What a late patch makes of a listing depends on the remembered filters of its fields. */
  void noteFilters(Batch batch) {
    if (batch.hasRules) {
      works.forEach(
          (task, work) -> {
            if (!task.batch().equals(batch) && DeletedFilters.bearOn(batch, task.batch())) {
              work.state().loseTrack();
            }
          });
    }
  }

  /** The states that must hear of what this task writes. */
  Collection<PinnedState> statesBeside(BulkTask task) {
    return works.entrySet().stream()
        .filter(each -> !each.getKey().equals(task))
        .map(each -> each.getValue().state())
        .toList();
  }

  /**
   * Begins a round, from what the task's last one found if it had one. Call it in the task's turn,
   * since the new state must hear of all that is written after it.
   */
  void start(BulkTask task) {
    Work before = works.get(task);
    PinnedState state = new PinnedState(tail.staged(), context.jobs().heap());
    Work work =
        new Selecting(state, context.jobs().nanos() + ++task.rounds * SHORT_ROUND.toNanos());
    works.put(task, work);
    Consumer<Runnable> finish =
        next -> {
          if (before != null) {
            before.state().close();
          }
          unlessEnded(task, next);
        };
    context
        .jobs()
        .run(
            Lane.DRAFT,
            state.base.files(),
            selecting(task, before, state),
            targets -> finish.accept(() -> selected(task, work, targets)),
            failure -> finish.accept(() -> failed(task, failure)));
  }

  void drop(BulkTask task) {
    Work work = works.remove(task);
    if (work != null) {
      work.state().close();
    }
  }

  private Callable<Targets> selecting(BulkTask task, @Nullable Work before, PinnedState state) {
    Runnable checkpoint =
        () -> {
          if (task.hasEnded() || !state.knowsChanges() || context.jobs().isStopped()) {
            throw new NeedsRound();
          }
        };
    FilterSelection known =
        switch (before) {
          case Overtaken overtaken -> overtaken.selection;
          case Drafted drafted -> drafted.draft.selection();
          case Selecting _ -> null;
          case null -> null;
        };
    if (before != null && known != null && before.state().knowsChanges()) {
      return () -> new Targets(known.carriedTo(state.base, before.state().changed(), checkpoint));
    }
    HeapPool.Account heap = Objects.requireNonNull(task.heap);
    return () ->
        new Targets(FilterSelection.find(state.base, task.batch(), caches, heap, checkpoint));
  }

  private void failed(BulkTask task, Exception failure) {
    if (failure instanceof NeedsRound) {
      onReady.accept(task);
    } else {
      onFailure.accept(task, failure);
    }
  }

  private void selected(BulkTask task, Work work, Targets targets) {
    if (isSlow(work)) {
      works.put(task, new Overtaken(work.state(), targets.selection()));
      onReady.accept(task);
      return;
    }
    task.plan(targets, context.tuning().bulkOverlayListings());
    targets.dropNamed();
    var draft = new BulkDraft(work.state(), targets, task.prebuilt);
    works.put(task, new Drafted(work.state(), draft));
    Manifest base = targets.base();
    var flush =
        new BulkFlush(
            base,
            task.batch(),
            task.prebuilt,
            context.tuning(),
            targets.base().servedMillis(),
            DiskState.of(context.space()));
    context
        .jobs()
        .runAll(
            Lane.DRAFT,
            task.filesWith(base),
            flush.draftJobs(targets, tail::newPartId),
            pieces ->
                unlessEnded(
                    task,
                    () -> {
                      draft.finish(pieces);
                      onReady.accept(task);
                    }),
            failure -> unlessEnded(task, () -> onFailure.accept(task, failure)));
  }

  private boolean isSlow(Work work) {
    return switch (work) {
      case Selecting selecting -> context.jobs().nanos() - selecting.shortUntilNanos >= 0;
      case Overtaken _ -> true;
      case Drafted _ -> false;
    };
  }

  private static void unlessEnded(BulkTask task, Runnable next) {
    if (!task.hasEnded()) {
      next.run();
    }
  }
}
