package tessera.cluster.replica;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.ServerHealth;
import tessera.cluster.env.HeartbeatMessage.Condition;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LinkCongestion;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.StatusMessage.Health;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.fresh.ReadPoint;
import tessera.cluster.group.Member;
import tessera.cluster.replication.RelayTree;

/**
 * Whether a node should be sent shoppers and children. It changes no answer: a node that is out of
 * the rotation still serves whatever it is sent.
 *
 * <p>A strained node leaves only while most of a sample of the others are fit. So when all are
 * equally busy, or all have lost the primary, none leaves; and those that have left come back when
 * the rest begin to suffer.
 */
public final class Readiness {
  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);

  /** The strain below which a node is fit. It may leave at 1. */
  private static final double EASY = 0.5;

  /** Of the lag limit. The rest is for balancers to notice, before any shopper is refused. */
  private static final double NEARLY_LAGGING = 2.0 / 3;

  private static final int MOST_ASKED = 8;
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(400);
  private static final Duration LONGEST_POLL = Duration.ofSeconds(3);

  /** After a failover a node hears the news a moment after the nodes above it. */
  private static final int POLLS_TO_LEAVE = 2;

  // A node that has left is soon at ease just because it has left, so each relapse rests it longer.
  private static final Duration SHORTEST_REST = Duration.ofSeconds(2);
  private static final Duration LONGEST_REST = Duration.ofSeconds(16);
  private static final Duration RELAPSE = Duration.ofSeconds(30);

  private final LocalNode self;
  private final Freshness freshness;
  private final ReadPoint reads;
  private final NodePoller poller;
  private final LinkCongestion congestion;
  private final NodeLoad load;
  private final IntervalTimer polling;
  private volatile ServerHealth serverHealth = ServerHealth.NONE;
  private volatile @Nullable String leftBecause;
  private volatile boolean hearsNobody;

  /** A node serves from half the lag limit on, when it still has seconds of log to replay. */
  private volatile boolean catchingUp = true;

  private Condition condition = Condition.STRAINED;
  private Duration patience = BETWEEN_POLLS;
  private boolean asking;
  private int pollsAgainst;
  private Duration rest = SHORTEST_REST;
  private long strainedAt;
  private long returnedAt = -RELAPSE.toNanos();

  /** {@link #tick} is to be called once in each {@code tick}. */
  public Readiness(
      LocalNode self,
      Freshness freshness,
      ReadPoint reads,
      NodePoller poller,
      LinkCongestion congestion,
      Duration tick) {
    this.congestion = congestion;
    this.self = self;
    this.freshness = freshness;
    this.reads = reads;
    this.poller = poller;
    this.load = new NodeLoad(self, freshness, congestion, tick);
    this.polling = new IntervalTimer(self, BETWEEN_POLLS);
  }

  /** Any thread. */
  public void watch(ServerHealth server) {
    serverHealth = server;
  }

  /** Why a node that serves should get no shoppers, in words that follow its name. Any thread. */
  public Optional<String> unready() {
    Optional<String> obstacle = reads.obstacle();
    if (obstacle.isPresent()) {
      return obstacle.map(why -> "refuses reads, since " + why);
    }
    if (!serverHealth.isWarm()) {
      return Optional.of("is warming, and answers reads slowly");
    }
    if (hearsNobody && freshness.shareOfLimit() > NEARLY_LAGGING) {
      return Optional.of("hears no other node, and will soon refuse reads");
    }
    return catchingUp && load.ofLag() >= EASY
        ? Optional.of("is catching up")
        : Optional.ofNullable(leftBecause);
  }

  /** Whether gatherers should choose this node over another of its partition. */
  public boolean takesAsks() {
    return condition != Condition.WITHDRAWN && serverHealth.isWarm();
  }

  public Condition condition() {
    return condition;
  }

  public Health health(@Nullable String hardship, @Nullable String remark) {
    return new Health(
        condition, freshness.isServing() ? unready().orElse(null) : null, hardship, remark);
  }

  public void tick(int levelsBelowPrimary) {
    load.tick(serverHealth, levelsBelowPrimary);
    double level = load.worst().level();
    boolean serving = freshness.isServing();
    catchingUp = !serving || (catchingUp && load.ofLag() >= EASY);
    if (level >= EASY) {
      strainedAt = self.now();
    } else if (self.passed(rest, strainedAt)) {
      comeBack("it has recovered");
    }
    if (level < 1) {
      pollsAgainst = 0;
    }
    if (serving
        && (level >= 1 || congestion.isSuspected() || catchingUp || leftBecause != null)
        && !asking
        && polling.isDue()) {
      asking = true;
      long askedAt = self.now();
      poller.ask(
          sample(),
          patience,
          () -> congestion.quickestAnswerTook(self.now() - askedAt),
          this::polled);
    }
    if (leftBecause != null || self.isLeaving(self.member())) {
      condition = Condition.WITHDRAWN;
    } else {
      condition =
          serving && level < EASY && serverHealth.isWarm() ? Condition.FIT : Condition.STRAINED;
    }
  }

  /**
   * Nodes from all over the tree. But with no word from the primary every node may be asking, so
   * each keeps to those that it is probing anyway.
   */
  private List<Member> sample() {
    if (ParentSelector.isStale(freshness.silentNanos(), List.of())) {
      return new RelayTree(self)
          .parents(Duration.ZERO).stream().map(self::locate).distinct().toList();
    }
    List<Member> others = self.others().collect(toCollection(ArrayList::new));
    Collections.shuffle(others, new SplittableRandom(self.name().hashCode()));
    return List.copyOf(others.subList(0, Math.min(MOST_ASKED, others.size())));
  }

  private void polled(Map<Member, NodeReport> nodeReports) {
    asking = false;
    List<NodeReport> others =
        nodeReports.entrySet().stream()
            .filter(entry -> !entry.getKey().name().equals(self.name()))
            .map(Map.Entry::getValue)
            .toList();
    hearsNobody = others.isEmpty();
    if (hearsNobody) {
      // Its own link may be the trouble, and make the answers late.
      patience = Collections.min(List.of(patience.multipliedBy(2), LONGEST_POLL));
      return;
    }
    NodeLoad.Sign sign = load.worst();

    long fit = others.stream().filter(other -> other.health().condition() == Condition.FIT).count();
    if (2 * fit < others.size()) {
      catchingUp = false;
      comeBack("most other nodes are no better off");
    }
    pollsAgainst = sign.level() >= 1 && 3 * fit >= 2L * others.size() ? pollsAgainst + 1 : 0;
    if (pollsAgainst >= POLLS_TO_LEAVE && leftBecause == null && !catchingUp) {
      rest =
          self.passed(RELAPSE, returnedAt)
              ? SHORTEST_REST
              : Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST));
      leftBecause = sign.words();
      LOG.warn(
          "Leaving the rotation: this node {}, and {} of {} others are fit",
          sign.words(),
          fit,
          others.size());
    }
  }

  private void comeBack(String why) {
    if (leftBecause != null) {
      leftBecause = null;
      patience = BETWEEN_POLLS;
      returnedAt = self.now();
      LOG.info("Back in the rotation: {}", why);
    }
  }
}
