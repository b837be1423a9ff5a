package tessera.store.write.bulk;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;
import tessera.store.file.DataFile;
import tessera.store.file.FileLease;
import tessera.store.id.LogPosition;
import tessera.store.keys.Receipt;
import tessera.store.manifest.Manifest;
import tessera.store.round.Verdict;
import tessera.store.write.Batch;
import tessera.store.write.WriteRequest;

/** A batch with a filter, and what has been prepared for it. Belongs to the loop. */
public final class BulkTask {
  public enum Stage {
    /** It wants a place in the {@code WriteQueue}. */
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

  /** Hears what becomes of it. */
  public interface Owner {
    /** Its turn has made a commit. If logging that fails, this throws as the log does. */
    void flushed(BulkTask task, BulkFlush.Result result);

    /** Ends it with what was logged for it, or for an earlier try with its key. */
    void answer(BulkTask task, Receipt receipt);

    /** Ends it. Of the refusals of several partitions, that with the lowest place counts. */
    void refuse(BulkTask task, Refusal refusal, int place);

    /** Ends it, and leaves its answer to the caller. */
    void end(BulkTask task);

    default void onTurnEnded() {}
  }

  public final WriteRequest request;
  public final Owner owner;

  /** Later tries of the same batch. They wait for this one to end. */
  public final Deque<WriteRequest> repeats = new ArrayDeque<>();

  /** Jobs read it too. */
  public volatile Stage stage = Stage.READY;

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
  public long checkDueNanos;

  /** Nobody waited for it at the last such check, and no repeat has come since. */
  public boolean unattended;

  /** Whether a turn has shown that it has much to index. A job may set it. */
  public volatile boolean needsBuild;

  Runnable onLogged = () -> {};

  public BulkTask(WriteRequest request, Owner owner) {
    this.request = request;
    this.owner = owner;
  }

  public void refuse(Refusal refusal) {
    owner.refuse(this, refusal, Verdict.Refused.AFTER_ALL_LINES);
  }

  /** Whether it was parsed for the schema of this state. */
  public boolean isFor(Manifest state) {
    return batch().schema.readsRequestsAs(state.schema());
  }

  Batch batch() {
    return request.batch();
  }

  public boolean hasPlace() {
    return stage == Stage.QUEUED || stage == Stage.FLUSHING;
  }

  public boolean hasEnded() {
    return stage == Stage.ENDED;
  }

  public boolean isRepeatedBy(Batch other) {
    return other.key != null && other.key.equals(batch().key) && other.digest == batch().digest;
  }

  /** It speaks for the others, or a batch that outlasts each try would never commit. */
  public WriteRequest latestTry() {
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

  /** Call it as its last flush is logged. One that is only judged disturbs no other's draft. */
  public void noteLogged() {
    onLogged.run();
  }
}
