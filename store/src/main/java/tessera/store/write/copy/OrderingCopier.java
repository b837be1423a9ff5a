package tessera.store.write.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.id.GroupId;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.round.Attempt;
import tessera.store.round.Builders;
import tessera.store.round.CopyGoal;
import tessera.store.round.Proposal;
import tessera.store.round.RoundsEnd;
import tessera.store.round.Vote;
import tessera.store.write.round.RoundLog;

/**
 * Copies the log of the group that orders the source's writes. With partitions it decides each of
 * the follower's rounds, once every builder has prepared its share.
 */
public final class OrderingCopier extends Copier {
  private static final Logger LOG = LoggerFactory.getLogger(OrderingCopier.class);

  /**
   * A round takes one in so many of the records that wait. So a follower that keeps up has all the
   * source's snapshots, and one that is behind catches up however slowly it commits.
   */
  private static final int BACKLOG_DIVISOR = 4;

  private static final int MOST_RECORDS = 128;

  /** The round that is being voted on. It has no records if it is by image. */
  private record Open(Attempt attempt, CopyGoal goal, List<LogRecord> records) {}

  private final Builders builders;
  private final @Nullable RoundLog rounds;
  private @Nullable Open open;
  private @Nullable Manifest outline;

  /** It halves when a partition cannot take so many, and grows back by one a round. */
  private int mostRecords = MOST_RECORDS;

  /** {@code rounds} is null with one partition. */
  public OrderingCopier(
      StoreContext context,
      LogTail tail,
      BlobStore blobs,
      GroupId group,
      Builders builders,
      @Nullable RoundLog rounds) {
    super(context, tail, blobs, group);
    this.builders = builders;
    this.rounds = rounds;
  }

  @Override
  public void close() {
    super.close();
    withdraw();
  }

  @Override
  void step() {
    if (queue.isBroken()) {
      withdraw();
      outline = null;
      queue.askForImage(OptionalLong.empty());
    }
    if (queue.wantsImage() && outline == null) {
      queue.outline().ifPresent(this::onOutline);
    }
    if (open != null) {
      review(open);
    }
    if (open == null) {
      logBetweenRounds();
      begin();
    }
  }

  private void onOutline(Manifest image) {
    Manifest staged = tail.staged();
    if (image.lineage().timeline() < staged.lineage().timeline()
        || image.seq() < staged.seq()
        || (rounds != null && image.round() == 0)) {
      queue.breakOff();
    } else {
      LOG.info("Copying the source's snapshot {}", image.seq());
      outline = image;
    }
  }

  private void begin() {
    if (rounds == null) {
      if (outline != null && queue.isImageReady()) {
        log(queue.imageParcel(outline.lineage().timeline()));
        outline = null;
      }
    } else if (rounds.isCommitted() && tail.isSound() && builders.obstacle().isEmpty()) {
      if (outline != null) {
        propose(new CopyGoal(outline.roundsEnd(), /* byImage= */ true), List.of());
      } else {
        List<LogRecord> records = nextRecords();
        if (!records.isEmpty()) {
          var end = RoundsEnd.of(((Edit.Decide) records.getLast().edit()).round());
          propose(new CopyGoal(end, /* byImage= */ false), records);
        }
      }
    }
  }

  /** They begin and end with a round. */
  private List<LogRecord> nextRecords() {
    List<LogRecord> records =
        new ArrayList<>(
            queue
                .all()
                .limit(Math.clamp(queue.size() / BACKLOG_DIVISOR, 1, mostRecords))
                .takeWhile(each -> !(each.edit() instanceof Edit.Lead) && queue.isReady(each))
                .toList());
    while (!records.isEmpty() && !(records.getLast().edit() instanceof Edit.Decide)) {
      records.removeLast();
    }
    return records;
  }

  private void propose(CopyGoal goal, List<LogRecord> records) {
    if (builders.all().stream().allMatch(Builders.Builder::isAvailable)) {
      Attempt attempt = Objects.requireNonNull(rounds).newAttempt();
      open = new Open(attempt, goal, records);
      var proposal = new Proposal(attempt, tail.staged().round() + 1, true, List.of(), goal);
      builders.all().forEach(builder -> builder.propose(proposal));
    }
  }

  private void review(Open round) {
    List<Vote> votes = builders.all().stream().flatMap(each -> each.vote().stream()).toList();
    if (!votes.stream().allMatch(Vote::prepared)) {
      giveUp(round);
    } else if (builders.all().stream()
        .anyMatch(each -> each.wasReplaced() && each.vote().isEmpty())) {
      withdraw();
    } else if (votes.size() == builders.all().size()
        && (!round.goal.byImage() || queue.isImageReady())) {
      try {
        decide(round);
      } catch (RecordTooLargeException tooLarge) {
        giveUp(round);
      }
    }
  }

  private void giveUp(Open round) {
    withdraw();
    if (round.records.size() > 1) {
      mostRecords = round.records.size() / 2;
    } else {
      outline = null;
      queue.breakOff();
      queue.askForImage(OptionalLong.empty());
    }
  }

  private void decide(Open round) {
    Parcel own =
        outline == null
            ? queue.parcelOf(round.records)
            : queue.imageParcel(outline.lineage().timeline());
    Edit decision =
        Objects.requireNonNull(rounds).decideCopy(round.attempt, round.goal.ofSource(), own.copy());
    tail.append(decision, own.inlineParts());
    queue.onApplied();
    outline = null;
    mostRecords = Math.min(mostRecords + 1, MOST_RECORDS);
    withdraw();
  }

  private void withdraw() {
    open = null;
    builders.all().forEach(Builders.Builder::withdraw);
  }
}
