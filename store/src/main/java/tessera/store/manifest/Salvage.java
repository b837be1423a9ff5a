package tessera.store.manifest;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.store.Blob;
import tessera.store.file.Extent;
import tessera.store.log.Edit;
import tessera.store.log.Epoch;
import tessera.store.log.Jump;
import tessera.store.log.Log;
import tessera.store.log.LogId;
import tessera.store.log.LogRecord;
import tessera.store.log.Position;
import tessera.store.part.Journals;
import tessera.store.part.Part;

/**
 * What a checkpoint and all of its log add up to, less some lost parts. No other node has that
 * state, so it begins a history of its own: no earlier record or token is part of it.
 */
public final class Salvage implements Replay.Parts {
  private final Log log;
  private final Function<Blob, Extent> files;
  private final Losses losses;

  public Salvage(Log log, Function<Blob, Extent> files, Losses losses) {
    this.log = log;
    this.files = files;
    this.losses = losses;
  }

  /** Takes an epoch that {@link Jump} chose. */
  public Manifest from(Manifest checkpoint, Epoch epoch) {
    Manifest left = checkpoint;
    while (log.last().position().isAfter(left.position())) {
      left = Replay.apply(left, log.read(left.position().next()), this);
    }
    var term = new History.Term(new LogId(epoch, Position.START.next()), left.seq(), Jump.BY_EPOCH);
    return new Manifest(
        new LogId(epoch, left.position()),
        term.openingSeq(),
        left.turnoverBytes(),
        left.servedMillis(),
        left.deletesKeptFromMillis(),
        new Edit.Reclaim(left.position(), term.openingSeq()),
        new History(List.of(term), left.history().ancestors()),
        left.settings(),
        left.group(),
        left.segments(),
        left.versions(),
        left.keyRuns());
  }

  @Override
  public Extent locate(LogRecord record, Part part) {
    return part.inline() ? log.locate(record, part) : files.apply(part.blob());
  }

  @Override
  public @Nullable Journals loadedJournals(Part part) {
    return null;
  }

  @Override
  public Losses losses() {
    return losses;
  }
}
