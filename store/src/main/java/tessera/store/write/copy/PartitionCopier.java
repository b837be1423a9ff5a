package tessera.store.write.copy;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.id.GroupId;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Prepared;
import tessera.store.round.Attempt;
import tessera.store.round.CopyGoal;
import tessera.store.round.RoundsEnd;
import tessera.store.round.Vote;

/**
 * Copies the log of one of the source's partitions, as far as its own primary proposes. It votes
 * against a round that its stream does not lead to, or that is too large for one record.
 */
public final class PartitionCopier extends Copier {
  /** The latest attempt at the next round. */
  private static final class Ballot {
    final Attempt attempt;
    final CopyGoal goal;
    final Consumer<Vote> onVote;
    boolean isLogged;
    @Nullable Vote vote;

    Ballot(Attempt attempt, CopyGoal goal, Consumer<Vote> onVote) {
      this.attempt = attempt;
      this.goal = goal;
      this.onVote = onVote;
    }

    void cast(boolean prepared) {
      vote = new Vote(attempt, prepared, List.of());
      onVote.accept(vote);
    }
  }

  private @Nullable Ballot ballot;

  public PartitionCopier(StoreContext context, LogTail tail, BlobStore blobs, GroupId group) {
    super(context, tail, blobs, group);
  }

  /** The attempt is after any other that this log or this leader knows of. */
  public void propose(Attempt attempt, CopyGoal goal, Consumer<Vote> onVote) {
    ballot = new Ballot(attempt, goal, onVote);
    if (goal.byImage()) {
      queues.all().forEach(queue -> queue.askForImage(OptionalLong.of(goal.ofSource().round())));
    } else {
      queues.all().stream().filter(CopyQueue::wantsImage).forEach(CopyQueue::restart);
    }
    advance();
  }

  public Optional<Attempt> attempt() {
    return Optional.ofNullable(ballot).map(latest -> latest.attempt);
  }

  public Optional<Vote> vote() {
    return Optional.ofNullable(ballot).map(latest -> latest.vote);
  }

  public void onPublished() {
    ballot = null;
    onApplied();
  }

  @Override
  void step() {
    logBetweenRounds();
    Ballot open = ballot;
    if (open == null || open.vote != null) {
      return;
    }
    if (open.isLogged) {
      Prepared committed = tail.committed().prepared();
      if (committed != null && committed.attempt().equals(open.attempt)) {
        open.cast(true);
      }
    } else if (queues.isBroken()) {
      open.cast(false);
    } else {
      RoundsEnd end = open.goal.ofSource();
      switch (open.goal.byImage() ? queues.imagesAt(end) : queues.recordsThrough(end)) {
        case CopyQueues.Whole(Parcel parcel) -> prepare(open, parcel);
        case CopyQueues.Never _ -> {
          if (open.goal.byImage()) {
            breakOff();
          }
          open.cast(false);
        }
        case CopyQueues.NotYet _ -> {}
      }
    }
  }

  private void prepare(Ballot open, Parcel parcel) {
    try {
      tail.prepare(open.attempt, parcel.copy(), parcel.inlineParts());
      open.isLogged = true;
    } catch (RecordTooLargeException tooLarge) {
      open.cast(false);
    }
  }
}
