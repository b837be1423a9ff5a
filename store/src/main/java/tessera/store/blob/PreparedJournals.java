package tessera.store.blob;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BackgroundWork;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.part.MergeChanges;
import tessera.store.segment.SegmentJournals;

/**
 * The journals of a segment that no record has brought into use yet. A merge's output gathers
 * minutes of changes while it is copied, which would stall the loop, so jobs apply them as they
 * come: each round, and last those of the record.
 *
 * <p>This only saves time. Whoever wants the journals while a job has them reads the files.
 */
final class PreparedJournals {
  /** Changes of up to this fraction of an inline merge take the loop a millisecond or two. */
  private static final int SMALL_CHANGES_DIVISOR = 16;

  private final StoreContext context;
  private final DataFile file;
  private final IntFunction<Optional<Extent>> rounds;
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable SegmentJournals journals;
  private MergeChanges ofRecord = MergeChanges.NONE;
  private boolean working;

  /** The first round, while a job applies it. It has all that changed during the long copy. */
  private @Nullable Extent leisurely;

  private volatile boolean isHurried;

  /** {@code rounds} gives those that are held, by ordinal. */
  PreparedJournals(
      StoreContext context,
      DataFile file,
      SegmentJournals journals,
      IntFunction<Optional<Extent>> rounds) {
    this.context = context;
    this.file = file;
    this.journals = journals;
    this.rounds = rounds;
  }

  /** Ends the work, and gives the journals unless a job has them. */
  @Nullable SegmentJournals take() {
    SegmentJournals taken = journals;
    journals = null;
    working = false;
    isHurried = true;
    return taken;
  }

  /** Whether a job that gives way to reads is applying this round. */
  boolean isApplying(Extent round) {
    return round.equals(leisurely);
  }

  /** Applies the next round, if it has come. */
  void advance() {
    SegmentJournals before = journals;
    if (before == null) {
      return;
    }
    Optional<Extent> round = rounds.apply(before.rounds());
    if (round.isPresent()) {
      // Later ones never pause, since each must take less time than the one before.
      boolean isFirst = before.rounds() == 0;
      leisurely = isFirst ? round.get() : null;
      run(
          Lane.MERGE,
          List.of(file, round.get().file()),
          () ->
              BackgroundWork.call(
                  () -> before.withRound(round.get()), () -> !isFirst || isHurried));
      return;
    }
    MergeChanges changes = ofRecord;
    ofRecord = MergeChanges.NONE;
    if (before.canTake(changes)
        && changes.sizeBytes() > context.tuning().inlineMergeBytes() / SMALL_CHANGES_DIVISOR) {
      run(Lane.FLUSH, List.of(file), () -> before.with(changes));
    }
  }

  /** See {@link BlobStore#applyAhead}. */
  boolean finishWith(MergeChanges changes, Runnable done) {
    ofRecord = changes;
    isHurried = true;
    advance();
    if (working) {
      waiting.add(done);
    }
    return working;
  }

  private void run(Lane lane, List<DataFile> uses, Callable<SegmentJournals> job) {
    journals = null;
    working = true;
    context
        .jobs()
        .run(
            lane,
            uses,
            job,
            this::ended,
            failure -> {
              context.absorb(failure);
              ended(null);
            });
  }

  private void ended(@Nullable SegmentJournals result) {
    journals = working ? result : null;
    working = false;
    leisurely = null;
    advance();
    if (!working) {
      List<Runnable> served = List.copyOf(waiting);
      waiting.clear();
      served.forEach(Runnable::run);
    }
  }
}
