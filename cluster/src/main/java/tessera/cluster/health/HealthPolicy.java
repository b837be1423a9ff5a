package tessera.cluster.health;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Role;
import tessera.cluster.api.ServerHealth;
import tessera.cluster.env.HeartbeatMessage.Condition;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.Pace;
import tessera.cluster.env.StatusMessage.Health;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.Timeouts;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.fresh.ReadPoint;
import tessera.cluster.group.Member;
import tessera.cluster.replication.RelayTree;

/**
 * The one owner of a node's health. While a meter raises a doubt it polls some peers, and compares
 * this node with them. So when all are slow, nobody moves.
 *
 * <p>A node that is doing worse withdraws ({@link Rotation}): balancers, gatherers and children
 * turn to others, and its leader prefers another standby. If it leads, it hands over ({@link
 * Succession}). See journal/one-owner-of-health.md.
 */
public final class HealthPolicy {
  static final Duration SAMPLE = Duration.ofMillis(250);

  /** A step that takes less is not slow, however quick the others are. */
  static final long SLOW_NANOS = Duration.ofMillis(75).toNanos();

  /** Nor is one that takes less than this many times as long as theirs. */
  private static final int SLOWER = 4;

  /** Of the lag limit. The rest is for balancers to notice, before any shopper is refused. */
  private static final double NEARLY_LAGGING = 2.0 / 3;

  private static final int MOST_ASKED = 8;
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(400);
  private static final Duration LONGEST_POLL = Duration.ofSeconds(3);

  /** For so long a node says that it has given way, which outlasts its successor's trial. */
  private static final Duration LATELY = Duration.ofSeconds(20);

  private final LocalNode self;
  private final Freshness freshness;
  private final ReadPoint readPoint;
  private final NodePoller poller;
  private final LinkMeter links;
  private final WorkMeter work;
  private final ReadMeter reads;
  private final Rotation rotation;
  private final LinkHandovers linkHandovers;
  private final IntervalTimer polling;

  private volatile ServerHealth serverHealth = ServerHealth.NONE;
  private volatile boolean hearsNobody;
  private @Nullable Succession succession;
  private Condition condition = Condition.STRAINED;
  private Duration patience = BETWEEN_POLLS;
  private boolean asking;
  private boolean isSlow;
  private long gaveWayAt = -LATELY.toNanos();

  /** What a step took on most of the peers, at the last poll. */
  private long peersNanos;

  private boolean arePeersCrowded;

  /** {@link #tick} is to be called once in each {@code tick}. */
  public HealthPolicy(
      LocalNode self, Freshness freshness, ReadPoint readPoint, NodePoller poller, Duration tick) {
    this.self = self;
    this.freshness = freshness;
    this.readPoint = readPoint;
    this.poller = poller;
    this.links = new LinkMeter(self);
    this.work = new WorkMeter(self, links, tick);
    this.reads = new ReadMeter(freshness);
    this.rotation = new Rotation(self);
    this.linkHandovers = new LinkHandovers(self, poller);
    this.polling = new IntervalTimer(self, BETWEEN_POLLS);
    poller.time(links::answerTook);
  }

  /** Any thread. */
  public void watch(ServerHealth server) {
    serverHealth = server;
  }

  /** Judges this node as a leader too, until {@link #stopLeading}. */
  public void lead(Leadership leadership) {
    succession = new Succession(self, work, leadership, () -> gaveWayAt = self.now());
  }

  public void stopLeading() {
    if (succession != null) {
      succession.close();
      succession = null;
    }
  }

  /** An operator has named this node as the leader. */
  public void keepRoleDespiteDistance() {
    if (succession != null) {
      succession.keepDespiteDistance();
    }
  }

  public boolean isNamedLeader() {
    return succession != null && succession.isNamed();
  }

  public LinkMeter links() {
    return links;
  }

  public boolean hasFlushHungFor(Duration time) {
    return work.hasFlushHungFor(time);
  }

  /** Why a node that serves should get no shoppers, in words that follow its name. Any thread. */
  public Optional<String> unready() {
    Optional<String> obstacle = readPoint.obstacle();
    if (obstacle.isPresent()) {
      return obstacle.map(why -> "refuses reads, since " + why);
    }
    if (!serverHealth.isWarm()) {
      return Optional.of("is warming, and answers reads slowly");
    }
    if (hearsNobody && freshness.shareOfLimit() > NEARLY_LAGGING) {
      return Optional.of("hears no other node, and will soon refuse reads");
    }
    return rotation.isCatchingUp() && isLagging()
        ? Optional.of("is catching up")
        : rotation.leftBecause();
  }

  /** Whether gatherers should choose this node over another of its partition. */
  public boolean takesAsks() {
    return condition != Condition.WITHDRAWN && serverHealth.isWarm();
  }

  public Condition condition() {
    return condition;
  }

  /**
   * Whether its machine is so slow that no write should wait for it. That holds from when it
   * withdraws until it is quick, even if it must serve again, as it does during a takeover.
   */
  public boolean isSlow() {
    return isSlow;
  }

  /** What it tells a node that asks, which may be {@code comparing} itself with this one. */
  public Health report(boolean comparing, @Nullable String hardship, @Nullable String remark) {
    if (comparing) {
      work.onCompared();
    }
    return new Health(
        condition,
        freshness.isServing() ? unready().orElse(null) : null,
        hardship,
        remark,
        work.pace(),
        isSlow() ? true : null,
        self.passed(LATELY, gaveWayAt) ? null : true);
  }

  /** As a leader of 0.5.0 compares it: the mean age of the oldest wait. */
  public long meanWaitMillis() {
    return Duration.ofNanos(work.pace().machineNanos() / 2).toMillis();
  }

  /** The order in which to offer the role to the nodes that have sent these reports. */
  public static Comparator<Member> bestSuccessorFirst(
      LocalNode self, Map<Member, NodeReport> nodeReports) {
    Comparator<@Nullable NodeReport> roomFirst =
        Comparator.nullsLast(Comparator.comparing(NodeReport::shortOfDisk));
    return Comparator.<Member, @Nullable NodeReport>comparing(nodeReports::get, roomFirst)
        .thenComparing(self::isFar)
        .thenComparing(node -> isSlow(nodeReports.get(node)));
  }

  public static boolean isSlow(@Nullable NodeReport nodeReport) {
    return nodeReport != null && Boolean.TRUE.equals(nodeReport.health().slow());
  }

  /** From 1 on, a step that takes this long is slow beside the peer's. */
  static double slowness(long nanos, long peerNanos) {
    return (double) nanos / (double) Math.max(SLOW_NANOS, SLOWER * peerNanos);
  }

  /**
   * Whether a node waits for cores itself. One with more work then waits far longer, by no fault.
   */
  static boolean isCrowded(Pace pace) {
    return SLOWER * pace.turnsNanos() >= SLOW_NANOS;
  }

  /** What is left of a step if late turns are excused. They also scatter its other parts. */
  static long withoutTurns(long stepNanos, Pace pace) {
    return Math.max(0, stepNanos - 3 * pace.turnsNanos());
  }

  /** A node of 0.5.0 tells only a mean over 20 s, and only a group's members sync for it. */
  static Optional<Pace> paceOf(@Nullable NodeReport nodeReport) {
    if (nodeReport == null || nodeReport.health().pace() != null) {
      return Optional.ofNullable(nodeReport).map(known -> known.health().pace());
    }
    long waitNanos = Duration.ofMillis(nodeReport.meanWaitMillis()).toNanos();
    return Optional.of(
        new Pace(waitNanos, nodeReport.role() == Role.REPLICA ? null : waitNanos, 0));
  }

  public void tick(int levelsBelowPrimary) {
    reads.setDepth(levelsBelowPrimary);
    if (work.tick()) {
      reads.sample(serverHealth);
    }
    Strain strain = worstStrain();
    rotation.tick(strain, freshness.isServing(), isLagging());
    isSlow = (isSlow || rotation.leftBecause().isPresent()) && !ofPace().isEasy();
    linkHandovers.tick();
    if (succession != null) {
      succession.tick();
    }
    if (!asking) {
      pollIfInDoubt(strain);
    }
    if (rotation.leftBecause().isPresent() || self.isLeaving(self.member())) {
      condition = Condition.WITHDRAWN;
    } else {
      boolean hasCores = (double) work.pace().turnsNanos() < Strain.EASY * (double) SLOW_NANOS;
      condition =
          freshness.isServing() && strain.isEasy() && hasCores && serverHealth.isWarm()
              ? Condition.FIT
              : Condition.STRAINED;
    }
  }

  private boolean isLagging() {
    return reads.lag() >= Strain.EASY;
  }

  private Strain worstStrain() {
    return Collections.max(
        List.of(
            new Strain(reads.lag(), "is falling behind"),
            new Strain(links.fullness(), "has a full link"),
            ofPace(),
            new Strain(reads.hanging(), "has reads that hang, as on a failed disk"),
            new Strain(reads.shedding(), "is shedding reads")),
        Comparator.comparingDouble(Strain::level));
  }

  /** A far node's link is slow, and it serves its own shoppers well. So that does not count. */
  private Strain ofPace() {
    Pace pace = work.pace();
    long nanos = pace.machineNanos();
    double level = slowness(arePeersCrowded ? withoutTurns(nanos, pace) : nanos, peersNanos);
    boolean isJudged = mayBeSlow() || rotation.leftBecause().isPresent();
    return new Strain(
        isJudged ? level : 0,
        2 * pace.turnsNanos() > pace.machineNanos() ? "is short of CPU" : "has a slow disk");
  }

  private boolean mayBeSlow() {
    return work.pace().machineNanos() >= SLOW_NANOS;
  }

  private void pollIfInDoubt(Strain strain) {
    boolean doubtsServing =
        freshness.isServing()
            && (strain.isTooMuch()
                || mayBeSlow()
                || links.mayBeFull()
                || rotation.isCatchingUp()
                || rotation.leftBecause().isPresent());
    List<Member> standbys = succession == null ? List.of() : succession.worthAsking();
    if (!doubtsServing && standbys.isEmpty()) {
      patience = BETWEEN_POLLS;
    } else if (polling.isDue()) {
      asking = true;
      long askedAt = self.now();
      Succession asker = standbys.isEmpty() ? null : succession;
      poller.compare(
          Stream.concat(standbys.stream(), doubtsServing ? sample().stream() : Stream.empty())
              .distinct()
              .toList(),
          patience,
          /* byPace= */ mayBeSlow(),
          () -> links.quickestAnswerTook(self.now() - askedAt),
          nodeReports -> {
            asking = false;
            polled(nodeReports, doubtsServing);
            if (asker != null) {
              asker.compare(nodeReports);
            }
          });
    }
  }

  /**
   * Nodes from all over the tree. But with no word from the primary every node may be asking, so
   * each keeps to those that it is probing anyway.
   */
  private List<Member> sample() {
    if (freshness.silentNanos() >= Timeouts.DEFAULT.tree().staleVouch().toNanos()) {
      return new RelayTree(self)
          .parents(Duration.ZERO).stream().map(self::locate).distinct().toList();
    }
    List<Member> others = self.others().collect(toCollection(ArrayList::new));
    Collections.shuffle(others, new SplittableRandom(self.name().hashCode()));
    return List.copyOf(others.subList(0, Math.min(MOST_ASKED, others.size())));
  }

  private void polled(Map<Member, NodeReport> nodeReports, boolean doubtsServing) {
    List<NodeReport> others =
        nodeReports.entrySet().stream()
            .filter(entry -> !entry.getKey().name().equals(self.name()))
            .map(Map.Entry::getValue)
            .toList();
    hearsNobody = others.isEmpty();
    if (others.size() < 2) {
      // Its own link may be the trouble, and make the answers late.
      patience =
          Collections.min(
              List.of(
                  patience.multipliedBy(2),
                  hearsNobody ? LONGEST_POLL : BETWEEN_POLLS.multipliedBy(3)));
    }
    if (doubtsServing && !hearsNobody) {
      List<Pace> paces = others.stream().flatMap(other -> paceOf(other).stream()).toList();
      long[] steps =
          paces.stream().mapToLong(pace -> pace.machineNanosBeside(work.pace())).sorted().toArray();
      arePeersCrowded = 3 * paces.stream().filter(HealthPolicy::isCrowded).count() > paces.size();
      peersNanos = steps[(2 * steps.length - 1) / 3];
      boolean isStarved =
          !work.isBusy() && !arePeersCrowded && slowness(work.pace().turnsNanos(), peersNanos) >= 1;
      rotation.compare(worstStrain(), isStarved, others);
    }
  }
}
