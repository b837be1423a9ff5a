package tessera.store.manifest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.Log;
import tessera.store.log.LogRecord;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Round;
import tessera.store.segment.SegmentJournals;

/**
 * One disk id's log, and the manifests that its records add up to. A replica applies a record when
 * it is committed. A primary stages it at once, to build on, and the commit only publishes it.
 */
public final class ManifestLog {
  private final StoreContext context;
  private final Log log;
  private final BlobStore blobs;
  private final ImageReader images;
  private final Consumer<Manifest> publish;
  private final ReplayParts parts = new LocalParts();
  private final Deque<Step> staged = new ArrayDeque<>();
  private volatile Manifest committed;
  private long stagedBytes;
  private long merges;

  /** The last state that {@link #publishEarly} has made from the committed one. */
  private @Nullable Manifest early;

  /**
   * What the committed {@code PREPARE} leaves, once readers may have seen that. It cannot be
   * undone, and need not be unless the primary's group loses that round.
   */
  private @Nullable IndexState appliedEarly;

  /** The rounds that readers may have seen, and that are not committed yet. */
  private final Deque<Round> shownEarly = new ArrayDeque<>();

  private boolean hasShownGivenUpRound;

  private record Step(
      Manifest after, int recordBytes, boolean mergesSegments, @Nullable LogRecord publish) {}

  /** Publishes the checkpoint, and then each manifest that is committed. */
  public ManifestLog(
      StoreContext context,
      Log log,
      BlobStore blobs,
      ImageReader images,
      Manifest checkpoint,
      Consumer<Manifest> publish) {
    this.context = context;
    this.log = log;
    this.blobs = blobs;
    this.images = images;
    this.publish = publish;
    this.committed = checkpoint;
    blobs.advanceTo(checkpoint.id(), checkpoint.lineage().role());
    publish.accept(checkpoint);
  }

  public Log log() {
    return log;
  }

  /** Any thread. */
  public Manifest committed() {
    return committed;
  }

  /** The state after the last record that was staged. */
  public Manifest staged() {
    return staged.isEmpty() ? committed : staged.getLast().after;
  }

  /** The size of the records that are staged. */
  public long stagedBytes() {
    return stagedBytes;
  }

  /** If so it commits no more, since it cannot take that round out of its segments. */
  public boolean hasShownGivenUpRound() {
    return hasShownGivenUpRound;
  }

  /** How many merges of segments it has committed. */
  public long merges() {
    return merges;
  }

  public Epoch epochAt(LogPosition position) {
    if (position.isAfter(log.last().position())) {
      throw new IllegalArgumentException("the log ends at " + log.last() + ", before " + position);
    }
    return position.isAfter(committed.position())
        ? log.epochAt(position)
        : committed.history().epochAt(position);
  }

  /** Whether its record would leave the room that must stay free. */
  public boolean fits(Edit edit) {
    return onlyDeletes(edit)
        ? context.space().fitsDeletes(inlineBytes(edit))
        : context.space().fitsListings(inlineBytes(edit), edit.patchBytes());
  }

  /**
   * Whether the parts of any log file could still be moved out of it, the edit's own included.
   * Otherwise no deletes would free that file, short of all its listings.
   */
  boolean leavesRoomToFreeALogFile(Edit edit) {
    long partsBytes = inlineBytes(edit);
    return onlyDeletes(edit)
        || context
            .space()
            .leavesRoomToMove(partsBytes, Math.max(partsBytes, staged().mostBytesInALogFile()));
  }

  private static long inlineBytes(Edit edit) {
    return edit.parts().stream().filter(Part::inline).mapToLong(Part::lengthBytes).sum();
  }

  private static boolean onlyDeletes(Edit edit) {
    return edit.patchBytes() == 0
        && edit.parts().stream().noneMatch(part -> part.id().kind() == PartId.Kind.SEGMENT);
  }

  public void append(LogRecord record, boolean isCommitted) {
    if (!record.needs().stream().allMatch(blobs::holds)) {
      throw new IllegalStateException("record " + record.id() + " needs " + record.needs());
    }
    long patchBytes = record.edit().patchBytes();
    try {
      if (record.edit() instanceof Edit.Commit commit && commit.onlyFrees()) {
        // It may be the way to get spent ballast back. There can be many, so it spends none.
        log.append(record, isCommitted);
      } else if (record.carriesData()) {
        context.space().requireBallast("the log");
        context.space().holdForPatches(patchBytes, record.bytes().length);
        log.append(record, isCommitted);
      } else {
        context
            .space()
            .writeEvenIfFull(record.bytes().length, () -> log.append(record, isCommitted));
      }
    } catch (DiskFullException full) {
      context.absorb(full);
      throw full;
    }
    context.space().took(record.bytes().length);
    context.space().tookPatches(patchBytes);
    record.needs().forEach(blobs::claim);
    blobs.expectCommit(record.id().position(), record.needs());
  }

  public void truncateAfter(LogPosition position) {
    if (committed.position().isAfter(position) || !staged.isEmpty()) {
      throw new IllegalStateException("the records after " + position + " have been applied");
    }
    if (log.last().position().isAfter(position)) {
      context.space().writeEvenIfFull(0, () -> log.truncateAfter(position));
    }
  }

  /** Applies the rest of the log without publishing it. */
  void stage() {
    while (log.last().position().isAfter(staged().position())) {
      staged.add(next(staged()));
      stagedBytes += staged.getLast().recordBytes;
    }
  }

  /** Undoes the staging, deletes and patches included. The records stay in the log. */
  void unstage() {
    staged.clear();
    stagedBytes = 0;
    IndexState seen = appliedEarly == null ? committed.index() : appliedEarly;
    Stream.concat(seen.segments().stream(), seen.versions().stream())
        .forEach(each -> each.live().truncate());
  }

  /**
   * Gives the state after each {@code PUBLISH} that is staged, and commits nothing. The primary has
   * committed those rounds, so any later builder will publish the same listings at the same seqs.
   * Other staged records may yet be dropped, and are left out.
   */
  public void publishEarly(Consumer<Manifest> readers) {
    for (Step step : staged) {
      Manifest before = early == null ? committed : early;
      if (step.publish == null || step.after.round() <= before.round()) {
        continue;
      }
      Edit.Publish edit = (Edit.Publish) step.publish.edit();
      if (!hasAllFor(edit, before, step.after)) {
        return;
      }
      if (edit.appliesPrepared()) {
        appliedEarly = step.after.index();
      }
      early = Replay.applyInPlace(before, step.publish, parts);
      if (!shownEarly.contains(edit.round())) {
        shownEarly.add(edit.round());
      }
      readers.accept(early);
    }
  }

  /** A deposed builder may not know that the records on which a round rests are committed. */
  private static boolean hasAllFor(Edit.Publish edit, Manifest before, Manifest after) {
    if (edit.round().isCopy() || edit.round().firstSeq() != before.seq() + 1) {
      return false;
    }
    Prepared pending = before.prepared();
    if (edit.appliesPrepared()) {
      return pending != null && pending.attempt().equals(edit.round().attempt());
    }
    return before.isIndexedFor(after.schema());
  }

  public void commit(LogPosition position) {
    if (position.isAfter(log.last().position())) {
      throw new IllegalArgumentException("the log ends at " + log.last() + ", before " + position);
    }
    while (position.isAfter(committed.position())) {
      Step step = staged.isEmpty() ? next(committed) : takeStaged();
      committed = step.after;
      early = null;
      if (step.publish != null) {
        appliedEarly = null;
        shownEarly.poll();
      }
      merges += step.mergesSegments ? 1 : 0;
      blobs.advanceTo(step.after.id(), step.after.lineage().role());
      publish.accept(step.after);
    }
  }

  private Step takeStaged() {
    stagedBytes -= staged.element().recordBytes;
    return staged.remove();
  }

  private Step next(Manifest before) {
    LogRecord record = log.read(before.position().next());
    requireWhatWasShown(record, before);
    boolean mergesSegments =
        record.edit().unwrapped() instanceof Edit.Merge merge
            && merge.kind() == PartId.Kind.SEGMENT;
    return new Step(
        Replay.apply(before, record, parts),
        record.bytes().length,
        mergesSegments,
        record.edit() instanceof Edit.Publish ? record : null);
  }

  private void requireWhatWasShown(LogRecord record, Manifest before) {
    Optional<Round> shown =
        shownEarly.stream().filter(round -> round.number() == before.round() + 1).findAny();
    boolean replacesIt =
        record.edit() instanceof Edit.Publish publish
            ? !shown.equals(Optional.of(publish.round()))
            : record.edit() instanceof Edit.Align;
    if (shown.isPresent() && replacesIt) {
      hasShownGivenUpRound = true;
      throw new CorruptDataException("the index in memory", "has a round that was given up");
    }
  }

  private final class LocalParts implements ReplayParts {
    @Override
    public Extent locate(LogRecord record, Part part) {
      return part.inline() ? log.locate(record, part) : blobs.locate(part.blob());
    }

    @Override
    public @Nullable SegmentJournals loadedJournals(Part part) {
      return part.inline() ? null : blobs.takeJournals(part.blob());
    }

    @Override
    public ImageReader images() {
      return images;
    }

    @Override
    public @Nullable IndexState appliedEarly(long round) {
      return round == committed.round() + 1 ? appliedEarly : null;
    }
  }
}
