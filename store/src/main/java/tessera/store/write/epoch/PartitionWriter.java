package tessera.store.write.epoch;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.store.blob.BlobStore;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.SlowSteps;
import tessera.store.follow.Promotion;
import tessera.store.id.GroupId;
import tessera.store.id.SourceOffsets;
import tessera.store.log.SeqJump;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Prepared;
import tessera.store.read.SnapshotRegistry;
import tessera.store.round.Attempt;
import tessera.store.round.CommitPace;
import tessera.store.round.CopyGoal;
import tessera.store.round.KeptBatch;
import tessera.store.round.LinesAhead;
import tessera.store.round.PartitionReport;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.round.SharedState;
import tessera.store.round.Vote;
import tessera.store.write.Batch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.copy.Copier;
import tessera.store.write.copy.PartitionCopier;
import tessera.store.write.round.Ballot;
import tessera.store.write.round.BulkVoter;
import tessera.store.write.round.ParsedShares;
import tessera.store.write.round.RoundRunner;

/**
 * A builder's writer. It votes on the primary's proposals, and publishes the rounds that the
 * primary has committed, each on top of the one before. It has no seqs, clock or configuration of
 * its own.
 *
 * <p>It drops what it cannot use, and the primary learns from its {@link #report} what to send
 * again.
 */
public final class PartitionWriter extends LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionWriter.class);

  /** Lines that were held back are parsed again if no proposal comes for this long. */
  private static final Duration KEEP_PARSED = Duration.ofSeconds(2);

  private final GroupId group;
  private final int partition;
  private final ParsedShares shares;
  private final SlowSteps slowVotes =
      new SlowSteps("votes", RoundRunner.SLOW, context.jobs()::nanos);
  private final BulkVoter bulk = new BulkVoter(bulkFlusher);

  /** The latest attempt at the next round. */
  private @Nullable Ballot ballot;

  private long proposedNanos;
  private long wantedFloor = PartitionReport.NO_RISE;
  private boolean isOutrunningAStandby;
  private @Nullable String loss;

  public PartitionWriter(
      StoreContext context, LogTail tail, SnapshotRegistry kept, BlobStore blobs, GroupId group) {
    super(context, tail, kept, blobs, group.partitions());
    this.group = group;
    this.partition = group.partition();
    this.shares = new ParsedShares(context.jobs());
  }

  /** Publishes those of these committed rounds that come next. */
  public void deliver(List<Round> rounds) {
    for (Round round : rounds) {
      if (isNext(round.number())) {
        publish(round);
      }
    }
    advance();
  }

  /**
   * Gives {@code onVote} its vote, unless the proposal is of no use or a later one overtakes it.
   */
  public void propose(Proposal proposal, Consumer<Vote> onVote) {
    if (!isNext(proposal.round()) || isOvertaken(proposal.attempt())) {
      return;
    }
    CopyGoal goal = proposal.copy();
    if (goal != null) {
      partitionCopier().ifPresent(own -> own.propose(proposal.attempt(), goal, onVote));
    }
    if (goal != null || !isOwnWriter()) {
      return;
    }
    if (SeqJump.isForcedBetween(
        tail.staged().history().lastRoundEpoch(),
        tail.staged().lineage().tokenEpoch(proposal.attempt().epoch()))) {
      // A forced primary begins with an empty round. In its place this log has one that was given
      // up.
      loss = "its log has a round that a forced recovery gave up";
      return;
    }
    if (!shares.hasLinesOf(proposal, tail.staged().schema())) {
      return;
    }
    endBallot();
    bulk.onProposal(proposal);
    noteRequest();
    proposedNanos = context.jobs().nanos();
    Ballot next =
        new Ballot(context, tail, bulk, proposal, slowVotes.start(), onVote, this::advance);
    ballot = next;
    shares.read(
        proposal,
        tail.staged().schema(),
        batches -> {
          batches.stream().filter(batch -> !batch.isBulk()).forEach(bulkFlusher::note);
          next.start(batches.stream().map(this::admit).toList());
        });
  }

  public void parseAhead(List<LinesAhead> lines) {
    if (phase == Phase.SERVING) {
      proposedNanos = context.jobs().nanos();
      shares.readAhead(lines, tail.staged().schema());
    }
  }

  /** Gives up the work on batches with filters that the primary no longer wants. */
  public void keepOnly(KeptBatch kept) {
    bulk.keepOnly(kept);
  }

  /** The vote that it has cast on an attempt, if that is still its latest. */
  public Optional<Vote> voteOn(Attempt attempt) {
    return Optional.ofNullable(ballot)
        .flatMap(Ballot::vote)
        .or(() -> partitionCopier().flatMap(PartitionCopier::vote))
        .filter(vote -> vote.attempt().equals(attempt));
  }

  public long loggedRound() {
    return tail.staged().round();
  }

  public PartitionReport report(CommitPace pace) {
    return new PartitionReport(
        loggedRound(),
        tail.committed().round(),
        latestAttempt().orElse(null),
        merges.isBehind(),
        bulk.isPreparing(),
        wantedFloor,
        merges.reindexReport(tail.committed()),
        tail.staged().roundsEnd(),
        pace,
        meanListingBytes());
  }

  /**
   * Why it cannot publish the next round, if it has been given one that its log does not lead to.
   */
  public Optional<String> loss() {
    return Optional.ofNullable(loss);
  }

  @Override
  public void align(SharedState first) {
    long before = tail.staged().seq();
    super.align(first);
    if (tail.staged().seq() > before) {
      loss = null;
    }
  }

  /** While so, it refuses batches, so that a standby which is falling behind stays fresh. */
  public void setOutrunningAStandby(boolean isOutrunning) {
    isOutrunningAStandby = isOutrunning;
  }

  @Override
  public void submit(Batch batch, Consumer<WriteOutcome> done) {
    refuseAsBuilder(done);
  }

  @Override
  public void reconfigure(ConfigChange change, @Nullable String key, Consumer<WriteOutcome> done) {
    refuseAsBuilder(done);
  }

  @Override
  public void settle(String key, Consumer<WriteOutcome> done) {
    refuseAsBuilder(done);
  }

  @Override
  public void raiseOffsets(SourceOffsets reached, Consumer<WriteOutcome> done) {
    refuseAsBuilder(done);
  }

  @Override
  public Optional<Promotion> promotion() {
    return Optional.empty();
  }

  @Override
  Copier newCopier() {
    return new PartitionCopier(context, tail, blobs, group);
  }

  /** Served time is the primary's to count. */
  @Override
  public void setReachable(boolean reachable) {}

  /** A committed {@code PREPARE} passes to the successor with the log. */
  @Override
  public boolean isDrained() {
    return phase == Phase.CLOSED
        || ((ballot == null || ballot.vote().isPresent())
            && tail.committed().round() == tail.staged().round());
  }

  @Override
  public void giveUpBuilds() {}

  /**
   * A {@code PREPARE} names positions in the segments, so merges wait for its round to end. They
   * are logged right behind each {@code PUBLISH}, and so no stream of rounds can starve them.
   */
  @Override
  void advance() {
    copier().ifPresent(Copier::advance);
    if (phase == Phase.SERVING
        && isOwnWriter()
        && tail.staged().prepared() == null
        && (ballot == null || !ballot.isFlushing())
        && !bulk.isFlushing()) {
      repairNamesakes();
      merges.logReady(bulkFlusher.heldParts());
      sweeper.logReady(servedMillis());
      bulkFlusher.advance();
    }
  }

  @Override
  void release() {
    if (ballot != null) {
      ballot.release();
    }
  }

  @Override
  void onTick() {
    boolean objects = !tail.committed().isReadable() || floorKeeper.objectsToClock(tail.staged());
    wantedFloor = objects ? PartitionReport.NO_RISE : 0;
    if (ballot == null && context.jobs().nanos() - proposedNanos > KEEP_PARSED.toNanos()) {
      shares.clear();
    }
  }

  @Override
  void onFloorDue(long floor) {
    wantedFloor = floor;
  }

  @Override
  void endWork() {
    endBallot();
    bulk.dropAll();
    shares.clear();
  }

  @Override
  long servedMillis() {
    return tail.staged().servedMillis();
  }

  private boolean isNext(long round) {
    return phase == Phase.SERVING && tail.isSound() && round == tail.staged().round() + 1;
  }

  /** The attempt that is prepared may have been acknowledged, so an earlier one must not end it. */
  private boolean isOvertaken(Attempt attempt) {
    Prepared pending = tail.staged().prepared();
    return (pending != null && pending.attempt().isAfter(attempt))
        || latestAttempt().filter(latest -> !attempt.isAfter(latest)).isPresent();
  }

  private Optional<Attempt> latestAttempt() {
    return ballot != null
        ? Optional.of(ballot.proposal().attempt())
        : partitionCopier().flatMap(PartitionCopier::attempt);
  }

  private Optional<PartitionCopier> partitionCopier() {
    return copier().map(PartitionCopier.class::cast);
  }

  private void publish(Round round) {
    Prepared pending = tail.staged().prepared();
    boolean applies = round.prepared().contains(partition);
    boolean isPrepared = pending != null && pending.attempt().equals(round.attempt());
    if ((applies && !isPrepared) || round.firstSeq() != tail.staged().seq() + 1) {
      stopAt(round);
      return;
    }
    Config config = round.config();
    if (config != null && !tail.staged().isIndexedFor(Schema.parse(config.schema()))) {
      // A log that was recovered may lack merges that an earlier builder reported. They are made
      // again, and the round is delivered until then.
      return;
    }
    Schema nextSchema = tail.staged().nextSchema();
    try {
      tail.publish(round, applies);
    } catch (DiskFullException evenWithBallast) {
      return;
    }
    loss = null;
    shares.endRound(round, settledBy(round));
    endBallot();
    bulk.endTurn();
    partitionCopier().ifPresent(PartitionCopier::onPublished);
    takeUpRole();
    if (!Objects.equals(nextSchema, tail.staged().nextSchema()) || !isOwnWriter()) {
      // What was indexed ahead would lack the edition that this partition is to report as done.
      bulk.dropAll();
    }
  }

  /** To publish the round without its lines would tear its batches. */
  private void stopAt(Round round) {
    if (loss == null) {
      loss =
          "its log lacks the writes of round %d, which the primary has committed"
              .formatted(round.number());
      LOG.error(
          "Partition {} stops here: {}. Unless another builder has taken over, bring back a node that has them, or see `tessera recover --new-cluster`",
          partition,
          loss);
    }
  }

  private Set<Long> settledBy(Round round) {
    return ballot == null || !ballot.proposal().attempt().equals(round.attempt())
        ? Set.of()
        : ballot.proposal().entries().stream()
            .map(Proposal.Entry::batchId)
            .collect(Collectors.toSet());
  }

  private void endBallot() {
    if (ballot != null) {
      ballot.stop();
      ballot = null;
    }
  }

  /** Gives the batch, or one that is only its refusal. */
  private Batch admit(Batch batch) {
    Refusal objection = batch.refusal == null ? objectionTo(batch) : null;
    return objection == null ? batch : batch.refusedFor(objection);
  }

  private @Nullable Refusal objectionTo(Batch batch) {
    if (context.space().takesOnlyDeletes() && !batch.onlyDeletes()) {
      return UNAVAILABLE.because(
          "the disks of partition " + partition + " are nearly full; it takes only deletes");
    } else if (tail.isFull() || isOutrunningAStandby) {
      return OVERLOADED.because("the standbys of partition " + partition + " are behind");
    }
    return merges.isBehind()
        ? OVERLOADED.because("merges are behind in partition " + partition)
        : batch.objectionUnder(tail.staged().config().formats());
  }

  private void refuseAsBuilder(Consumer<WriteOutcome> done) {
    var refusal = new WriteOutcome.Refused(UNAVAILABLE, "this node is a builder, not the primary");
    context.jobs().later(() -> done.accept(refusal));
  }
}
