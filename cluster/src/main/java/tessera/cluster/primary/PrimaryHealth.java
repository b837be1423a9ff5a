package tessera.cluster.primary;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.cluster.replication.Child;
import tessera.cluster.role.NodeContext;
import tessera.store.DiskHealth;
import tessera.store.StoreLog;
import tessera.store.id.LogPosition;
import tessera.store.write.StoreWriter;

/**
 * Notices that the primary gets little or nothing done, or is in a far zone. It goes on vouching,
 * so no other node would act. It passes the role on only to a standby that is doing better, by that
 * standby's own word. None of this is needed for safety: any node may claim at any time.
 */
final class PrimaryHealth {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryHealth.class);
  private static final Duration POLL = Duration.ofSeconds(1);

  /** Longer than a standby takes to find that its own disk hangs. */
  private static final Duration STUCK = Timeouts.DEFAULT.failover().stuck();

  /** Longer than old snapshots and merges usually take to give their room back. */
  private static final Duration SHORT = Duration.ofSeconds(20);

  /** A slow primary first leads for this long, so that the role cannot go round and round. */
  private static final Duration TRIAL = Duration.ofSeconds(10);

  /** It gives way to standbys that are this many times as quick. */
  private static final int QUICKER = 4;

  /** It gets this long to answer the writes that it has, which it may be too slow for. */
  private static final Duration DRAINING = Duration.ofSeconds(2);

  private final NodeContext context;
  private final LocalNode self;
  private final StoreLog log;
  private final DiskHealth disk;
  private final StoreWriter writer;
  private final Standbys standbys;
  private final Consumer<Member> handOver;
  private final IntervalTimer polling;
  private final IntervalTimer complaints;
  private LogPosition committed = LogPosition.START;
  private LogPosition durable = LogPosition.START;
  private long movedAt;
  private long commitsFlowedAt;
  private long noShorterAt;

  /** On a clock that counts the time for which it stood still. */
  private long trialBeganNanos;

  private boolean closed;

  PrimaryHealth(
      NodeContext context, StoreWriter writer, Standbys standbys, Consumer<Member> handOver) {
    this.context = context;
    this.self = context.self();
    this.log = self.store().log();
    this.disk = self.store().disk();
    this.writer = writer;
    this.standbys = standbys;
    this.handOver = handOver;
    this.polling = new IntervalTimer(self, POLL);
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
    this.movedAt = self.now();
    this.commitsFlowedAt = movedAt;
    this.noShorterAt = movedAt;
    this.trialBeganNanos = self.loop().nanos();
  }

  /** What keeps it from committing, if anything does. */
  Optional<String> ailment() {
    if (disk.isHung()) {
      return Optional.of("its disk hangs");
    }
    return self.passed(STUCK, movedAt) ? Optional.of("no standby takes its log") : Optional.empty();
  }

  void tick() {
    noteProgress();
    // Its log files may hold records that were dropped, and so seem not to fit its standbys.
    if (!disk.takesOnlyDeletes()) {
      noShorterAt = self.now();
    }
    if (!polling.isDue()) {
      return;
    }
    if (self.passed(POLL, commitsFlowedAt)) {
      // A flush that hangs in a read logs nothing, so no sync would show it.
      disk.probe();
    }
    if (!standbys.listed().isEmpty()
        && (ailment().isPresent()
            || disk.takesOnlyDeletes()
            || isSlow()
            || mayReturnHomeTo(standbys.listed()))) {
      context.poller().ask(standbys.listed(), POLL, this::polled);
    }
  }

  /** The primary is waiting on purpose, so it is no fault that nothing moves. */
  void excuse() {
    movedAt = self.now();
  }

  void close() {
    closed = true;
  }

  private void noteProgress() {
    LogPosition nowCommitted = log.committed().position();
    boolean commits = nowCommitted.isAfter(committed);
    if (commits || writer.isDrained()) {
      commitsFlowedAt = self.now();
    }
    List<Child> followers =
        context.children().all().stream()
            .filter(child -> standbys.mustSync(child.member()))
            .toList();
    LogPosition nowDurable =
        followers.stream().map(Child::durable).reduce(durable, LogPosition::max);
    if (commits
        || nowCommitted.equals(log.last().position())
        || nowDurable.isAfter(durable)
        || followers.stream().anyMatch(this::isBusy)) {
      movedAt = self.now();
    }
    committed = nowCommitted;
    durable = nowDurable;
  }

  /** A file that a first standby must fetch shows in no position. */
  private boolean isBusy(Child child) {
    return child.hasTakenLogWithin(POLL) || (standbys.listed().isEmpty() && child.isAtAMerge());
  }

  private void polled(Map<Member, NodeReport> nodeReports) {
    if (closed) {
      return;
    }
    List<Member> fit =
        standbys.listed().stream()
            .filter(standby -> isFit(nodeReports.get(standby)))
            .sorted(Comparator.comparing(self::isFar))
            .toList();
    if (fit.size() < 2) {
      noShorterAt = self.now();
    }
    Optional<String> ailment = ailment();
    Optional<Member> successor = fit.stream().findFirst().or(() -> stoppedByQuota(nodeReports));
    if (ailment.isPresent() && successor.isPresent() && areEvidence(nodeReports)) {
      LOG.warn("Asking {} to replace this primary: {}", successor.get().name(), ailment.get());
      self.send(successor.get(), new TakeOver());
    } else if (ailment.isPresent()) {
      if (complaints.isDue()) {
        LOG.warn("This primary cannot commit, nor be replaced just now: {}", ailment.get());
      }
    } else if (self.passed(SHORT, noShorterAt)) {
      LOG.warn("This primary takes only deletes, and two of its standbys have room");
      noShorterAt = self.now();
      handOver.accept(fit.getFirst());
    } else if (mayReturnHomeTo(fit) && areEvidence(nodeReports)) {
      LOG.info("This primary is in a far zone, and two near standbys are fit");
      trialBeganNanos = self.loop().nanos();
      handOver.accept(fit.getFirst());
    } else if (isSlow() && areEvidence(nodeReports)) {
      giveWayToQuicker(fit, nodeReports);
    }
  }

  /** The successor needs a near standby too, or its commits would cross the distance. */
  private boolean mayReturnHomeTo(List<Member> nodes) {
    return self.isFar(self.member())
        && nodes.stream().filter(node -> !self.isFar(node)).count() >= 2
        && self.loop().nanos() - trialBeganNanos >= TRIAL.toNanos();
  }

  private boolean isSlow() {
    return context.stalls().isSlow() && self.loop().nanos() - trialBeganNanos >= TRIAL.toNanos();
  }

  /** The successor needs a quick standby too, or its commits would wait as long. */
  private void giveWayToQuicker(List<Member> fit, Map<Member, NodeReport> nodeReports) {
    long ownMillis = context.stalls().meanWaitMillis();
    ToLongFunction<Member> waitMillis =
        standby ->
            Optional.ofNullable(nodeReports.get(standby))
                .map(NodeReport::meanWaitMillis)
                .orElse(ownMillis);
    List<Member> quicker =
        fit.stream()
            .filter(each -> self.isFar(self.member()) || !self.isFar(each))
            .filter(each -> waitMillis.applyAsLong(each) < ownMillis / QUICKER)
            .sorted(Comparator.comparingLong(waitMillis))
            .toList();
    if (quicker.size() < 2) {
      if (complaints.isDue()) {
        LOG.warn("This primary's disk or machine is slow, and no two standbys are much quicker");
      }
      return;
    }
    Member successor = quicker.getFirst();
    LOG.warn(
        "This primary's disk or machine is slow: work waits {} ms here, and {} ms on {}",
        ownMillis,
        waitMillis.applyAsLong(successor),
        successor.name());
    trialBeganNanos = self.loop().nanos();
    handOver.accept(successor);
    self.loop()
        .schedule(
            DRAINING,
            () -> {
              if (!closed && standbys.counts(successor)) {
                self.send(successor, new TakeOver());
              }
            });
  }

  private boolean areEvidence(Map<Member, NodeReport> nodeReports) {
    List<Member> others =
        NodeReport.witnesses(nodeReports).stream().filter(standbys.listed()::contains).toList();
    return new ElectionQuorum(self.roster(), others).suffices();
  }

  /**
   * Such a standby has kept room for deletes and merges, and its takeover drops the records that
   * stand in their way. The one with the longer log has none to adopt.
   */
  private Optional<Member> stoppedByQuota(Map<Member, NodeReport> nodeReports) {
    return nodeReports.entrySet().stream()
        .filter(entry -> standbys.listed().contains(entry.getKey()))
        .filter(entry -> entry.getValue().coordinated())
        .filter(entry -> Boolean.TRUE.equals(entry.getValue().underQuota()))
        .max(Comparator.comparing(entry -> entry.getValue().log().last()))
        .map(Map.Entry::getKey);
  }

  private static boolean isFit(@Nullable NodeReport nodeReport) {
    return nodeReport != null && nodeReport.coordinated() && !nodeReport.shortOfDisk();
  }
}
