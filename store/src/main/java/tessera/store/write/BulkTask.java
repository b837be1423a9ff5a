package tessera.store.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapPool;
import tessera.store.file.DataFile;
import tessera.store.file.FileLease;
import tessera.store.id.LogPosition;
import tessera.store.manifest.Manifest;

/** A batch with a filter, and what has been prepared for it. Belongs to the loop. */
final class BulkTask {
  enum Stage {
    /** It wants a place in the {@link WriteQueue}. */
    READY,
    QUEUED,
    FLUSHING,
    /** It wants another turn once a draft may be begun. */
    AWAITING_DRAFT,
    DRAFTING,
    /** It wants another turn once no other has a build. */
    AWAITING_BUILD,
    /** Its build waits until the state of its last turn is committed. */
    BUILD_DUE,
    BUILDING,
    /** Its file waits to be copied ahead. */
    OFFERED,
    /** Its jobs stop, and what they bring is ignored. */
    ENDED
  }

  enum Overlays {
    FEW,
    /** So many would hold up every node, so the listings are indexed ahead instead. */
    AVOIDED,
    /** That has failed, and holding up the nodes is better than a refusal. */
    UNAVOIDABLE
  }

  final WriteRequest request;

  /** Later tries of the same batch. They wait for this one to end. */
  final Deque<WriteRequest> repeats = new ArrayDeque<>();

  /** Jobs read it too. */
  volatile Stage stage = Stage.READY;

  Overlays overlays = Overlays.FEW;

  /** That of its draft and its flush. */
  HeapPool.@Nullable Account heap;

  /** How often its listings have been selected beside the flushes, since its last build. */
  int rounds;

  int builds;
  LogPosition lastTurnAt = LogPosition.START;
  @Nullable PrebuiltSegment prebuilt;
  @Nullable FileLease lease;

  /** When its client is next asked for, if it is being prepared then. */
  long checkDueNanos;

  /** Nobody waited for it at the last such check, and no repeat has come since. */
  boolean unattended;

  BulkTask(WriteRequest request) {
    this.request = request;
  }

  Batch batch() {
    return request.batch();
  }

  boolean hasPlace() {
    return stage == Stage.QUEUED || stage == Stage.FLUSHING;
  }

  boolean hasEnded() {
    return stage == Stage.ENDED;
  }

  boolean isRepeatedBy(Batch other) {
    return other.key != null && other.key.equals(batch().key) && other.digest == batch().digest;
  }

  /** It speaks for the others, or a batch that outlasts each try would never commit. */
  WriteRequest latestTry() {
    return repeats.isEmpty() ? request : repeats.getLast();
  }

  /** The files that its jobs use on this state. */
  List<DataFile> filesWith(Manifest base) {
    return prebuilt == null ? base.files() : base.filesAnd(prebuilt.file().extent().file());
  }

  /** Chooses between overlays and indexing for these targets. Before any job has them. */
  void plan(Targets targets, int mostOverlays) {
    if (overlays == Overlays.FEW && targets.unnamedCount() > mostOverlays) {
      overlays = Overlays.AVOIDED;
    }
    if (overlays == Overlays.AVOIDED) {
      targets.indexAll();
    }
  }
}
