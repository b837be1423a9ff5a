package tessera.cluster.health;

import tessera.cluster.api.ServerHealth;
import tessera.cluster.fresh.Freshness;

/**
 * How well this node serves reads. Each figure is scaled so that 1 is too much for a node that
 * shoppers are sent to. On the loop, but for {@link #lag}.
 */
final class ReadMeter {
  private static final double NEWEST_SAMPLE_WEIGHT = 0.25;

  private static final double TOO_MUCH_LAG_NANOS = 1e9;

  /** Each level of the tree adds up to a heartbeat to the lag that a sound node can show. */
  private static final double LAG_NANOS_PER_LEVEL = 1e8;

  private static final double TOO_MUCH_SHED = 0.1;

  /** A sound thread looks at its read every millisecond or so. */
  private static final double TOO_LONG_STUCK_NANOS = 3e9;

  /** A few refusals among a few reads say nothing. */
  private static final double FEWEST_READS_PER_SAMPLE = 10;

  private final Freshness freshness;
  private volatile int depth;
  private ServerHealth.Reads counted = new ServerHealth.Reads(0, 0);
  private double shed;
  private long stuckNanos;

  ReadMeter(Freshness freshness) {
    this.freshness = freshness;
  }

  void setDepth(int levelsBelowPrimary) {
    depth = levelsBelowPrimary;
  }

  void sample(ServerHealth serverHealth) {
    ServerHealth.Reads reads = serverHealth.reads();
    double shedShare =
        (double) (reads.shed() - counted.shed())
            / Math.max(FEWEST_READS_PER_SAMPLE, (double) (reads.all() - counted.all()));
    // Capped, so that one bad moment is soon forgotten.
    shed += (Math.min(shedShare, 3 * TOO_MUCH_SHED) - shed) * NEWEST_SAMPLE_WEIGHT;
    stuckNanos = serverHealth.longestStuck().toNanos();
    counted = reads;
  }

  double lag() {
    return ((double) freshness.lagNanos() - depth * LAG_NANOS_PER_LEVEL) / TOO_MUCH_LAG_NANOS;
  }

  double shedding() {
    return shed / TOO_MUCH_SHED;
  }

  double hanging() {
    return (double) stuckNanos / TOO_LONG_STUCK_NANOS;
  }
}
