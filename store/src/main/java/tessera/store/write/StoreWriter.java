package tessera.store.write;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.store.config.ConfigChange;
import tessera.store.follow.Promotion;
import tessera.store.follow.SourceStream;
import tessera.store.id.LogPosition;
import tessera.store.id.SourceOffsets;
import tessera.store.part.Blob;
import tessera.store.round.SharedState;
import tessera.store.space.NodeRoom;

/**
 * The primary's side of a store, for one epoch: it turns batches and merges into records. It never
 * decides what is committed; {@code StoreLog.commit} tells it. Belongs to the loop.
 */
public interface StoreWriter {
  /** Starts to take batches and to merge. Until then it refuses with {@code unavailable}. */
  void start();

  /**
   * Logs the first state of a new cluster, unless it has. If it cannot yet, it must be asked again.
   */
  void align(SharedState first);

  /**
   * Queues a batch for the next flush. {@code done} runs exactly once: when the batch is committed
   * and readable here, or is refused. A batch that reached the log, or whose key is in the
   * uncommitted tail, is never refused but with {@code outcome_unknown}. While merges or the
   * uncommitted tail are too far behind it refuses with {@code overloaded}.
   */
  void submit(Batch batch, Consumer<WriteOutcome> done);

  /**
   * Logs a change of the configuration, as soon as no flush is under way. {@code done} runs exactly
   * once, as for a batch. Its token names the first snapshot that has the change, if that took a
   * seq.
   */
  void reconfigure(
      ConfigChange change, @Nullable String idempotencyKey, Consumer<WriteOutcome> done);

  default void reconfigure(ConfigChange change, Consumer<WriteOutcome> done) {
    reconfigure(change, null, done);
  }

  /**
   * Gives {@code done} the answer that is committed under a key, and commits {@code settled} under
   * it if there is none. If it can do neither, the outcome is {@code outcome_unknown}.
   */
  void settle(String idempotencyKey, Consumer<WriteOutcome> done);

  /** Commits these offsets where they are higher, and gives {@code done} those that then stand. */
  void raiseOffsets(SourceOffsets reached, Consumer<WriteOutcome> done);

  /**
   * Says whether a batch could reach it and find a standby just now, which an idle log does not
   * show. It is taken to be so at first. While it is not, keys and deletes do not age.
   */
  void setReachable(boolean reachable);

  /** The logs that it copies. There are none unless the cluster is a follower. */
  List<SourceStream> streams();

  /** Only the group that orders writes has one. */
  Optional<Promotion> promotion();

  /** About what a listing takes of the index, in whichever partition. */
  long meanListingBytes();

  /** Whether no batch or change is queued, being flushed or uncommitted. */
  boolean isDrained();

  /**
   * Refuses, with {@code unavailable}, the bulk batches that are being indexed ahead or wait for
   * that. They may take far longer than a handover can wait.
   */
  void giveUpBuilds();

  /** Whether it is refusing batches because so many parts await merging. */
  boolean areMergesBehind();

  /**
   * Outputs of merges and of bulk batches that are held here and wait to be copied ahead, oldest
   * first. Each is followed by its rounds, if it has any.
   */
  List<Blob> offers();

  /**
   * Logs the merge or the batch that made this offer, soon. If much has changed in a merge's inputs
   * meanwhile, it first makes a further offer of that, and the earlier ones stand. Safe to repeat.
   */
  void logMerge(Blob offer);

  /** The offers, and the files that have been approved and whose records are not yet committed. */
  List<Blob> pendingFiles();

  /** Uses no more of the disk than a standby has, whose store could take this much in all. */
  void fitRoomTo(OptionalLong standbyBytes);

  /** Takes no change of the schema that this node of its group lacks the disk for. */
  void noteLeastRoom(@Nullable NodeRoom replica);

  /** See {@link tessera.store.identity.CommitLimit#allow}. */
  LogPosition allowCommit(LogPosition acknowledged, Runnable onRaised);

  /** Whether it would take all kinds of writes if it kept to such a standby's room. */
  boolean wouldFitIn(long standbyBytes);

  /** Logs a new group of standbys, in the cluster's own encoding. */
  void logGroup(byte[] group);

  /**
   * Logs a new reclaim point, if that frees anything: {@code unused}, or later if the limits on age
   * and pinned bytes demand it.
   *
   * @param unused no reader needs a state before this one
   */
  void reclaim(LogPosition unused);

  /** The last reclaim point that was logged, whether or not it is committed. */
  LogPosition reclaimPoint();

  /**
   * Ends the epoch: queued batches get {@code unavailable}, logged ones {@code outcome_unknown}.
   */
  void close();
}
