package tessera.cluster.replica;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import tessera.cluster.api.ServerHealth;
import tessera.cluster.env.LinkCongestion;
import tessera.cluster.env.LocalNode;
import tessera.cluster.fresh.Freshness;

/**
 * How hard pressed a node is, by the worst of five signs. Each is scaled so that 1 is too much for
 * a node that shoppers are sent to. On the loop, but for {@link #ofLag}.
 */
final class NodeLoad {
  private static final Duration SAMPLE = Duration.ofMillis(250);
  private static final double NEWEST_SAMPLE_WEIGHT = 0.25;
  private static final double TOO_MUCH_LAG_NANOS = 1e9;

  /** Each level of the tree adds up to a heartbeat to the lag that a sound node can show. */
  private static final double LAG_NANOS_PER_LEVEL = 1e8;

  /** The share of the time for which the loop's timer is overdue, for want of a core. */
  private static final double TOO_OFTEN_LATE = 0.5;

  private static final double TOO_MUCH_SHED = 0.1;

  /** A sound thread looks at its read every millisecond or so. */
  private static final double TOO_LONG_STUCK_NANOS = 3e9;

  /** A few refusals among a few reads say nothing. */
  private static final double FEWEST_READS_PER_SAMPLE = 10;

  /**
   * The worst sign, in words that follow the node's name.
   *
   * @param ofLoad whether a load that all nodes share would cause it, without any of them lagging
   */
  record Sign(double level, String words, boolean ofLoad) {}

  private final LocalNode self;
  private final Freshness freshness;
  private final LinkCongestion congestion;
  private final Duration tick;
  private volatile int depth;
  private long sampledAt;
  private int ticks;
  private ServerHealth.Reads counted = new ServerHealth.Reads(0, 0);
  private double late;
  private double shed;
  private long stuckNanos;

  NodeLoad(LocalNode self, Freshness freshness, LinkCongestion congestion, Duration tick) {
    this.congestion = congestion;
    this.self = self;
    this.freshness = freshness;
    this.tick = tick;
    this.sampledAt = self.now();
  }

  void tick(ServerHealth serverHealth, int levelsBelowPrimary) {
    depth = levelsBelowPrimary;
    ticks++;
    long elapsedNanos = self.now() - sampledAt;
    if (elapsedNanos < SAMPLE.toNanos()) {
      return;
    }
    ServerHealth.Reads reads = serverHealth.reads();
    double lateShare = Math.max(0, 1 - (double) tick.toNanos() * ticks / (double) elapsedNanos);
    double shedShare =
        (double) (reads.shed() - counted.shed())
            / Math.max(FEWEST_READS_PER_SAMPLE, (double) (reads.all() - counted.all()));
    late += (lateShare - late) * NEWEST_SAMPLE_WEIGHT;
    // Capped, so that one bad moment is soon forgotten.
    shed += (Math.min(shedShare, 3 * TOO_MUCH_SHED) - shed) * NEWEST_SAMPLE_WEIGHT;
    stuckNanos = serverHealth.longestStuck().toNanos();
    counted = reads;
    sampledAt += elapsedNanos;
    ticks = 0;
  }

  double ofLag() {
    return ((double) freshness.lagNanos() - depth * LAG_NANOS_PER_LEVEL) / TOO_MUCH_LAG_NANOS;
  }

  Sign worst() {
    return Collections.max(
        List.of(
            new Sign(ofLag(), "is falling behind", /* ofLoad= */ false),
            new Sign(congestion.level(), "has a full link", /* ofLoad= */ false),
            new Sign(late / TOO_OFTEN_LATE, "is short of CPU", /* ofLoad= */ true),
            new Sign(
                (double) stuckNanos / TOO_LONG_STUCK_NANOS,
                "has reads that hang, as on a failed disk",
                /* ofLoad= */ false),
            new Sign(shed / TOO_MUCH_SHED, "is shedding reads", /* ofLoad= */ true)),
        Comparator.comparingDouble(Sign::level));
  }
}
