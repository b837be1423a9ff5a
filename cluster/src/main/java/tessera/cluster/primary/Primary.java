package tessera.cluster.primary;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Role;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.HeartbeatMessage.Confirm;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.cluster.env.HeartbeatMessage.FreshnessProof;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.Message;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.env.TakeoverMessage.HandOver;
import tessera.cluster.env.TakeoverMessage.Invite;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.cluster.env.Timeouts;
import tessera.cluster.fresh.SentTimes;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.group.RosterCodec;
import tessera.cluster.health.Leadership;
import tessera.cluster.replication.Child;
import tessera.cluster.replication.PinGossip;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.follow.Promotion;
import tessera.store.follow.SourceStream;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.StoreWriter;
import tessera.store.write.epoch.PartitionWriter;

/**
 * Writes the log of one epoch. Until the coordinator's record lists its group, it only brings
 * standbys level: it commits nothing, takes no writes and does not vouch for freshness. Nor does it
 * while its {@link PrimaryLease} has run out. With too few standbys it only vouches.
 */
public final class Primary implements RoleState {
  private static final Logger LOG = LoggerFactory.getLogger(Primary.class);

  /** With no word from a commit set for this long, writes are refused rather than left in doubt. */
  private static final Duration UNCONFIRMED = Timeouts.DEFAULT.failover().unconfirmed();

  /** Served time stops this soon after the standbys fall silent. */
  private static final Duration LATELY = Duration.ofMillis(250);

  /** Taking writes again while the successor is about to claim would leave those in doubt. */
  private static final Duration HANDOVER = Timeouts.DEFAULT.handover().limit();

  /**
   * A change of the group would defeat a successor's claim, so a handover puts it off this long.
   */
  private static final Duration RECORD_LEFT_ALONE = Timeouts.DEFAULT.handover().recordLeftAlone();

  private record Handover(Member successor, long since, IntervalTimer repeat) {}

  private final NodeContext context;
  private final LocalNode self;
  private final Store store;
  private final BuilderLinks builders;
  private final StoreWriter writer;
  private final @Nullable RoundVoter voter;
  private final Standbys standbys;
  private final ChildDiskSpace rooms;
  private final StandbySelector choice;
  private final StandbyBackpressure backpressure;
  private final CommitMeter commits;
  private final @Nullable ForcedEpoch forcedEpoch;
  private final MergeGate merges;
  private final PinLeases pins;
  private final VouchLink vouchLink;
  private final FormatUpgrader formats;
  private final PrimaryLease lease;
  private final FarZoneDetector farZoneDetector;
  private final SentTimes confirmations;
  private final RecordConfirmations recordConfirmations;
  private final CommitReporter commitReporter;
  private final IntervalTimer confirming;
  private final IntervalTimer inviting;
  private final IntervalTimer reclaiming;
  private long confirmedAt;

  private @Nullable Handover handover;
  private boolean closed;

  /** Opens the claimed epoch. Throws {@link DiskFullException} if there is no room to. */
  public Primary(
      NodeContext context,
      Versioned claim,
      List<Member> recruits,
      Consumer<Consumer<ClusterStatus>> survey) {
    this.context = context;
    this.self = context.self();
    this.store = self.store();
    Roster roster = claim.record().roster();
    this.lease = new PrimaryLease(self.loop());
    this.pins = new PinLeases(self);
    this.vouchLink = new VouchLink(context, pins);
    this.farZoneDetector = new FarZoneDetector(context, roster);
    this.confirmations = new SentTimes(self.loop());
    this.recordConfirmations = new RecordConfirmations(context, roster.epoch(), this::vouch);
    this.commitReporter = new CommitReporter(self, context.coordination().coordinator());
    this.confirming = new IntervalTimer(self, Duration.ofMillis(50));
    this.inviting = new IntervalTimer(self, Duration.ofMillis(200));
    this.reclaiming = new IntervalTimer(self, Duration.ofMillis(250));
    boolean forced = roster.forcedIn().equals(roster.epoch());
    this.forcedEpoch = forced ? new ForcedEpoch(context) : null;
    Config initial = claim.record().config();
    this.builders = new BuilderLinks(self, claim.record(), lease, () -> confirmedAt);
    this.writer =
        store.lead(
            initial.withFormats(initial.formats().min(self.reads().newest())),
            claim.record().ancestorsAtOpening(),
            forced || roster.wasClaimedInDoubt(),
            claim.record().asFollower(),
            builders,
            this::onAppend);

    this.rooms = new ChildDiskSpace(self, context.children(), writer::wouldFitIn);
    this.choice = new StandbySelector(self, context.children(), rooms, recruits);
    this.formats = new FormatUpgrader(context, writer, survey);
    this.standbys =
        new Standbys(context, roster, store.log().last().position(), lease, new Regrouping());
    this.backpressure = new StandbyBackpressure(self);
    this.commits = new CommitMeter(context, writer, standbys);
    this.voter =
        writer instanceof PartitionWriter own
            ? new RoundVoter(self, own, this, commits, context.transitions()::committed)
            : null;
    this.merges = new MergeGate(self, context.children(), standbys);
    store.log().sync(this::commit);
    context.health().lead(new Leading());
  }

  @Override
  public Role role() {
    return isListed() ? Role.PRIMARY : Role.REPLICA;
  }

  @Override
  public boolean leads() {
    return true;
  }

  @Override
  public List<String> path() {
    return List.of(self.name());
  }

  @Override
  public List<Blob> offers() {
    // A child takes a file that leaves this list, and that no record names, to be given up.
    return writer.pendingFiles();
  }

  @Override
  public boolean isStandby(Member child) {
    return standbys.mustSync(child);
  }

  /** With a child and a coordinator it can list a new group, and a takeover would gain nothing. */
  @Override
  public boolean isMakingHeadway() {
    return context.coordination().isInTouch()
        && (isListed() ? lease.isHeld() : commits.ailment().isEmpty())
        && context.children().all().stream().anyMatch(child -> child.isHeardWithin(UNCONFIRMED));
  }

  @Override
  public Optional<String> hardship() {
    if (isListed() && !lease.isHeld()) {
      return Optional.of(
          "cannot commit: neither the coordinators nor all its standbys renew its lease");
    }
    return commits
        .ailment()
        .or(() -> Optional.of("too few standbys answer").filter(_ -> isListed() && lacksStandbys()))
        .map(why -> "cannot commit: " + why)
        .or(() -> Optional.ofNullable(voter).flatMap(RoundVoter::hardship))
        .or(this::lackOfRoomToCopy)
        .or(builders::hardship);
  }

  private Optional<String> lackOfRoomToCopy() {
    return streams().stream()
        .map(stream -> Math.ceilDiv(stream.lackingRoomBytes(), 1 << 20))
        .filter(mib -> mib > 0)
        .findFirst()
        .map("cannot copy its source: that needs %d MiB more disk beside the old data"::formatted);
  }

  @Override
  public boolean admits(Member child) {
    return forcedEpoch == null || forcedEpoch.admits(child);
  }

  @Override
  public OptionalLong publishedByIdleBuilder(int partition) {
    BuilderLink link = builders.all().get(partition);
    return isListed() && link.isIdle()
        ? OptionalLong.of(link.publishedRound())
        : OptionalLong.empty();
  }

  /** The writer, if a batch given to it now can be expected to commit. */
  public Optional<StoreWriter> writer() {
    return handover == null && !lacksStandbys() && lease.isHeld()
        ? Optional.of(writer)
        : Optional.empty();
  }

  /**
   * Whether new batches are to be refused, so that a standby which is falling behind stays fresh.
   */
  public boolean isOutrunningAStandby() {
    return backpressure.holdUpWrites();
  }

  /** The end of the log that its forced epoch began with, if no standby takes that log. */
  public Optional<LogId> adoptedInVain() {
    return Optional.ofNullable(forcedEpoch)
        .filter(_ -> !isListed() && !standbys.isChanging() && commits.ailment().isPresent())
        .map(ForcedEpoch::adopted);
  }

  /** In a follower: what it copies of the source. */
  public List<SourceStream> streams() {
    return isListed() ? writer.streams() : List.of();
  }

  /** Only of the group that orders writes, and while it can expect to commit. */
  public Optional<Promotion> promotion() {
    return writer().flatMap(StoreWriter::promotion);
  }

  /** Asks a standby to take over now, which spares writes the wait for this node's silence. */
  public void abdicate() {
    countedStandbys()
        .max(Comparator.comparing(Child::durable))
        .ifPresent(successor -> self.send(successor.member(), new TakeOver()));
  }

  @Override
  public void onReport() {
    if (isListed()) {
      logCopiedMerges();
    }
  }

  @Override
  public void tick() {
    regroup();
    writer.setReachable(
        writer().isPresent() && !self.passed(LATELY, confirmedAt) && !isOutrunningAStandby());
    commits.tick();
    if (forcedEpoch != null) {
      forcedEpoch.tick();
    }
    if (!isListed()) {
      return;
    }
    if (confirming.isDue()) {
      askLatest(self.nextId());
    }
    commit();
    // Nothing is assumed of a standby whose release does not say.
    writer.fitRoomTo(
        standbys
            .reached(child -> rooms.roomOf(child).orElse(Long.MAX_VALUE))
            .map(OptionalLong::of)
            .orElse(OptionalLong.empty()));
    writer.noteLeastRoom(context.children().leastRoom().orElse(null));
    backpressure.judge(
        mindsStandbys() ? countedStandbys().toList() : List.of(),
        neededToFailOver(),
        merges.waitsOvertime() && writer.areMergesBehind());
    logCopiedMerges();
    if (reclaiming.isDue()) {
      pins.report(store.snapshots().takeOldestUsed());
      context.children().takeOldestReported().ifPresent(pins::report);
      Duration lease = store.config().orElseThrow().limits().pinLease();
      writer.reclaim(pins.advance(lease, context.children().silentChildren().take()));
      announcePins();
      if (lacksStandbys() && context.freshness().isServing()) {
        // No reclaim can commit, and readers still come.
        store.enforcePinLimits();
      }
    }
    if (handover != null) {
      advance(handover);
    }
    builders.tick(writer);
    if (voter != null) {
      voter.showUncommittedRounds();
    }
    vouchLink.tick();
    commitReporter.tick();
    formats.tick();
    farZoneDetector.tick();
  }

  @Override
  public void onMessage(Member from, Message message) {

    switch (message) {
      case Ack _ when isListed() -> commit();
      case Ack _ -> regroup();
      case RoundMessage.Deliver _,
          RoundMessage.Propose _,
          RoundMessage.SendAhead _,
          RoundMessage.AskProgress _,
          RoundMessage.AskStanding _,
          RoundMessage.Align _
          when voter != null ->
          voter.onMessage(from, message);
      case RoundMessage.Voted _, RoundMessage.Progress _, RoundMessage.Standing _ ->
          builders.onMessage(from, message);
      case Confirmed answer -> onConfirmed(from, answer.id());
      case HandOver request when handover == null && standbys.counts(request.successor()) -> {
        LOG.info("Handing over to {}", request.successor().name());
        handover =
            new Handover(
                request.successor(), self.now(), new IntervalTimer(self, Duration.ofMillis(500)));
      }
      default -> vouchLink.onMessage(from, message);
    }
  }

  @Override
  public void onNewEpoch() {
    context.transitions().stepDown("epoch " + self.epoch() + " has been claimed");
  }

  @Override
  public void askLatest(long id) {
    confirmations.stamp(id);
    standbys.possiblyListed().forEach(standby -> self.send(standby, new Confirm(id)));
    if (isListed() && self.passed(LATELY, confirmedAt)) {
      recordConfirmations.ask(id);
    }
  }

  @Override
  public void close() {
    closed = true;
    standbys.close();
    farZoneDetector.close();
    context.health().stopLeading();
    endForcedEpoch();
    writer.close();
  }

  private void announcePins() {
    PinGossip news = context.children().pinGossip();
    // A node may not have replayed the last reclaim yet, and no report can take that back.
    LogPosition closingBefore = pins.closingBefore().max(writer.reclaimPoint());
    if (news.hear(new HeartbeatMessage.SnapshotPins(closingBefore, news.takeRead()))) {
      context.transitions().committed();
    }
  }

  private void endForcedEpoch() {
    if (forcedEpoch != null) {
      forcedEpoch.end();
    }
  }

  private boolean isListed() {
    return standbys.hasTakenOver();
  }

  private boolean lacksStandbys() {
    return standbys.listed().isEmpty() || self.passed(UNCONFIRMED, confirmedAt);
  }

  private void onAppend() {
    if (!closed) {
      context.children().feedAll();
      store.log().sync(this::commit);
    }
  }

  /** Commits what is durable on a commit set, once that includes a record of this epoch. */
  private void commit() {
    if (closed || !lease.isHeld()) {
      return;
    }
    LogPosition acknowledged = standbys.reached(Child::durable).orElse(LogPosition.START);
    acknowledged = writer.allowCommit(acknowledged, this::commit);
    LogPosition safe = acknowledged.min(store.log().durable());
    if (safe.isAfter(store.log().committed().position())
        && store.log().epochAt(safe).equals(self.epoch())) {
      commit(safe);
    }
  }

  private void commit(LogPosition position) {
    store.log().commit(position);
    builders.onCommit();
    context.transitions().committed();
    context.children().announceOffers();
  }

  /** A takeover fences a member of every commit set, so one whole set's answers rule it out. */
  private void onConfirmed(Member from, long id) {
    OptionalLong askedNanos = confirmations.sentAtNanos(id);
    List<Member> asked = standbys.possiblyListed();
    if (askedNanos.isPresent()) {
      context.health().links().answerTook(from, confirmations.ageNanos(id).orElse(0));
      lease.confirmed(from, askedNanos.getAsLong(), asked);
      standbys.confirmedAsOfNanos().ifPresent(asOf -> lease.renewBy(asked, asOf));
      if (asked.contains(from) && standbys.haveConfirmed(askedNanos.getAsLong())) {
        confirmedAt = self.now();
        vouch(id);
      }
    }
  }

  /** Nobody had taken over when this question was sent. */
  private void vouch(long id) {
    OptionalLong ageNanos = confirmations.ageNanos(id);
    if (builders.obstacle().isEmpty() && !closed && ageNanos.isPresent() && lease.isHeld()) {
      try (Snapshot newest = store.snapshots().newest()) {
        context
            .freshness()
            .vouched(
                new FreshnessProof(
                    newest.token(), ageNanos.getAsLong(), self.follows() ? true : null));
        if (self.group().ordersWrites() && !self.follows()) {
          Long round = self.group().isPartitioned() ? store.rounds().committed() : null;
          context
              .latest()
              .answered(
                  new HeartbeatMessage.Latest(
                      id, newest.token(), store.log().committed().position(), round));
        }
      }
    }
  }

  private void regroup() {
    List<Member> before = standbys.proposed();
    List<Member> chosen = choice.choose(standbys.listed(), before);
    standbys.propose(chosen);
    if (!standbys.proposed().equals(before)) {
      context.children().feedAll();
    }
    if (inviting.isDue()) {
      Stream.concat(standbys.proposed().stream(), choice.recruits(chosen).stream())
          .distinct()
          .filter(node -> !context.children().isBetterFedByAChild(node))
          .forEach(node -> self.send(node, new Invite(self.roster())));
    }
    if (forcedEpoch != null && (forcedEpoch.awaitsOldLease() || forcedEpoch.awaitsOtherGroups())) {
      commits.excuse();
    } else if (handover == null
        || standbys.isChanging()
        || self.passed(RECORD_LEFT_ALONE, handover.since())) {
      standbys.advance();
    }
  }

  private void logCopiedMerges() {
    context.children().announceOffers();
    merges
        .passing(writer.offers(), mindsStandbys(), backpressure.hasPatience())
        .forEach(writer::logMerge);
  }

  /** Whether writes and merges wait for the slower standby. They never do for a far or slow one. */
  private boolean mindsStandbys() {
    return !hasSpareStandby()
        && standbys.listed().stream().noneMatch(self::isFar)
        && countedStandbys().noneMatch(Child::isSlow);
  }

  /** A standby that falls behind can then be replaced, which costs less than waiting for it. */
  private boolean hasSpareStandby() {
    return context.children().all().stream()
        .anyMatch(
            child ->
                !standbys.counts(child.member())
                    && !self.isLeaving(child.member())
                    && !child.isLate()
                    && !child.isSlow()
                    && child.keepsUpWithin(StandbyBackpressure.MOST_BEHIND));
  }

  /** A new primary needs a standby, so two other nodes must serve. */
  private List<Child> neededToFailOver() {
    return standbys.listed().size() >= 2 || !mindsStandbys()
        ? List.of()
        : context.children().all().stream()
            .filter(child -> !standbys.mustSync(child.member()))
            .filter(child -> !self.isFar(child.member()) && !self.isLeaving(child.member()))
            .toList();
  }

  private Stream<Child> countedStandbys() {
    return context.children().all().stream().filter(child -> standbys.counts(child.member()));
  }

  private void advance(Handover underWay) {
    if (self.passed(HANDOVER, underWay.since())
        || !standbys.listed().contains(underWay.successor())) {
      LOG.warn("{} did not take over; taking writes again", underWay.successor().name());
      handover = null;
      return;
    }
    writer.giveUpBuilds();
    if (writer.isDrained() && !standbys.isChanging() && underWay.repeat().isDue()) {
      self.send(underWay.successor(), new TakeOver());
    }
  }

  private final class Leading implements Leadership {
    @Override
    public List<Member> standbys() {
      return standbys.listed();
    }

    @Override
    public Optional<String> ailment() {
      return commits.ailment();
    }

    @Override
    public void handOver(Member successor) {
      onMessage(self.member(), new HandOver(successor));
    }
  }

  private final class Regrouping implements Standbys.Listener {
    private boolean started;

    @Override
    public void listed(Roster roster) {
      LOG.info(
          "Primary of epoch {}, with standbys {}",
          roster.epoch(),
          roster.standbys().stream().map(Member::name).toList());
      if (!started) {
        started = true;
        endForcedEpoch();
        commit(standbys.opening());
        writer.start();
        confirmedAt = self.now();
      }
      commit();
      writer.logGroup(RosterCodec.encode(roster));
      inviting.postpone(Duration.ZERO);
      askLatest(self.nextId());
    }

    @Override
    public void deposed() {
      context.transitions().stepDown("the coordinator's record names another primary");
    }
  }
}
