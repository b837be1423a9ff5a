package tessera.cluster.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.store.env.DecayingSum;

/**
 * Finds the parents from which the log comes too slowly. Speed belongs to a pair of machines, and
 * probe replies are too small to show it. So the sign is a node that trails its parent and does not
 * gain.
 */
final class SlowLinks {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLinks.class);
  private static final Duration SAMPLE = Duration.ofMillis(500);

  /** Well over what heartbeats add to a sound child's lag. */
  private static final Duration TRAILING = Duration.ofMillis(500);

  /** A node whose lag falls by less in a sample would take minutes to catch up. */
  private static final Duration LEAST_GAIN = Duration.ofMillis(50);

  // A link is slow after so many bad samples in about this time. They need not be in a row, since
  // a link with little to spare stalls at each large merge and recovers in between.
  private static final double BAD_SAMPLES = 3.5;
  private static final Duration MEMORY = Duration.ofSeconds(15);

  // Each new try of a slow link costs seconds of lag, so they become rare.
  private static final Duration SHORTEST_AVOIDANCE = Duration.ofMinutes(2);
  private static final int MOST_DOUBLINGS = 5;

  /** With this many bad samples, a link that was slow before may be the better one. */
  private static final double DESPERATE_SAMPLES = 10;

  private record Verdict(long at, int doublings) {}

  private final LocalNode self;
  private final IntervalTimer sampling;
  private final Map<Member, Verdict> verdicts = new HashMap<>();
  private DecayingSum badSamples = new DecayingSum(MEMORY);
  private long lastLagNanos;

  SlowLinks(LocalNode self) {
    this.self = self;
    this.sampling = new IntervalTimer(self, SAMPLE);
  }

  /** The node has a new parent, which starts with a clean record. */
  void moved() {
    badSamples = new DecayingSum(MEMORY);
    sampling.postpone(SAMPLE);
  }

  /**
   * Takes the two lags at a probe reply. Each is {@link Long#MAX_VALUE} until its node has been
   * fresh.
   */
  void observe(Member parent, long parentLagNanos, long lagNanos) {
    if (lagNanos == Long.MAX_VALUE || !sampling.isDue()) {
      return;
    }
    boolean gaining = lastLagNanos - lagNanos >= LEAST_GAIN.toNanos();
    lastLagNanos = lagNanos;
    if (gaining || lagNanos - parentLagNanos < TRAILING.toNanos()) {
      return;
    }
    badSamples.add(1, self.now());
    if (badSamples.at(self.now()) < BAD_SAMPLES || isSlow(parent)) {
      return;
    }
    LOG.warn("The log from {} is not keeping up; looking for another parent", parent.name());
    Duration forgotten = SHORTEST_AVOIDANCE.multipliedBy(2L << MOST_DOUBLINGS);
    verdicts.values().removeIf(verdict -> self.passed(forgotten, verdict.at()));
    verdicts.merge(
        parent,
        new Verdict(self.now(), 0),
        (last, _) -> new Verdict(self.now(), Math.min(last.doublings() + 1, MOST_DOUBLINGS)));
  }

  /** Whether the link from the present parent is slow, and has lately held this node back. */
  boolean holdsBack(Member parent) {
    return isSlow(parent) && badSamples.at(self.now()) >= 1;
  }

  /** Whether a node that has a parent should keep that rather than move to this one. */
  boolean avoids(Member node) {
    return isSlow(node) && badSamples.at(self.now()) < DESPERATE_SAMPLES;
  }

  private boolean isSlow(Member node) {
    Verdict verdict = verdicts.get(node);
    return verdict != null
        && !self.passed(SHORTEST_AVOIDANCE.multipliedBy(1L << verdict.doublings()), verdict.at());
  }
}
