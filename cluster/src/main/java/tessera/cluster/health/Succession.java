package tessera.cluster.health;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Pace;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.store.DiskHealth;

/**
 * When a leader gives up its role in one epoch. A sick one goes on vouching, so no other node would
 * act. It passes the role on only to a standby that is doing better, by that standby's own word.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /** Longer than old snapshots and merges usually take to give their room back. */
  private static final Duration SHORT = Duration.ofSeconds(20);

  /** A slow or far leader first leads for this long, so that the role cannot go round and round. */
  private static final Duration TRIAL = Duration.ofSeconds(10);

  /** It must be slower in every poll for this long, which no single sync or pause can make it. */
  private static final Duration SUSTAINED = DiskHealth.HUNG.plusSeconds(1);

  /** This is enough if it is several times over the limit, and not by one long sync. */
  private static final Duration BRIEFLY = Duration.ofSeconds(2);

  private static final int GRAVELY = 4;

  /** How long it stays if the slowness has moved with the role, and so is that of the load. */
  private static final Duration FUTILE = Duration.ofMinutes(15);

  /** It gets this long to answer the writes that it has, which it may be too slow for. */
  private static final Duration DRAINING = Duration.ofSeconds(2);

  private final LocalNode self;
  private final DiskHealth disk;
  private final WorkMeter work;
  private final Leadership leadership;
  private final Runnable onGivingWay;
  private final IntervalTimer complaints;

  // On a clock that counts the time for which it stood still.
  private final long beganNanos;
  private long trialBeganNanos;
  private long noSlowerNanos;
  private long slowNanos;

  private long noShorterAt;
  private boolean blamesLoad;
  private boolean isNamed;
  private boolean closed;

  Succession(LocalNode self, WorkMeter work, Leadership leadership, Runnable onGivingWay) {
    this.self = self;
    this.disk = self.store().disk();
    this.work = work;
    this.leadership = leadership;
    this.onGivingWay = onGivingWay;
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
    this.beganNanos = self.loop().nanos();
    this.trialBeganNanos = beganNanos;
    this.noSlowerNanos = beganNanos;
    this.noShorterAt = self.now();
  }

  void tick() {
    // Its log files may hold records that were dropped, and so seem not to fit its standbys.
    if (!disk.takesOnlyDeletes()) {
      noShorterAt = self.now();
    }
    if (!mayBeSlow()) {
      noSlowerNanos = self.loop().nanos();
    } else {
      slowNanos = self.loop().nanos();
    }
    blamesLoad &= !hasLasted(FUTILE, beganNanos) && !hasLasted(TRIAL, slowNanos);
  }

  /** The standbys, if it has a reason to compare itself with them. */
  List<Member> worthAsking() {
    List<Member> standbys = leadership.standbys();
    boolean isInDoubt =
        leadership.ailment().isPresent()
            || disk.takesOnlyDeletes()
            || mayBeSlow()
            || mayReturnHomeTo(standbys);
    return isInDoubt ? standbys : List.of();
  }

  /** An operator has chosen this node, and so has accepted its distance from the others. */
  void keepDespiteDistance() {
    isNamed = true;
    if (self.isFar(self.member())) {
      self.setFarZones(List.of());
    }
  }

  boolean isNamed() {
    return isNamed;
  }

  void close() {
    closed = true;
  }

  void compare(Map<Member, NodeReport> nodeReports) {
    if (closed) {
      return;
    }
    List<Member> fit =
        leadership.standbys().stream()
            .filter(standby -> isFit(nodeReports.get(standby)))
            .sorted(HealthPolicy.bestSuccessorFirst(self, nodeReports))
            .toList();
    if (fit.size() < 2) {
      noShorterAt = self.now();
    }
    List<Member> quicker = quickerOf(fit, nodeReports);
    // The successor needs a quick standby too, or its commits would wait as long.
    if (quicker.size() < 2) {
      noSlowerNanos = self.loop().nanos();
    }
    blamesLoad |=
        !hasLasted(TRIAL, beganNanos)
            && quicker.stream().map(nodeReports::get).anyMatch(Succession::gaveWay);
    Optional<String> ailment = leadership.ailment();
    if (ailment.isPresent()) {
      askToReplace(fit.stream().findFirst(), ailment.get(), nodeReports);
    } else if (self.passed(SHORT, noShorterAt)) {
      LOG.warn("This primary takes only deletes, and two of its standbys have room");
      noShorterAt = self.now();
      leadership.handOver(fit.getFirst());
    } else if (mayReturnHomeTo(fit) && areEvidence(nodeReports)) {
      LOG.info("This primary is in a far zone, and two near standbys are fit");
      trialBeganNanos = self.loop().nanos();
      leadership.handOver(fit.getFirst());
    } else if (isSlow() && areEvidence(nodeReports)) {
      giveWayTo(quicker.getFirst(), nodeReports);
    }
  }

  private void askToReplace(
      Optional<Member> fittest, String ailment, Map<Member, NodeReport> nodeReports) {
    Optional<Member> successor = fittest.or(() -> stoppedByQuota(nodeReports));
    if (successor.isPresent() && areEvidence(nodeReports)) {
      LOG.warn("Asking {} to replace this primary: {}", successor.get().name(), ailment);
      self.send(successor.get(), new TakeOver());
    } else if (complaints.isDue()) {
      LOG.warn("This primary cannot commit, nor be replaced just now: {}", ailment);
    }
  }

  private void giveWayTo(Member successor, Map<Member, NodeReport> nodeReports) {
    if (blamesLoad) {
      if (complaints.isDue()) {
        LOG.warn("This primary is as slow as the last one was, so its load is the likely cause");
      }
      return;
    }
    LOG.warn(
        "This primary is slow: it takes {}, and {} takes {}",
        work.pace(),
        successor.name(),
        HealthPolicy.paceOf(nodeReports.get(successor)).orElseThrow());
    trialBeganNanos = self.loop().nanos();
    onGivingWay.run();
    leadership.handOver(successor);
    self.loop()
        .schedule(
            DRAINING,
            () -> {
              if (!closed && leadership.standbys().contains(successor)) {
                self.send(successor, new TakeOver());
              }
            });
  }

  /** The successor needs a near standby too, or its commits would cross the distance. */
  private boolean mayReturnHomeTo(List<Member> nodes) {
    return self.isFar(self.member())
        && nodes.stream().filter(node -> !self.isFar(node)).count() >= 2
        && hasLasted(TRIAL, trialBeganNanos);
  }

  private boolean isSlow() {
    long doubtfulNanos = work.mayRestOnOneSync() ? work.pace().syncNanosOr(0) : 0;
    boolean isGrave =
        ownNanos(/* besideCrowded= */ false) - doubtfulNanos >= GRAVELY * HealthPolicy.SLOW_NANOS;
    return hasLasted(isGrave ? BRIEFLY : SUSTAINED, noSlowerNanos)
        && hasLasted(TRIAL, trialBeganNanos);
  }

  private boolean mayBeSlow() {
    return ownNanos(/* besideCrowded= */ false) >= HealthPolicy.SLOW_NANOS;
  }

  /** What a step takes here, of which it would be rid on a sound machine. */
  private long ownNanos(boolean besideCrowded) {
    Pace pace = work.pace();
    long nanos = pace.machineNanos() + (isNamed ? 0 : pace.linkNanos());
    return work.isBusy() || besideCrowded ? HealthPolicy.withoutTurns(nanos, pace) : nanos;
  }

  private List<Member> quickerOf(List<Member> fit, Map<Member, NodeReport> nodeReports) {

    return fit.stream()
        .filter(each -> self.isFar(self.member()) || !self.isFar(each))
        .filter(
            each -> HealthPolicy.paceOf(nodeReports.get(each)).filter(this::isQuicker).isPresent())
        .toList();
  }

  private boolean isQuicker(Pace other) {
    long otherNanos = other.machineNanosBeside(work.pace()) + other.linkNanos();
    return HealthPolicy.slowness(ownNanos(HealthPolicy.isCrowded(other)), otherNanos) >= 1;
  }

  private boolean areEvidence(Map<Member, NodeReport> nodeReports) {
    List<Member> others =
        NodeReport.witnesses(nodeReports).stream().filter(leadership.standbys()::contains).toList();
    return new ElectionQuorum(self.roster(), others).suffices();
  }

  /**
   * Such a standby has kept room for deletes and merges, and its takeover drops the records that
   * stand in their way. The one with the longer log has none to adopt.
   */
  private Optional<Member> stoppedByQuota(Map<Member, NodeReport> nodeReports) {
    return nodeReports.entrySet().stream()
        .filter(entry -> leadership.standbys().contains(entry.getKey()))
        .filter(entry -> entry.getValue().coordinated())
        .filter(entry -> Boolean.TRUE.equals(entry.getValue().underQuota()))
        .max(Comparator.comparing(entry -> entry.getValue().log().last()))
        .map(Map.Entry::getKey);
  }

  private boolean hasLasted(Duration time, long sinceNanos) {
    return self.loop().nanos() - sinceNanos >= time.toNanos();
  }

  private static boolean gaveWay(@Nullable NodeReport nodeReport) {
    return nodeReport != null && Boolean.TRUE.equals(nodeReport.health().gaveWay());
  }

  private static boolean isFit(@Nullable NodeReport nodeReport) {
    return nodeReport != null && nodeReport.coordinated() && !nodeReport.shortOfDisk();
  }
}
