package tessera.store.blob;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.Host;
import tessera.store.part.Changes;
import tessera.store.part.Journals;

/**
 * The journals of a segment that no record has brought into use yet. A merge's output gathers
 * minutes of changes while it is copied, which would stall the loop, so jobs apply them as they
 * come: each round, and last those of the record.
 *
 * <p>This only saves time. Whoever wants the journals while a job has them reads the files.
 */
final class Preparation {
  /** Changes of up to this fraction of an inline merge take the loop a millisecond or two. */
  private static final int SMALL_CHANGES_DIVISOR = 16;

  private final Host host;
  private final DataFile file;
  private final IntFunction<Optional<Extent>> rounds;
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable Journals journals;
  private Changes ofRecord = Changes.NONE;
  private boolean working;

  /** {@code rounds} gives those that are held, by ordinal. */
  Preparation(Host host, DataFile file, Journals journals, IntFunction<Optional<Extent>> rounds) {
    this.host = host;
    this.file = file;
    this.journals = journals;
    this.rounds = rounds;
  }

  /** Ends the work, and gives the journals unless a job has them. */
  @Nullable Journals take() {
    Journals taken = journals;
    journals = null;
    working = false;
    return taken;
  }

  /** Applies the next round, if it has come. */
  void advance() {
    Journals before = journals;
    if (before == null) {
      return;
    }
    Optional<Extent> round = rounds.apply(before.rounds());
    if (round.isPresent()) {
      run(Lane.MERGE, List.of(file, round.get().file()), () -> before.withRound(round.get()));
      return;
    }
    Changes changes = ofRecord;
    ofRecord = Changes.NONE;
    if (before.canTake(changes)
        && changes.sizeBytes() > host.tuning().inlineMergeBytes() / SMALL_CHANGES_DIVISOR) {
      run(Lane.FLUSH, List.of(file), () -> before.with(changes));
    }
  }

  /** See {@link BlobStore#applyAhead}. */
  boolean finishWith(Changes changes, Runnable done) {
    ofRecord = changes;
    advance();
    if (working) {
      waiting.add(done);
    }
    return working;
  }

  private void run(Lane lane, List<DataFile> uses, Callable<Journals> job) {
    journals = null;
    working = true;
    host.jobs()
        .run(
            lane,
            uses,
            job,
            this::ended,
            failure -> {
              host.absorb(failure);
              ended(null);
            });
  }

  private void ended(@Nullable Journals result) {
    journals = working ? result : null;
    working = false;
    advance();
    if (!working) {
      List<Runnable> served = List.copyOf(waiting);
      waiting.clear();
      served.forEach(Runnable::run);
    }
  }
}
