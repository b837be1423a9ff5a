package tessera.store.recovery;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.keys.KeyLosses;
import tessera.store.log.Edit;
import tessera.store.log.Log;
import tessera.store.log.LogRecord;
import tessera.store.log.SeqJump;
import tessera.store.manifest.EpochHistory;
import tessera.store.manifest.FollowState;
import tessera.store.manifest.ImageReader;
import tessera.store.manifest.LogState;
import tessera.store.manifest.LostParts;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Replay;
import tessera.store.manifest.ReplayParts;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.segment.SegmentJournals;

/**
 * What a checkpoint and all of its log add up to, less some lost parts. No other node has that
 * state, so it begins a history of its own: no earlier record or token is part of it.
 */
public final class Salvage implements ReplayParts {
  private final Log log;
  private final Function<Blob, Extent> files;
  private final LostParts lostParts;

  public Salvage(Log log, Function<Blob, Extent> files, LostParts lostParts) {
    this.log = log;
    this.files = files;
    this.lostParts = lostParts;
  }

  /**
   * Takes an epoch that {@link SeqJump} chose. Unless it is for a new cluster, it throws {@link
   * SharedHistoryException} for a log that follows, has followed or has been fenced. A partition
   * serves only in a new cluster anyway.
   */
  public Manifest from(Manifest checkpoint, Epoch epoch, GroupId group, boolean isNewCluster) {
    Manifest left = Replay.applyRest(checkpoint, log, this);
    boolean isShared = left.log().following().lineage().isShared();
    if (isShared && !isNewCluster && !group.isPartitioned()) {
      throw new SharedHistoryException();
    }
    var start = new LogId(epoch, LogPosition.START.next());
    // A partition has no seqs of its own, so it is before them all until a new cluster aligns it.
    var term =
        group.isPartitioned()
            ? new EpochHistory.Term(start, 0, SeqJump.NONE)
            : new EpochHistory.Term(start, left.seq(), SeqJump.BY_EPOCH);
    // Only a round without an epoch tells it from a partition that is new: see RoundsEnd.
    long round = group.isPartitioned() ? Math.max(1, left.round()) : left.round();
    return new Manifest(
        new LogState(
            new LogId(epoch, left.position()),
            term.openingSeq(),
            left.turnoverBytes(),
            left.servedMillis(),
            new Edit.Reclaim(left.position(), term.openingSeq()),
            new EpochHistory(List.of(term), left.history().ancestors(), List.of()),
            left.group(),
            left.keyRuns(),
            round,
            left.log().untrimmed(),
            KeyLosses.at(left.servedMillis()),
            left.log().offsets(),
            FollowState.NONE),
        left.settings(),
        left.index().withoutChangesThrough(Math.max(left.seq(), term.openingSeq())));
  }

  @Override
  public Extent locate(LogRecord record, Part part) {
    return part.inline() ? log.locate(record, part) : files.apply(part.blob());
  }

  @Override
  public @Nullable SegmentJournals loadedJournals(Part part) {
    return null;
  }

  @Override
  public LostParts lostParts() {
    return lostParts;
  }

  @Override
  public ImageReader images() {
    return CheckpointCodec::readCopied;
  }
}
