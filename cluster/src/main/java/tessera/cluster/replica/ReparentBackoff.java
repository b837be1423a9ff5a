package tessera.cluster.replica;

import java.time.Duration;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;

/**
 * Keeps a node from changing parents again and again when the trouble is its own link. Every parent
 * then seems slow, and each move throws away what was on its way over a link that is already full.
 *
 * <p>It holds a node only to a parent that is heard from and says that it is sound itself.
 */
final class ReparentBackoff {
  private static final int FREE_FLIGHTS = 2;
  private static final Duration SHORTEST_STAY = Duration.ofSeconds(4);
  private static final int MOST_DOUBLINGS = 3;
  private static final Duration FORGOTTEN = Duration.ofMinutes(1);
  private static final Duration SILENT = Duration.ofMillis(1500);

  private final LocalNode self;
  private boolean parentIsSound;
  private long heardAt;
  private int flights;
  private long fledAt;

  ReparentBackoff(LocalNode self) {
    this.self = self;
  }

  void heardFromParent(boolean sound) {
    parentIsSound = sound;
    heardAt = self.now();
  }

  /** The node is leaving a parent that seemed unwell. */
  void flees(Member parent) {
    if (isBlameless(parent)) {
      flights = self.passed(FORGOTTEN, fledAt) ? 1 : flights + 1;
      fledAt = self.now();
    }
  }

  boolean mustStayWith(Member parent) {
    return flights >= FREE_FLIGHTS
        && isBlameless(parent)
        && !self.passed(
            SHORTEST_STAY.multipliedBy(1L << Math.min(flights - FREE_FLIGHTS, MOST_DOUBLINGS)),
            fledAt);
  }

  private boolean isBlameless(Member parent) {
    return parentIsSound && !self.passed(SILENT, heardAt) && !self.isUnreachable(parent);
  }
}
