package tessera.cluster.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.Role;
import tessera.cluster.election.FailureDetector;
import tessera.cluster.env.HeartbeatMessage.AskLatest;
import tessera.cluster.env.HeartbeatMessage.Confirm;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.cluster.env.HeartbeatMessage.FreshnessProof;
import tessera.cluster.env.HeartbeatMessage.Latest;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.cluster.env.HeartbeatMessage.SubtreeReport;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.TakeoverMessage.Invite;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.cluster.env.Timeouts;
import tessera.cluster.fresh.SentTimes;
import tessera.cluster.group.Member;
import tessera.cluster.replication.CopyAttempts;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.store.config.Formats;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.space.DiskCapacity;
import tessera.store.space.NodeRoom;

/** Follows the log through a parent, probes for freshness, and stands ready to take over. */
public final class Replica implements RoleState {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Duration HEARTBEAT = Timeouts.DEFAULT.tree().heartbeat();

  private final NodeContext context;
  private final LocalNode self;
  private final ParentSelector search;
  private final SlowLinks slowLinks;
  private final FailureDetector failureDetector;
  private final SentTimes probes;
  private final IntervalTimer heartbeat;
  private final PinReports pins;
  private final CopyAttempts copies = new CopyAttempts();
  private @Nullable Uplink uplink;
  private long lastAnswered;
  private SubtreeReport reported = SubtreeReport.EMPTY;

  public Replica(NodeContext context) {
    this.context = context;
    this.self = context.self();
    this.slowLinks = new SlowLinks(self);
    this.search = new ParentSelector(self, slowLinks);
    this.failureDetector = new FailureDetector(context);
    this.probes = new SentTimes(self.loop());
    this.pins = new PinReports(self);
    this.heartbeat = new IntervalTimer(self, HEARTBEAT);
  }

  @Override
  public Role role() {
    return self.roster().standbys().contains(self.member()) ? Role.STANDBY : Role.REPLICA;
  }

  @Override
  public Optional<Member> parent() {
    return Optional.ofNullable(uplink).map(Uplink::parent);
  }

  @Override
  public List<String> path() {
    List<String> path = new ArrayList<>(uplink == null ? List.of() : uplink.path());
    path.add(self.name());
    return Collections.unmodifiableList(path);
  }

  @Override
  public List<Blob> offers() {
    return uplink == null || uplink.offers().isEmpty()
        ? List.of()
        : uplink.offers().stream().filter(self.store().blobs()::holds).toList();
  }

  @Override
  public Optional<String> hardship() {
    return uplink != null && uplink.hasDiverged()
        ? Optional.of("keeps writes that the cluster may have lost")
        : Optional.empty();
  }

  @Override
  public boolean hearsTheGroup() {
    return failureDetector.hearsTheGroup();
  }

  @Override
  public List<String> unheardStandbys() {
    return failureDetector.unheardStandbys();
  }

  @Override
  public boolean awaitsLargeRecord() {
    return context.assembler().isBusyWithALargeRecord() || search.relayAwaitsLargeRecord();
  }

  @Override
  public void tick() {
    if (uplink != null) {
      if (uplink.isStuck()) {
        search.shun(uplink.parent());
      }
      uplink.advance();
    }
    if (heartbeat.isDue()) {
      report();
      for (Member node : search.worthProbing(wellParent())) {
        if (!parent().equals(Optional.of(node))) {
          self.send(node, new Probe(probes.stamp(self.nextId()), null));
        }
      }
    }
    reportCopies();
    failureDetector.tick();
  }

  @Override
  public void onMessage(Member from, Message message) {
    switch (message) {
      case ProbeReply probeReply -> onProbeReply(from, probeReply);
      case Confirm confirm -> self.send(from, new Confirmed(confirm.id()));
      case Latest latest -> context.latest().answered(latest);
      case Invite invite -> onInvite(from, invite);
      case TakeOver _ -> failureDetector.succeed();
      default -> {
        if (uplink != null && uplink.parent().equals(from)) {
          uplink.onMessage(message);
          advance();
        }
      }
    }
  }

  @Override
  public void onReport() {
    reportCopies();
  }

  @Override
  public void onNewEpoch() {
    if (uplink != null) {
      uplink.onNewEpoch();
    }
  }

  @Override
  public void askLatest(long id) {
    parent().ifPresent(parent -> self.send(parent, new AskLatest(id)));
  }

  @Override
  public void fetched() {
    advance();
    context.children().announceOffers();
    reportCopies();
  }

  @Override
  public void missing(Blob blob) {
    if (uplink != null) {
      uplink.onMissing(blob);
    }
  }

  @Override
  public void spoiled(Blob blob) {
    parent().ifPresent(search::shun);
  }

  @Override
  public void close() {
    failureDetector.close();
    leaveParent();
  }

  private void advance() {
    if (uplink != null) {
      uplink.advance();
    }
  }

  private Optional<Member> wellParent() {
    return uplink != null && uplink.isWell()
        ? parent().filter(parent -> !search.isShunned(parent))
        : Optional.empty();
  }

  private void report() {
    if (uplink == null) {
      return;
    }
    // Not while there is no primary: a takeover may yet need the log that this would free.
    if (context.freshness().isServing()) {
      self.store().enforcePinLimits();
    }
    Optional<LogPosition> pin =
        Stream.concat(uplink.takePin().stream(), context.children().takeOldestReported().stream())
            .min(Comparator.naturalOrder());
    Duration lease =
        self.store().config().map(config -> config.limits().pinLease()).orElse(Duration.ZERO);
    // A parent that still hears this node cannot tell that it is about to stop reporting its reads.
    boolean silence =
        pin.isPresent() && (context.children().silentChildren().take() || uplink.isFallingSilent());
    pins.note(pin, context.children().pinGossip().takeRead(), silence, uplink.isWell(), lease);
    // A node that is heard but hears nothing stays where it is, and must not hold the others there.
    report(uplink, /* withPins= */ uplink.isAnswering());
  }

  /** A merge waits for this news, so it does not wait for the next heartbeat. */
  private void reportCopies() {
    if (uplink != null) {
      SubtreeReport now = stateOf(uplink, Optional.empty());
      if (!reported.held().containsAll(now.held())
          || !reported.settled().containsAll(now.settled())) {
        report(uplink, /* withPins= */ false);
      }
    }
  }

  private void report(Uplink to, boolean withPins) {
    long id = probes.stamp(self.nextId());
    reported = stateOf(to, withPins ? pins.send(id) : Optional.empty());
    self.send(to.parent(), new Probe(id, reported));
  }

  private SubtreeReport stateOf(Uplink to, Optional<LogPosition> pin) {
    List<Blob> held = offers().stream().filter(self.store().blobs()::isPrepared).toList();
    List<Blob> settled =
        context.freshness().isServing()
            ? held.stream().filter(context.children()::haveSettled).toList()
            : to.offers();
    boolean mayStandBy =
        role() == Role.STANDBY || self.primary().filter(to.parent()::equals).isPresent();
    DiskCapacity capacity = self.store().disk().capacity();
    Long diskBytes = mayStandBy ? capacity.totalBytes() : null;
    Long logBytes = mayStandBy ? capacity.logBytes() : null;
    List<Long> read = pin.isPresent() ? pins.unansweredReads() : null;
    Boolean silence = (pin.isPresent() && pins.hasUnansweredSilence()) ? true : null;
    return new SubtreeReport(
        pin.orElse(null),
        read,
        silence,
        held,
        settled,
        diskBytes,
        logBytes,
        context.health().isSlow() ? true : null,
        leastRoom(capacity).orElse(null));
  }

  private Optional<NodeRoom> leastRoom(DiskCapacity capacity) {
    if (self.store().config().filter(own -> own.formats().hasLog(Formats.SEVENTH_LOG)).isEmpty()) {
      return Optional.empty();
    }
    return Stream.concat(
            context.children().leastRoom().stream(),
            Stream.of(new NodeRoom(self.name(), capacity.totalBytes()))
                .filter(_ -> context.freshness().isServing()))
        .min(NodeRoom.LEAST_FIRST);
  }

  private void onProbeReply(Member from, ProbeReply probeReply) {
    self.learn(probeReply.roster());
    OptionalLong probeAgeNanos = probes.ageNanos(probeReply.id());
    if (probeAgeNanos.isEmpty()) {
      return;
    }
    if (probeReply.primarysProof() != null) {
      context.commonSeq().vouched(probeReply.primarysProof().olderBy(probeAgeNanos.getAsLong()));
    }
    long ageNanos = Long.MAX_VALUE / 2;
    FreshnessProof proof = probeReply.proof();
    if (proof != null) {
      ageNanos = proof.ageNanos() + probeAgeNanos.getAsLong();
      if (uplink == null || !uplink.hasDiverged()) {
        context.freshness().vouched(proof.olderBy(probeAgeNanos.getAsLong()));
      }
    }
    if (uplink != null && uplink.parent().equals(from)) {
      if (probeReply.path().contains(self.name())) {
        leaveParent();
      } else {
        search.heardFromParent(probeReply);
        uplink.onProbeReply(probeReply, ageNanos);
        pins.answered(probeReply.id());
        if (context.children().pinGossip().hear(probeReply.pins())) {
          context.transitions().committed();
        }
        // A parent answers a probe again when it has a new offer, and that says nothing of the
        // link.
        if (probeReply.id() > lastAnswered) {
          lastAnswered = probeReply.id();
          context.health().links().probeReplyTook(from, probeAgeNanos.getAsLong());
        }
        if (!uplink.isCopying() && !context.assembler().isComingAlong()) {
          slowLinks.observe(from, probeReply.lagNanos(), context.freshness().lagNanos());
        }
      }
    } else if (search.shouldMove(from, probeReply, ageNanos, wellParent())
        && mayLeave()
        && (uplink == null || search.letsGo(uplink.parent(), wellParent().isPresent()))) {
      search.heardFromParent(probeReply);
      follow(from);
    }
    advance();
  }

  private boolean mayLeave() {
    if (uplink != null && uplink.isAnswering() && !uplink.isWell()) {
      return search.hasWaitedFor(uplink.path());
    }
    return !isCopyingWell();
  }

  /** A copy that is going well is not worth restarting for a better place in the tree. */
  private boolean isCopyingWell() {
    return uplink != null && uplink.isCopying() && wellParent().isPresent();
  }

  private void onInvite(Member primary, Invite invite) {
    self.learn(invite.roster());
    if (isCopyingWell()
        || self.reachability().isCutFrom(primary)
        || (search.isShunned(primary) && wellParent().isPresent())) {
      return;
    }
    search.invited(primary);
    if (!parent().equals(Optional.of(primary))) {
      follow(primary);
    }
  }

  private void follow(Member parent) {
    leaveParent();
    LOG.info("Following {} from record {}", parent.name(), self.store().log().committed());
    uplink = new Uplink(context, parent, copies);
    slowLinks.moved();
    pins.parentChanged();
    report(uplink, /* withPins= */ true);
  }

  private void leaveParent() {
    if (uplink != null) {
      uplink.close();
      uplink = null;
    }
  }
}
