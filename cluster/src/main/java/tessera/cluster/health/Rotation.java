package tessera.cluster.health;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.HeartbeatMessage.Condition;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;

/**
 * When a node withdraws from shoppers, gatherers and children, and when it comes back.
 *
 * <p>A strained node leaves only while most of a sample of the others are fit. So when all are
 * equally busy, or all have lost the primary, none leaves; and those that have left come back when
 * the rest begin to suffer.
 */
final class Rotation {
  private static final Logger LOG = LoggerFactory.getLogger(Rotation.class);

  /** After a failover a node hears the news a moment after the nodes above it. */
  private static final int POLLS_TO_LEAVE = 2;

  // A node that has left is soon at ease just because it has left, so each relapse rests it longer.
  private static final Duration SHORTEST_REST = Duration.ofSeconds(2);
  private static final Duration LONGEST_REST = Duration.ofSeconds(16);
  private static final Duration RELAPSE = Duration.ofSeconds(30);

  private final LocalNode self;
  private volatile @Nullable String leftBecause;

  /** A node serves from half the lag limit on, when it still has seconds of log to replay. */
  private volatile boolean catchingUp = true;

  private int pollsAgainst;
  private Duration rest = SHORTEST_REST;
  private long strainedAt;
  private long returnedAt = -RELAPSE.toNanos();

  Rotation(LocalNode self) {
    this.self = self;
  }

  /** Any thread. */
  Optional<String> leftBecause() {
    return Optional.ofNullable(leftBecause);
  }

  /** Any thread. */
  boolean isCatchingUp() {
    return catchingUp;
  }

  void tick(Strain strain, boolean isServing, boolean isLagging) {
    catchingUp = !isServing || (catchingUp && isLagging);
    if (!strain.isEasy()) {
      strainedAt = self.now();
    } else if (self.passed(rest, strainedAt)) {
      comeBack("it has recovered");
    }
    if (!strain.isTooMuch()) {
      pollsAgainst = 0;
    }
  }

  /** A node that {@code isStarved} would serve shoppers worse than any that is ready. */
  void compare(Strain strain, boolean isStarved, List<NodeReport> others) {
    long fit = others.stream().filter(other -> isStarved ? isReady(other) : isFit(other)).count();
    if (2 * fit < others.size()) {
      catchingUp = false;
      comeBack("most other nodes are no better off");
    }
    pollsAgainst = strain.isTooMuch() && 3 * fit >= 2L * others.size() ? pollsAgainst + 1 : 0;
    if (pollsAgainst >= POLLS_TO_LEAVE && leftBecause == null && !catchingUp) {
      rest =
          self.passed(RELAPSE, returnedAt)
              ? SHORTEST_REST
              : Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST));
      leftBecause = strain.words();
      LOG.warn(
          "Leaving the rotation: this node {}, and {} of {} others are fit",
          strain.words(),
          fit,
          others.size());
    }
  }

  private static boolean isFit(NodeReport other) {
    return other.health().condition() == Condition.FIT;
  }

  private static boolean isReady(NodeReport other) {
    return other.serving()
        && other.health().unready() == null
        && other.health().condition() != Condition.WITHDRAWN;
  }

  private void comeBack(String why) {
    if (leftBecause != null) {
      leftBecause = null;
      returnedAt = self.now();
      LOG.info("Back in the rotation: {}", why);
    }
  }
}
