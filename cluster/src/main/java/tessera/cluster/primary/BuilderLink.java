package tessera.cluster.primary;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.group.Leader;
import tessera.cluster.group.Member;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.round.Attempt;
import tessera.store.round.Builders;
import tessera.store.round.KeptBatch;
import tessera.store.round.LinesAhead;
import tessera.store.round.PartitionReport;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.round.RoundsEnd;
import tessera.store.round.Vote;

/**
 * Gets the committed rounds and the latest proposal to one partition's builder, whichever node that
 * is. Nothing is sent again for a timeout, which would choke a slow link. A question follows it on
 * the same connection, and the answer shows whether it was lost.
 */
final class BuilderLink implements Builders.Builder {
  private static final Logger LOG = LoggerFactory.getLogger(BuilderLink.class);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration SILENT = Duration.ofMillis(250);
  private static final Duration BEFORE_ALARM = Duration.ofSeconds(5);
  private static final int MOST_QUESTIONS = 256;

  /** A builder publishes all the rounds of one message in one step of its loop. */
  private static final int MOST_ROUNDS_IN_FLIGHT = 512;

  /** A question in line, with what had been sent before it. */
  private record Question(long id, long deliveredRound, @Nullable Attempt attempt) {}

  private final LocalNode self;
  private final LongSupplier confirmedAt;
  private final GroupId group;
  private final PrimaryLease lease;
  private final IntervalTimer polling;
  private final IntervalTimer complaints;
  private final Deque<Question> questions = new ArrayDeque<>();

  /** By batch, the last round for which the builder should have its lines. */
  private final Map<Long, Long> knownUntilRound = new HashMap<>();

  private @Nullable Leader builder;
  private PartitionReport report = PartitionReport.NONE;

  /** The question that the report answers, or the last one to the builder before. */
  private long reportId;

  /** A late answer to an earlier run of this node may have a higher id. */
  private long lastAskedId;

  private boolean hasReported;
  private boolean isAble;
  private boolean hasOtherRound;
  private boolean lacksTrimmedRound;
  private long ableAt;

  /** Since when a builder that can commit has been at a round that this log does not go on from. */
  private OptionalLong atOddsSince = OptionalLong.empty();

  private long deliveredRound;
  private long publishedRound;
  private @Nullable Proposal proposal;
  private Epoch proposedIn = Epoch.NONE;
  private @Nullable Vote vote;

  BuilderLink(LocalNode self, GroupId group, PrimaryLease lease, LongSupplier confirmedAt) {
    this.lease = lease;
    this.self = self;
    this.confirmedAt = confirmedAt;
    this.group = group;
    this.polling = new IntervalTimer(self, POLL);
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
    this.ableAt = self.now();
  }

  @Override
  public boolean isAvailable() {
    return isAble && !self.passed(SILENT, ableAt);
  }

  @Override
  public Duration silence() {
    return Duration.ofNanos(self.now() - ableAt);
  }

  @Override
  public PartitionReport report() {
    return report;
  }

  @Override
  public long publishedRound() {
    return publishedRound;
  }

  @Override
  public Epoch epoch() {
    return builder == null ? Epoch.NONE : builder.epoch();
  }

  @Override
  public void sendAhead(List<LinesAhead> lines) {
    if (isAvailable()) {
      lines.forEach(each -> knownUntilRound.put(each.batchId(), each.lastRound()));
      send(new RoundMessage.SendAhead(lines));
    }
  }

  @Override
  public void propose(Proposal next) {
    proposal = next;
    proposedIn = epoch();
    vote = null;
    deliver();
    send(new RoundMessage.Propose(withoutKnownLines(next)));
  }

  private Proposal withoutKnownLines(Proposal whole) {
    knownUntilRound.values().removeIf(last -> last < whole.round());
    List<Proposal.Entry> entries = new ArrayList<>();
    for (Proposal.Entry entry : whole.entries()) {
      boolean isKnown = knownUntilRound.put(entry.batchId(), whole.round()) != null;
      entries.add(
          isKnown ? new Proposal.Entry(entry.batchId(), null, entry.supposedRefused()) : entry);
    }
    return new Proposal(whole.attempt(), whole.round(), whole.prepares(), entries, whole.copy());
  }

  @Override
  public Optional<Vote> vote() {
    return Optional.ofNullable(vote);
  }

  @Override
  public Epoch proposedIn() {
    return proposedIn;
  }

  @Override
  public void withdraw() {
    proposal = null;
    vote = null;
  }

  /** If the builder has a round that this log lacks, this primary is deposed or has lost writes. */
  Optional<String> contradiction() {
    RoundsEnd logged = report.logged();
    if (logged != null && logged.isSalvaged()) {
      return Optional.of(group + " has given up a piece, so run `tessera recover --new-cluster`");
    }
    return hasOtherRound
        ? Optional.of(group + " has writes that the primary lacks")
        : Optional.empty();
  }

  Optional<String> loss() {
    return lacksTrimmedRound ? Optional.of(group + " has lost writes") : contradiction();
  }

  boolean isIdle() {
    return proposal == null && vote == null;
  }

  void tick(@Nullable KeptBatch kept) {
    Leader named = self.directory().leader(group).orElse(null);
    boolean isNew = named != null && !named.equals(builder);
    if (isNew) {
      builder = named;
      report = report.onlyRoom();
      reportId = self.nextId();
      hasReported = false;
      hasOtherRound = false;
      lacksTrimmedRound = false;
      isAble = false;
      atOddsSince = OptionalLong.empty();
      proposal = null;
      questions.clear();
      knownUntilRound.clear();
    }
    if (polling.isDue() || isNew) {
      ask(kept);
    }
  }

  /**
   * Sends the committed rounds that the builder has not been sent. Without a lease, a forced
   * recovery may have given them up.
   */
  void deliver() {
    List<Round> rounds = self.store().rounds().untrimmed();
    long lacked = self.store().rounds().committed() - deliveredRound;
    long due = Math.min(lacked, report.loggedRound() + MOST_ROUNDS_IN_FLIGHT - deliveredRound);
    if (hasReported && !hasOtherRound && lease.isHeld() && 0 < due && lacked <= rounds.size()) {
      int first = rounds.size() - (int) lacked;
      deliveredRound += due;
      send(
          new RoundMessage.Deliver(List.copyOf(rounds.subList(first, first + (int) due)), epoch()));
    }
  }

  void onMessage(Member from, Message message) {
    if (builder == null || !from.equals(builder.member())) {
      return;
    }
    if (message instanceof RoundMessage.Voted(Vote cast) && cast.attempt().equals(awaited())) {
      vote = cast;
    } else if (message instanceof RoundMessage.Progress progress) {
      if (reportId < progress.id() && progress.id() <= lastAskedId) {
        onReport(progress);
      }
      resendWhatWasLost(progress);
    }
  }

  private void ask(@Nullable KeptBatch kept) {
    Attempt awaited = awaited();
    lastAskedId = self.nextId();
    send(new RoundMessage.AskProgress(lastAskedId, /* inOrder= */ false, awaited, kept));
    if (hasReported && lacksAny(report, deliveredRound, awaited)) {
      if (questions.size() == MOST_QUESTIONS) {
        questions.removeFirst();
      }
      lastAskedId = self.nextId();
      questions.add(new Question(lastAskedId, deliveredRound, awaited));
      send(new RoundMessage.AskProgress(questions.getLast().id, /* inOrder= */ true, null, null));
    }
  }

  private void onReport(RoundMessage.Progress progress) {
    reportId = progress.id();
    report = progress.report();
    long last = self.store().rounds().committed();
    long trimmed = last - self.store().rounds().untrimmed().size();
    RoundsEnd logged = report.logged();
    hasOtherRound =
        logged == null
            ? report.loggedRound() > last
            : !self.store().rounds().reader().committed().has(logged);
    lacksTrimmedRound = progress.canCommit() && report.loggedRound() < trimmed;
    boolean canFollow = trimmed <= report.loggedRound() && !hasOtherRound;
    isAble =
        canFollow
            && progress.canCommit()
            && getsLargeMessages()
            && last - report.loggedRound() < MOST_ROUNDS_IN_FLIGHT;
    if (isAble) {
      ableAt = self.now();
    }
    if (canFollow) {
      publishedRound = Math.max(publishedRound, report.committedRound());
      deliveredRound = Math.max(hasReported ? deliveredRound : 0, report.loggedRound());
      hasReported = true;
      deliver();
    }
    if (canFollow || !progress.canCommit()) {
      atOddsSince = OptionalLong.empty();
    } else if (atOddsSince.isEmpty()) {
      atOddsSince = OptionalLong.of(self.now());
    } else if (showsLoss(atOddsSince.getAsLong()) && complaints.isDue()) {
      LOG.error(
          "Partition {} is at round {}, but this primary can only go on from rounds {} to {}. One of them has lost committed writes, so writes stop. Bring back a node that has them, restore the cluster from a backup, or see `tessera recover --new-cluster`",
          group.partition(),
          report.loggedRound(),
          trimmed,
          last);
    }
  }

  private boolean getsLargeMessages() {
    return builder != null && !self.reachability().losesLargeMessagesFor(SILENT, builder.member());
  }

  /** Unless its standbys still confirm it, the rounds that it lacks may be its successor's. */
  private boolean showsLoss(long since) {
    return confirmedAt.getAsLong() - since >= BEFORE_ALARM.toNanos();
  }

  private void resendWhatWasLost(RoundMessage.Progress answer) {
    Question question =
        questions.stream().filter(each -> each.id == answer.id()).findAny().orElse(null);
    if (question == null) {
      return;
    }
    Attempt due =
        question.attempt != null && question.attempt.equals(awaited()) ? question.attempt : null;
    if (!lacksAny(answer.report(), question.deliveredRound, due)) {
      questions.removeIf(earlier -> earlier.id <= question.id);
      return;
    }
    questions.clear();
    deliveredRound = report.loggedRound();
    deliver();
    if (proposal != null && vote == null) {
      send(new RoundMessage.Propose(proposal));
    }
  }

  private static boolean lacksAny(PartitionReport report, long round, @Nullable Attempt attempt) {
    return report.loggedRound() < round || (attempt != null && !attempt.equals(report.attempt()));
  }

  private @Nullable Attempt awaited() {
    return proposal == null || vote != null ? null : proposal.attempt();
  }

  private void send(Message message) {
    if (builder != null) {
      self.send(builder.member(), message);
    }
  }
}
