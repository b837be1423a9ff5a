package tessera.cluster.election;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.Role;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.HeartbeatMessage.SubtreeReport;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.env.Message;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.Fence;
import tessera.cluster.env.TakeoverMessage.Fenced;
import tessera.cluster.env.TakeoverMessage.LogEnd;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.replication.Subscription;
import tessera.cluster.role.ElectionReason;
import tessera.cluster.role.Evidence;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.index.Refusal;
import tessera.store.StoreLog;
import tessera.store.env.DiskFullException;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.LogReach;
import tessera.store.part.Blob;

/**
 * One attempt to take over: claim the next epoch, fence the group, wait for evidence, check that
 * the claim still stands, and adopt the best log. Any setback ends the attempt, and someone starts
 * anew.
 */
public final class Candidate implements RoleState {
  private static final Logger LOG = LoggerFactory.getLogger(Candidate.class);
  private static final Duration STALLED = Duration.ofSeconds(4);

  /** How long nodes outside the group get to answer, when the group's word is not enough. */
  private static final Duration ASK_ALL = Duration.ofMillis(500);

  /** How long those get that are known to run. An answer takes three syncs. */
  private static final Duration ASK_PRESENT = Duration.ofSeconds(3);

  private static final Duration LONGEST_STALL = Duration.ofSeconds(30);

  private static final int MOST_RECRUITS = 4;

  private sealed interface Stage {}

  /** Waits for the coordinator. */
  private record Asking() implements Stage {}

  private record Fencing() implements Stage {}

  private record Adopting(Versioned record, Member holder, LogId end, Subscription subscription)
      implements Stage {}

  /** Waits for the other groups' word on the best log. */
  private record Consulting() implements Stage {}

  private record Over() implements Stage {}

  private final NodeContext context;
  private final LocalNode self;
  private final Epoch recorded;
  private final Roster claim;
  private final boolean forced;
  private final List<Member> present;
  private final Map<Member, LogEnd> answers = new LinkedHashMap<>();
  private final Set<Member> passedOver = new HashSet<>();
  private final IntervalTimer repeat;
  private Stage stage = new Asking();

  /** What the nodes that have set their logs aside send in answer to the fence. */
  private final Map<Member, NodeReport> withoutLogs = new LinkedHashMap<>();

  private long movedAt;
  private boolean askAll;
  private LogId notedCommit = LogId.START;

  /** Why the other groups have not agreed, when they were last asked. */
  private @Nullable String objection;

  /** Claims an epoch after this record's. */
  public Candidate(NodeContext context, Versioned record, ElectionReason electionReason) {
    this.context = context;
    this.self = context.self();
    this.forced = electionReason.forced();
    this.present = electionReason.present();
    this.repeat = new IntervalTimer(self, Duration.ofMillis(100));
    Roster roster = record.record().roster();

    this.recorded = roster.epoch();
    this.claim =
        forced
            ? roster.forcedBy(self.member())
            : electionReason.inDoubt()
                ? roster.claimedInDoubtBy(self.member())
                : roster.claimedBy(self.member());
    this.movedAt = self.now();
    LOG.info("Claiming epoch {}{}", claim.epoch(), forced ? " by force" : "");
    context
        .coordination()
        .compareAndSet(
            record,
            claim,
            result -> {
              if (result.isPresent()) {
                fence();
              } else {
                ifClaimStands(_ -> fence());
              }
            });
  }

  @Override
  public Role role() {
    return Role.REPLICA;
  }

  @Override
  public List<String> path() {
    return List.of(self.name());
  }

  /** Not until the claim has landed, or a node whose claims never do would hold all others back. */
  @Override
  public boolean isMakingHeadway() {
    return self.roster().equals(claim);
  }

  @Override
  public boolean awaitsOnlyOtherGroups() {
    return stage instanceof Consulting;
  }

  @Override
  public Optional<String> hardship() {
    return Optional.ofNullable(objection).map(why -> "cannot take over: " + why);
  }

  @Override
  public void tick() {
    if (stage instanceof Consulting) {
      return;
    }
    Duration patience = patience();
    if (self.passed(patience, movedAt) || context.fetcher().isStalledFor(patience)) {
      stalled();
      return;
    }
    switch (stage) {
      case Fencing _ -> gatherEvidence();
      case Adopting adopting -> adopt(adopting);
      case Asking _, Consulting _, Over _ -> {}
    }
  }

  @Override
  public void onMessage(Member from, Message message) {
    if (stage instanceof Fencing
        && message instanceof Fenced fenced
        && !passedOver.contains(from)) {
      Optional.ofNullable(fenced.oldestPrimary())
          .ifPresent(self.store().identity()::fencePrimariesBefore);
      // A node of a restore that was tried elsewhere can join once a forced claim has passed it.
      boolean foreign = fenced.log().last().epoch().leapsFrom(recorded);
      // What a failed recovery has salvaged is the latest log, and only an operator may choose it.
      boolean salvaged = !forced && claim.isOfUnfinishedRecovery(fenced.log().last().epoch());
      answers.put(
          salvaged ? from.emptied() : from, foreign || salvaged ? LogEnd.NONE : fenced.log());
      gatherEvidence();
    } else if (stage instanceof Fencing
        && message instanceof NodeReport nodeReport
        && nodeReport.roster().equals(claim)) {
      withoutLogs.put(from, nodeReport);
      Optional.ofNullable(nodeReport.unusableLog())
          .filter(log -> log.setAside())
          .ifPresent(log -> keepRecordsToCover(log.reach()));
    } else if (stage instanceof Adopting adopting && adopting.holder().equals(from)) {
      if (message instanceof Append append) {
        adopting.subscription().onAppend(append);
        if (append.carriesData() || adopting.subscription().awaited().isPresent()) {
          movedAt = self.now();
        }
        adopt(adopting);
      } else if (message instanceof Decline decline
          && decline.session() == adopting.subscription().session()) {
        giveUp(from.name() + " cannot continue this node's log");
      }
    }
  }

  @Override
  public void onNewEpoch() {
    if (self.epoch().isAfter(claim.epoch())) {
      giveUp("it was superseded");
    }
  }

  @Override
  public void missing(Blob blob) {
    giveUp("the holder of the best log no longer has " + blob.name());
  }

  @Override
  public void spoiled(Blob blob) {
    giveUp(blob.name() + " could not be copied");
  }

  @Override
  public void close() {
    if (stage instanceof Adopting adopting) {
      adopting.subscription().close();
    }
    context.fetcher().wantNothing();
    stage = new Over();
  }

  /** Doubles with each claim since the last commit, so that slow disks and coordinators suffice. */
  private Duration patience() {
    if (forced || stage instanceof Adopting) {
      return forced ? LONGEST_STALL : STALLED;
    }
    long failed = recorded.value() - self.store().log().committed().epoch().value();
    return Collections.min(
        List.of(STALLED.multipliedBy(1L << Math.clamp(failed, 0, 3)), LONGEST_STALL));
  }

  /**
   * Any answers that are evidence hold every committed record. So a longer log that cannot be had
   * is done without, if members that have run without a break can answer for it.
   */
  private void stalled() {
    if (stage instanceof Adopting adopting && !askAll) {
      LOG.info("The log of {} does not arrive; asking the others", adopting.holder().name());
      close();
      passedOver.add(adopting.holder());
      answers.remove(adopting.holder());
      moveTo(new Asking());
      fence();
    } else if (stage instanceof Fencing) {
      giveUp("it stalled, with no answer from " + unheard().stream().map(Member::name).toList());
    } else {
      giveUp("it stalled");
    }
  }

  /** Goes on only if the record still is this claim, which names this incarnation. */
  private void ifClaimStands(Consumer<Versioned> next) {
    if (stage instanceof Over) {
      return;
    }
    context
        .coordination()
        .read(
            read -> {
              if (stage instanceof Over) {
                return;
              }
              if (read.isEmpty()) {
                self.loop().schedule(Duration.ofMillis(50), () -> ifClaimStands(next));
              } else if (read.get().record().roster().equals(claim)) {
                next.accept(read.get());
              } else {
                giveUp("the coordinator's record holds another");
              }
            });
  }

  private void fence() {
    if (stage instanceof Over) {
      return;
    }
    if (self.epoch().isAfter(claim.epoch())) {
      giveUp("it was superseded");
      return;
    }
    if (!forced && claim.isOfUnfinishedRecovery(self.store().log().committed().epoch())) {
      giveUp("this log was salvaged by a recovery that failed");
      return;
    }
    answers.put(self.member(), fencedLog(self.store().log(), claim));
    moveTo(new Fencing());
    gatherEvidence();
  }

  /**
   * What a fenced node reports of its log: only what would survive a power cut. It first drops what
   * a failed forced recovery has left, which would outrank the logs that it was to do without.
   */
  public static LogEnd fencedLog(StoreLog log, Roster claim) {
    Epoch since = claim.forcedSince();
    if (since != null && claim.epoch().isAfter(log.last().epoch())) {
      LogPosition kept = log.last().position();
      while (kept.isAfter(log.committed().position()) && !since.isAfter(log.epochAt(kept))) {
        kept = new LogPosition(kept.value() - 1);
      }
      log.truncateAfter(kept);
    }
    log.syncNow();
    return new LogEnd(lastOffered(log, claim), log.retainedAfter());
  }

  /**
   * A recovery has no evidence. A later leader may have committed the records past this node's
   * limit, and this may be their last copy.
   */
  private static LogId lastOffered(StoreLog log, Roster claim) {
    return claim.forcer().isPresent() || claim.listsOnlyADisk() ? log.last() : log.lastCounted();
  }

  /** A log that was set aside counts only behind one that goes as far, past any limit too. */
  private void keepRecordsToCover(LogReach setAside) {
    StoreLog log = self.store().log();
    if (setAside.isCoveredBy(log.last())
        && answers.values().stream().map(LogEnd::last).noneMatch(setAside::isCoveredBy)) {
      answers.put(self.member(), new LogEnd(log.last(), log.retainedAfter()));
    }
  }

  private ElectionQuorum quorum() {
    List<LogId> ends = answers.values().stream().map(LogEnd::last).toList();
    List<Member> emptied = new Evidence(context.coordination(), withoutLogs).setAsideBehind(ends);
    return new ElectionQuorum(
            claim, Stream.concat(answers.keySet().stream(), emptied.stream()).toList())
        .withLogs(ends.stream());
  }

  private void gatherEvidence() {
    ElectionQuorum quorum = quorum();
    if (!askAll && (forced || (quorum.restsOnRestarted() && quorum.suffices()))) {
      // The others get their full time, however long the group took.
      askAll = true;
      movedAt = self.now();
      repeat.postpone(Duration.ZERO);
    }
    List<Member> unheard = unheard();
    if (repeat.isDue()) {
      unheard.forEach(node -> self.send(node, new Fence(claim)));
    }
    boolean heardThosePresent =
        present.stream().allMatch(this::hasAnswered)
            || (!forced && self.passed(ASK_PRESENT, movedAt));
    boolean heardTheRest =
        unheard.stream().allMatch(self::isUnreachable) || self.passed(ASK_ALL, movedAt);
    boolean heardEnough = !askAll || (heardThosePresent && heardTheRest);
    if ((quorum.suffices() || forced) && heardEnough) {
      moveTo(new Asking());
      ifClaimStands(
          quorum.restsOnRestarted() && !forced && self.group().ordersWrites()
              ? this::readNotedCommit
              : this::chooseLog);
    }
  }

  private void readNotedCommit(Versioned record) {
    context
        .coordination()
        .coordinator()
        .notedCommit(
            self.store().identity().clusterId(),
            noted -> {
              if (noted.isEmpty()) {
                ifClaimStands(this::readNotedCommit);
              } else if (stage instanceof Asking) {
                notedCommit = noted.get();
                chooseLog(record);
              }
            });
  }

  private List<Member> unheard() {
    return Stream.concat(self.everyone(), present.stream())
        .filter(node -> claim.seal().isPresent() || askAll || claim.lists(node.name()))
        .filter(node -> !hasAnswered(node))
        .distinct()
        .toList();
  }

  private boolean hasAnswered(Member node) {
    return answers.keySet().stream().anyMatch(node::sharesAddressWith);
  }

  private void chooseLog(Versioned record) {
    Member holder = holderOfBestLog();
    LogId end = Objects.requireNonNull(answers.get(holder)).last();
    if (end.compareTo(self.store().log().last()) <= 0) {
      lead(record);
    } else {
      LOG.info("Adopting the log of {}, which ends at {}", holder.name(), end);
      moveTo(
          new Adopting(
              record,
              holder,
              end,
              new Subscription(
                  self, context.assembler(), holder, true, context.transitions()::committed)));
    }
  }

  private void adopt(Adopting adopting) {
    Subscription subscription = adopting.subscription();
    subscription.retry();
    LogId end = adopting.end();
    if (!end.position().isAfter(subscription.matched())) {
      if (self.store().log().contains(end)) {
        lead(adopting.record());
      } else {
        giveUp("the log of " + adopting.holder().name() + " has changed");
      }
    } else if (subscription.isOpen()) {
      context.fetcher().want(adopting.holder(), subscription.awaited().stream().toList());
      if (repeat.isDue()) {
        self.send(adopting.holder(), new Probe(self.nextId(), SubtreeReport.EMPTY));
      }
    } else {
      stage =
          new Adopting(
              adopting.record(),
              adopting.holder(),
              end,
              new Subscription(
                  self,
                  context.assembler(),
                  adopting.holder(),
                  true,
                  context.transitions()::committed));
    }
  }

  /** Equal holders take turns by epoch, so that one which cannot send stalls only one claim. */
  private Member holderOfBestLog() {
    LogEnd best = answers.get(byBestLog().getFirst());
    List<Member> holders =
        answers.keySet().stream()
            .filter(node -> Objects.equals(answers.get(node), best))
            .sorted(Comparator.comparing(Member::name))
            .toList();
    return holders.get(Math.floorMod(claim.epoch().value(), holders.size()));
  }

  private List<Member> byBestLog() {
    return answers.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(LogEnd.WORST_FIRST.reversed()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Restarted nodes cannot know that their disks are not older copies. That is taken on trust,
   * unless one has lost its disk, or the primary lacks a record that it committed.
   */
  private boolean mayLackAWrite() {
    ElectionQuorum quorum = quorum();
    LogId committed =
        claim.heldByPrimary(Collections.max(List.of(self.store().log().committed(), notedCommit)));
    return quorum.lacksADisk()
        || (quorum.restsOnRestarted()
            && answers.entrySet().stream()
                .filter(answer -> answer.getKey().name().equals(claim.members().getFirst().name()))
                .max(Comparator.comparing(answer -> answer.getValue().last()))
                .filter(answer -> answer.getValue().last().compareTo(committed) < 0)
                .isPresent());
  }

  /**
   * Restarted nodes may all have old disks, which only the other groups can tell. They are asked
   * before the epoch is opened, since that would outrank the log of a node that returns with more.
   */
  private void lead(Versioned record) {
    if (!forced && !claim.wasClaimedInDoubt() && mayLackAWrite()) {
      LOG.warn("Only restarted nodes answer for a lost or old disk, so seq will jump");
      context
          .transitions()
          .claim(
              record,
              new ElectionReason(
                  /* forced= */ false, /* inDoubt= */ true, List.copyOf(answers.keySet())));
      return;
    }
    dropUncountedRecords();
    if (self.group().ordersWrites()) {
      openIfOtherGroupsAgree(record);
    } else {
      var check =
          new FoundingCheck(context, record.record(), List.copyOf(answers.keySet()), forced);
      consult(check::run, () -> openIfOtherGroupsAgree(record));
    }
  }

  private void openIfOtherGroupsAgree(Versioned record) {
    if (forced || !askAll || !context.agreement().isNeededForTakeover(record.record())) {
      open(record);
    } else {
      consult(context.agreement()::seekForTakeover, () -> open(record));
    }
  }

  private void consult(Consumer<Consumer<Optional<Refusal>>> question, Runnable ifAgreed) {
    close();
    moveTo(new Consulting());
    question.accept(
        refusal -> {
          if (stage instanceof Consulting) {
            // The wait must not use up the time that a new leader is given to find a standby.
            context.freshness().restartSilence();
            refusal.ifPresentOrElse(this::askEveryoneAgain, ifAgreed);
          }
        });
  }

  /** Those that no answer names may fit no standby, and then nothing could commit after them. */
  private void dropUncountedRecords() {
    StoreLog log = self.store().log();
    LogId best = Objects.requireNonNull(answers.get(holderOfBestLog())).last();
    if (log.lastCounted().compareTo(best) <= 0 && best.compareTo(log.last()) < 0) {
      LOG.info("Dropping the records after {}, which this node logged and never committed", best);
      try {
        log.truncateAfter(best.position());
      } catch (DiskFullException evenWithBallast) {
        LOG.warn("There is no room to drop them", evenWithBallast);
      }
    }
  }

  /** It keeps its claim, so that a long wait uses up no epochs. */
  private void askEveryoneAgain(Refusal refusal) {
    if (!refusal.detail().equals(objection)) {
      LOG.warn("Cannot take over yet: {}", refusal.detail());
    }
    objection = refusal.detail();
    answers.clear();
    withoutLogs.clear();
    moveTo(new Asking());
    ifClaimStands(_ -> fence());
  }

  private void open(Versioned record) {
    Stream<Member> fittestFirst =
        Stream.concat(
            byBestLog().stream(), self.others().filter(node -> !self.isUnreachable(node)));
    context
        .transitions()
        .lead(
            record,
            fittestFirst
                .filter(node -> !node.name().equals(self.name()))
                .distinct()
                .limit(MOST_RECRUITS)
                .toList());
  }

  private void moveTo(Stage next) {
    stage = next;
    movedAt = self.now();
  }

  private void giveUp(String reason) {
    context.transitions().stepDown("giving up the claim to epoch " + claim.epoch() + ": " + reason);
  }
}
