package tessera.cluster.primary;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.Role;
import tessera.cluster.env.Coordinator.Versioned;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Ack;
import tessera.cluster.env.Message.Confirm;
import tessera.cluster.env.Message.Confirmed;
import tessera.cluster.env.Message.HandOver;
import tessera.cluster.env.Message.Invite;
import tessera.cluster.env.Message.Succeed;
import tessera.cluster.env.Message.Vouch;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.fresh.SentTimes;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.group.RosterCodec;
import tessera.cluster.post.Parts;
import tessera.cluster.post.Post;
import tessera.cluster.ship.Child;
import tessera.cluster.ship.PinNews;
import tessera.store.Blob;
import tessera.store.Config;
import tessera.store.Store;
import tessera.store.log.Position;
import tessera.store.read.Snapshot;
import tessera.store.write.Writer;

/**
 * Writes the log of one epoch. Until the coordinator's record lists its group, it only brings
 * standbys level: it commits nothing, takes no writes and does not vouch for freshness. Nor does it
 * while its {@link Lease} has run out.
 */
public final class Primary implements Post {
  private static final Logger LOG = LoggerFactory.getLogger(Primary.class);

  /** With no word from a standby for this long, writes are refused rather than left in doubt. */
  private static final Duration UNCONFIRMED = Duration.ofSeconds(1);

  /** Served time stops this soon after the standbys fall silent. */
  private static final Duration LATELY = Duration.ofMillis(250);

  /** Taking writes again while the successor is about to claim would leave those in doubt. */
  private static final Duration HANDOVER = Duration.ofSeconds(5);

  /**
   * A change of the group would defeat a successor's claim, so a handover puts it off this long.
   */
  private static final Duration RECORD_LEFT_ALONE = Duration.ofSeconds(1);

  private record Handover(Member successor, long since, Pace repeat) {}

  private final Parts parts;
  private final Self self;
  private final Store store;
  private final Writer writer;
  private final Standbys standbys;
  private final ChildRooms rooms;
  private final StandbyChoice choice;
  private final Stragglers stragglers;
  private final Fatigue fatigue;
  private final @Nullable Probation probation;
  private final MergeGate merges;
  private final PinLeases pins;
  private final FormatChoice formats;
  private final Lease lease;
  private final Distances distances;
  private final SentTimes confirmations;
  private final Pace confirming;
  private final Pace inviting;
  private final Pace reclaiming;
  private long confirmedAt;

  private @Nullable Handover handover;
  private boolean closed;

  /** Opens the claimed epoch. Throws {@link DiskFullException} if there is no room to. */
  public Primary(Parts parts, Versioned claim, List<Member> recruits) {
    this.parts = parts;
    this.self = parts.self();
    this.store = self.store();
    Roster roster = claim.record().roster();
    this.lease = new Lease(self.loop());
    this.pins = new PinLeases(self);
    this.distances = new Distances(self, parts.polls());
    this.confirmations = new SentTimes(self.loop());
    this.confirming = new Pace(self, Duration.ofMillis(50));
    this.inviting = new Pace(self, Duration.ofMillis(200));
    this.reclaiming = new Pace(self, Duration.ofMillis(250));
    boolean forced = roster.forcedIn().equals(roster.epoch());
    this.probation = forced ? new Probation(parts) : null;
    Config initial = claim.record().config();
    this.writer =
        store.lead(
            initial.withFormats(initial.formats().min(self.reads().newest())),
            claim.record().ancestors(),
            forced,
            this::onAppend);
    this.rooms = new ChildRooms(self, parts.children(), writer::wouldFitIn);
    this.choice = new StandbyChoice(self, parts.children(), rooms, recruits);
    this.formats = new FormatChoice(parts, writer);
    this.standbys = new Standbys(parts, roster, store.last().position(), lease, new Regrouping());
    this.stragglers = new Stragglers(self);
    this.fatigue =
        new Fatigue(
            parts,
            writer,
            standbys,
            successor -> onMessage(self.member(), new HandOver(successor)));
    this.merges = new MergeGate(self, parts.children(), standbys);
    store.sync(this::commit);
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
    return parts.coordination().isInTouch()
        && (isListed() ? lease.isHeld() : fatigue.ailment().isEmpty())
        && parts.children().all().stream().anyMatch(child -> child.isHeardWithin(UNCONFIRMED));
  }

  @Override
  public Optional<String> hardship() {
    if (isListed() && !lease.isHeld()) {
      return Optional.of(
          "cannot commit: neither the coordinators nor all its standbys renew its lease");
    }
    return fatigue.ailment().map(why -> "cannot commit: " + why);
  }

  @Override
  public boolean admits(Member child) {
    return probation == null || probation.admits(child);
  }

  /** The writer, if a batch given to it now can be expected to commit. */
  public Optional<Writer> writer() {
    return isListed()
            && handover == null
            && !self.passed(UNCONFIRMED, confirmedAt)
            && lease.isHeld()
        ? Optional.of(writer)
        : Optional.empty();
  }

  /**
   * Whether new batches are to be refused, so that a standby which is falling behind stays fresh.
   */
  public boolean isOutrunningAStandby() {
    return stragglers.holdUpWrites();
  }

  /** Asks a standby to take over now, which spares writes the wait for this node's silence. */
  public void abdicate() {
    countedStandbys()
        .max(Comparator.comparing(Child::durable))
        .ifPresent(successor -> self.send(successor.member(), new Succeed()));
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
    fatigue.tick();
    if (probation != null) {
      probation.tick();
    }
    if (!isListed()) {
      return;
    }
    if (confirming.isDue()) {
      askLatest(self.nextId());
    }
    commit();
    // A commit needs only one standby. Nothing is assumed of one whose release does not say.
    writer.fitRoomTo(
        countedStandbys().mapToLong(child -> rooms.roomOf(child).orElse(Long.MAX_VALUE)).max());
    stragglers.judge(
        mindsStandbys() ? countedStandbys().toList() : List.of(),
        merges.waitsOvertime() && writer.areMergesBehind());
    logCopiedMerges();
    if (reclaiming.isDue()) {
      pins.report(store.snapshots().takeOldestUsed());
      parts.children().takeOldestReported().ifPresent(pins::report);
      Duration lease = store.config().orElseThrow().limits().pinLease();
      writer.reclaim(pins.advance(lease, parts.children().silences().take()));
      announcePins();
    }
    if (handover != null) {
      advance(handover);
    }
    formats.tick();
    distances.tick();
  }

  @Override
  public void onMessage(Member from, Message message) {
    if (message instanceof Confirmed answer) {
      confirmations
          .sentAtNanos(answer.id())
          .ifPresent(askedNanos -> lease.confirmed(from, askedNanos, standbys.possiblyListed()));
    }
    switch (message) {
      case Ack _ when isListed() -> commit();
      case Ack _ -> regroup();
      case Confirmed confirmed when standbys.counts(from) -> vouch(confirmed.id());
      case HandOver request when handover == null && standbys.counts(request.successor()) -> {
        LOG.info("Handing over to {}", request.successor().name());
        handover =
            new Handover(request.successor(), self.now(), new Pace(self, Duration.ofMillis(500)));
      }
      default -> {}
    }
  }

  @Override
  public void onNewEpoch() {
    parts.host().stepDown("epoch " + self.epoch() + " has been claimed");
  }

  @Override
  public void askLatest(long id) {
    confirmations.stamp(id);
    standbys.possiblyListed().forEach(standby -> self.send(standby, new Confirm(id)));
  }

  @Override
  public void close() {
    closed = true;
    standbys.close();
    distances.close();
    fatigue.close();
    endProbation();
    writer.close();
  }

  private void announcePins() {
    PinNews news = parts.children().pinNews();
    // A node may not have replayed the last reclaim yet, and no report can take that back.
    Position closingBefore = pins.closingBefore().max(writer.reclaimPoint());
    if (news.hear(new Message.Pins(closingBefore, news.takeRead()))) {
      parts.host().committed();
    }
  }

  private void endProbation() {
    if (probation != null) {
      probation.end();
    }
  }

  private boolean isListed() {
    return !standbys.listed().isEmpty();
  }

  private void onAppend() {
    if (!closed) {
      parts.children().feedAll();
      store.sync(this::commit);
    }
  }

  /**
   * Commits what is durable here and on a counted standby, once that includes a record of this
   * epoch.
   */
  private void commit() {
    if (closed || !lease.isHeld()) {
      return;
    }
    Position acknowledged =
        countedStandbys().map(Child::durable).reduce(Position.START, Position::max);
    Position safe = acknowledged.min(store.durable());
    if (safe.isAfter(store.committed().position()) && store.epochAt(safe).equals(self.epoch())) {
      commit(safe);
    }
  }

  private void commit(Position position) {
    store.commit(position);
    parts.host().committed();
    parts.children().announceOffers();
  }

  /**
   * A counted standby was still in this epoch after the question was sent, so nobody had taken over
   * by then.
   */
  private void vouch(long id) {
    OptionalLong ageNanos = confirmations.ageNanos(id);
    if (ageNanos.isPresent() && lease.isHeld()) {
      confirmedAt = self.now();
      try (Snapshot newest = store.snapshots().newest()) {
        parts.freshness().vouched(new Vouch(newest.token(), ageNanos.getAsLong()));
        parts
            .latest()
            .answered(new Message.Latest(id, newest.token(), store.committed().position()));
      }
    }
  }

  private void regroup() {
    List<Member> before = standbys.proposed();
    List<Member> chosen = choice.choose(standbys.listed(), before);
    standbys.propose(chosen);
    if (!standbys.proposed().equals(before)) {
      parts.children().feedAll();
    }
    if (inviting.isDue()) {
      Stream.concat(standbys.proposed().stream(), choice.recruits(chosen).stream())
          .distinct()
          .forEach(node -> self.send(node, new Invite(self.roster())));
    }
    if (probation != null && probation.awaitsOldLease()) {
      fatigue.excuse();
    } else if (handover == null
        || standbys.isChanging()
        || self.passed(RECORD_LEFT_ALONE, handover.since())) {
      standbys.advance();
    }
  }

  private void logCopiedMerges() {
    parts.children().announceOffers();
    merges
        .passing(writer.offers(), mindsStandbys(), stragglers.hasPatience())
        .forEach(writer::logMerge);
  }

  /** Whether writes and merges wait for the slower standby. They never do for a far one. */
  private boolean mindsStandbys() {
    return !hasSpareStandby() && standbys.listed().stream().noneMatch(self::isFar);
  }

  /** A standby that falls behind can then be replaced, which costs less than waiting for it. */
  private boolean hasSpareStandby() {
    return parts.children().all().stream()
        .anyMatch(
            child ->
                !standbys.counts(child.member())
                    && !self.isLeaving(child.member())
                    && !child.isLate()
                    && child.keepsUpWithin(Stragglers.MOST_BEHIND));
  }

  private Stream<Child> countedStandbys() {
    return parts.children().all().stream().filter(child -> standbys.counts(child.member()));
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
      self.send(underWay.successor(), new Succeed());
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
        endProbation();
        commit(standbys.opening());
        writer.start();
        confirmedAt = self.now();
      }
      writer.logGroup(RosterCodec.encode(roster));
      inviting.postpone(Duration.ZERO);
      askLatest(self.nextId());
    }

    @Override
    public void deposed() {
      parts.host().stepDown("the coordinator's record names another primary");
    }
  }
}
