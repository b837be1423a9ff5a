package tessera.cluster.replica;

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
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.AskLatest;
import tessera.cluster.env.Message.Confirm;
import tessera.cluster.env.Message.Confirmed;
import tessera.cluster.env.Message.Invite;
import tessera.cluster.env.Message.Latest;
import tessera.cluster.env.Message.Probe;
import tessera.cluster.env.Message.Pulse;
import tessera.cluster.env.Message.Report;
import tessera.cluster.env.Message.Succeed;
import tessera.cluster.env.Message.Vouch;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.fresh.SentTimes;
import tessera.cluster.group.Member;
import tessera.cluster.post.Parts;
import tessera.cluster.post.Post;
import tessera.store.Blob;
import tessera.store.file.Capacity;
import tessera.store.log.Position;

/** Follows the log through a parent, probes for freshness, and stands ready to take over. */
public final class Replica implements Post {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Duration HEARTBEAT = Duration.ofMillis(100);

  private final Parts parts;
  private final Self self;
  private final ParentSearch search;
  private final SlowLinks slowLinks;
  private final Vigil vigil;
  private final SentTimes probes;
  private final Pace heartbeat;
  private final PinReports pins;
  private @Nullable Uplink uplink;
  private long lastAnswered;
  private Report reported = Report.EMPTY;

  public Replica(Parts parts) {
    this.parts = parts;
    this.self = parts.self();
    this.slowLinks = new SlowLinks(self);
    this.search = new ParentSearch(self, slowLinks);
    this.vigil = new Vigil(parts);
    this.probes = new SentTimes(self.loop());
    this.pins = new PinReports(self);
    this.heartbeat = new Pace(self, HEARTBEAT);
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
    List<String> above = uplink == null ? List.of() : uplink.path();
    return Stream.concat(above.stream(), Stream.of(self.name())).toList();
  }

  @Override
  public List<Blob> offers() {
    return uplink == null
        ? List.of()
        : uplink.offers().stream().filter(self.store().blobs()::holds).toList();
  }

  @Override
  public boolean hearsTheGroup() {
    return vigil.hearsTheGroup();
  }

  @Override
  public boolean awaitsLargeRecord() {
    return parts.assembly().isBusyWithALargeRecord() || search.relayAwaitsLargeRecord();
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
    vigil.tick();
  }

  @Override
  public void onMessage(Member from, Message message) {
    switch (message) {
      case Pulse pulse -> onPulse(from, pulse);
      case Confirm confirm -> self.send(from, new Confirmed(confirm.id()));
      case Latest latest -> parts.latest().answered(latest);
      case Invite invite -> onInvite(from, invite);
      case Succeed _ -> vigil.succeed();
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
    parts.children().announceOffers();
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
    vigil.close();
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
    if (parts.freshness().isServing()) {
      self.store().enforcePinLimits();
    }
    Optional<Position> pin =
        Stream.concat(uplink.takePin().stream(), parts.children().takeOldestReported().stream())
            .min(Comparator.naturalOrder());
    Duration lease =
        self.store().config().map(config -> config.limits().pinLease()).orElse(Duration.ZERO);
    boolean silence = pin.isPresent() && parts.children().silences().take();
    pins.note(pin, parts.children().pinNews().takeRead(), silence, uplink.isWell(), lease);
    // A node that is heard but hears nothing stays where it is, and must not hold the others there.
    report(uplink, /* withPins= */ uplink.isAnswering());
  }

  /** A merge waits for this news, so it does not wait for the next heartbeat. */
  private void reportCopies() {
    if (uplink != null) {
      Report now = stateOf(uplink, Optional.empty());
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

  private Report stateOf(Uplink to, Optional<Position> pin) {
    List<Blob> held = offers();
    List<Blob> settled =
        parts.freshness().isServing()
            ? held.stream().filter(parts.children()::haveSettled).toList()
            : to.offers();
    boolean mayStandBy =
        role() == Role.STANDBY || self.primary().filter(to.parent()::equals).isPresent();
    Capacity capacity = self.store().capacity();
    Long diskBytes = mayStandBy ? capacity.totalBytes() : null;
    Long logBytes = mayStandBy ? capacity.logBytes() : null;
    List<Long> read = pin.isPresent() ? pins.unansweredReads() : null;
    Boolean silence = (pin.isPresent() && pins.hasUnansweredSilence()) ? true : null;
    return new Report(pin.orElse(null), read, silence, held, settled, diskBytes, logBytes);
  }

  private void onPulse(Member from, Pulse pulse) {
    self.learn(pulse.roster());
    OptionalLong probeAgeNanos = probes.ageNanos(pulse.id());
    if (probeAgeNanos.isEmpty()) {
      return;
    }
    long ageNanos = Long.MAX_VALUE / 2;
    Vouch vouch = pulse.vouch();
    if (vouch != null) {
      ageNanos = vouch.ageNanos() + probeAgeNanos.getAsLong();
      if (uplink == null || !uplink.hasDiverged()) {
        parts.freshness().vouched(new Vouch(vouch.token(), ageNanos));
      }
    }
    if (uplink != null && uplink.parent().equals(from)) {
      if (pulse.path().contains(self.name())) {
        leaveParent();
      } else {
        search.heardFromParent(pulse);
        uplink.onPulse(pulse, ageNanos);
        pins.answered(pulse.id());
        if (parts.children().pinNews().hear(pulse.pins())) {
          parts.host().committed();
        }
        // A parent answers a probe again when it has a new offer, and that says nothing of the
        // link.
        if (pulse.id() > lastAnswered) {
          lastAnswered = pulse.id();
          parts.congestion().pulseTook(probeAgeNanos.getAsLong());
        }
        if (!uplink.isCopying() && !parts.assembly().isComingAlong()) {
          slowLinks.observe(from, pulse.lagNanos(), parts.freshness().lagNanos());
        }
      }
    } else if (search.shouldMove(from, pulse, ageNanos, wellParent())
        && mayLeave()
        && (uplink == null || search.letsGo(uplink.parent(), wellParent().isPresent()))) {
      search.heardFromParent(pulse);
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
    if (isCopyingWell() || (search.isShunned(primary) && wellParent().isPresent())) {
      return;
    }
    search.invited(primary);
    if (!parent().equals(Optional.of(primary))) {
      follow(primary);
    }
  }

  private void follow(Member parent) {
    leaveParent();
    LOG.info("Following {} from record {}", parent.name(), self.store().committed());
    uplink = new Uplink(parts, parent);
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
