package tessera.store.write.copy;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.round.Attempt;
import tessera.store.round.Builders;
import tessera.store.round.CopyGoal;
import tessera.store.round.Proposal;
import tessera.store.round.RoundsEnd;
import tessera.store.round.Vote;
import tessera.store.write.copy.CopyQueues.Gathered;
import tessera.store.write.copy.CopyQueues.Never;
import tessera.store.write.copy.CopyQueues.NotYet;
import tessera.store.write.copy.CopyQueues.Whole;
import tessera.store.write.round.RoundLog;

/**
 * Copies for the group that orders a follower's writes. It chooses how far the follower goes next,
 * and with partitions it decides that round once every builder has prepared its share.
 */
public final class OrderingCopier extends Copier {
  private static final Logger LOG = LoggerFactory.getLogger(OrderingCopier.class);

  /**
   * A round takes one in so many of the records that wait. So a follower that keeps up has all the
   * source's snapshots, and one that is behind catches up however slowly it commits.
   */
  private static final int BACKLOG_DIVISOR = 4;

  private static final int MOST_RECORDS = 128;
  private static final Duration SILENT = Duration.ofSeconds(1);

  /** Where the follower goes next, and how many of the first stream's records lead there. */
  private record Step(CopyGoal goal, long seq, int records) {}

  private record Open(Attempt attempt, Step step) {}

  private final Builders builders;
  private final @Nullable RoundLog rounds;
  private @Nullable Open open;
  private @Nullable Step toImage;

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
  void breakOff() {
    super.breakOff();
    toImage = null;
    withdraw();
  }

  @Override
  void step() {
    if (open != null && !isBroken()) {
      review(open);
    }
    if (isBroken()) {
      breakOff();
      queues.first().askForImage(OptionalLong.empty());
    }
    if (queues.first().wantsImage() && toImage == null) {
      queues.first().outline().ifPresent(this::onOutline);
    }
    if (rounds == null) {
      logAlone();
    } else if (open == null) {
      logBetweenRounds();
      if (rounds.isCommitted() && tail.isSound() && builders.obstacle().isEmpty()) {
        nextStep(Math.clamp(queues.first().records().size() / BACKLOG_DIVISOR, 1, mostRecords))
            .ifPresent(this::propose);
      }
    }
  }

  /** The other streams wait until the first has chosen the round of the images. */
  private boolean isBroken() {
    return queues.isBroken() && (toImage != null || !queues.first().wantsImage());
  }

  private void onOutline(Manifest image) {
    Manifest staged = tail.staged();
    RoundsEnd end = queues.endOf(image);
    if (image.lineage().timeline() < staged.lineage().timeline()
        || image.seq() < staged.seq()
        || end.round() == 0) {
      breakOff();
      return;
    }
    LOG.info("Copying the source's snapshot {}", image.seq());
    toImage = new Step(new CopyGoal(end, /* byImage= */ true), image.seq(), 0);
    queues.all().stream().skip(1).forEach(queue -> queue.askForImage(OptionalLong.of(end.round())));
  }

  private void logAlone() {
    for (logBetweenRounds(); mayLog(); logBetweenRounds()) {
      switch (nextStep(1).map(this::gather).orElseGet(NotYet::new)) {
        case Whole(Parcel parcel) -> {
          log(parcel);
          toImage = null;
        }
        case Never _ -> breakOff();
        case NotYet _ -> {
          return;
        }
      }
    }
  }

  /** Its records are all of one epoch, which a copied {@code EPOCH} takes from the last. */
  private Optional<Step> nextStep(int most) {
    Step step = toImage;
    var seqs = new SourceSeqs(tail.staged());
    int count = 0;
    Epoch epoch = null;
    for (Copied record : queues.first().records()) {
      epoch = Objects.requireNonNullElse(epoch, record.id().epoch());
      if (++count > most || !epoch.equals(record.id().epoch()) || !queues.first().isReady(record)) {
        break;
      }
      seqs.pass(record);
      if (record.ends() != null) {
        step = new Step(new CopyGoal(record.ends(), /* byImage= */ false), seqs.last(), count);
      }
    }
    return Optional.ofNullable(step);
  }

  private Gathered gather(Step step) {
    RoundsEnd end = step.goal.ofSource();
    return step.goal.byImage() ? queues.imagesAt(end) : queues.recordsThrough(end);
  }

  private void propose(Step step) {
    if (builders.all().stream().allMatch(Builders.Builder::isAvailable)) {
      Attempt attempt = Objects.requireNonNull(rounds).newAttempt();
      open = new Open(attempt, step);
      var proposal = new Proposal(attempt, tail.staged().round() + 1, true, List.of(), step.goal);
      builders.all().forEach(builder -> builder.propose(proposal));
    }
  }

  private void review(Open round) {
    List<Vote> votes = builders.all().stream().flatMap(each -> each.vote().stream()).toList();
    if (!votes.stream().allMatch(Vote::prepared)) {
      giveUp(round.step);
    } else if (builders.all().stream().anyMatch(OrderingCopier::isGone)) {
      withdraw();
    } else if (votes.size() == builders.all().size()) {
      switch (gather(round.step)) {
        case Whole(Parcel own) -> decide(round, own);
        case Never _ -> giveUp(round.step);
        case NotYet _ -> {}
      }
    }
  }

  /** A partition that has lost its builder may need the primary to have no attempt under way. */
  private static boolean isGone(Builders.Builder builder) {
    return (builder.wasReplaced() && builder.vote().isEmpty())
        || builder.silence().compareTo(SILENT) > 0;
  }

  private void giveUp(Step step) {
    withdraw();
    if (step.records > 1) {
      mostRecords = step.records / 2;
    } else {
      breakOff();
    }
  }

  private void decide(Open round, Parcel own) {
    Epoch epoch = round.step.goal.ofSource().epoch();
    try {
      tail.append(
          Objects.requireNonNull(rounds)
              .decideCopy(round.attempt, epoch, round.step.seq, own.copy()),
          own.inlineParts());
    } catch (RecordTooLargeException tooLarge) {
      giveUp(round.step);
      return;
    }
    onApplied();
    toImage = null;
    mostRecords = Math.min(mostRecords + 1, MOST_RECORDS);
    withdraw();
  }

  private void withdraw() {
    open = null;
    builders.all().forEach(Builders.Builder::withdraw);
  }
}
