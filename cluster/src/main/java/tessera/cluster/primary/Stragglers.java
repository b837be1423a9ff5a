package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.cluster.env.Self;
import tessera.cluster.ship.Child;
import tessera.store.env.FadingSum;

/**
 * Decides when writes are shed for a standby. A commit needs only the faster one, so at overload
 * the other would fall ever further behind, with nothing to spare for catching up.
 *
 * <p>One that works steadily, at half the other's pace or more, is waited for, but for no more than
 * half of the time. One that is paused, stuck or crippled is not, and soon leaves the group.
 */
final class Stragglers {
  static final Duration MOST_BEHIND = Duration.ofMillis(500);

  /** Long enough for one that has come back from a pause to show that it is gaining. */
  private static final Duration STEADY = Duration.ofSeconds(1);

  private static final Duration MEMORY = Duration.ofSeconds(4);
  private static final double LEAST_PACE = 0.5;

  private final Self self;
  private final Set<Child> awaited = new HashSet<>();
  private final FadingSum shedNanos = new FadingSum(MEMORY);
  private long judgedAt;
  private boolean shedding;

  Stragglers(Self self) {
    this.self = self;
  }

  boolean holdUpWrites() {
    return shedding;
  }

  /** While writes are shed the other standby slows too, so pace alone would set no bound. */
  boolean hasPatience() {
    return shedNanos.at(judgedAt) < (1 - LEAST_PACE) * (double) MEMORY.toNanos();
  }

  /**
   * A standby is awaited from when it loses ground until it has caught up or stalled.
   *
   * @param shedForCopies whether writes are being shed already, because merges wait for a standby
   */
  void judge(List<Child> standbys, boolean shedForCopies) {
    shedNanos.add(shedding || shedForCopies ? self.now() - judgedAt : 0, self.now());
    judgedAt = self.now();

    List<Child> behind =
        standbys.stream()
            .filter(
                child -> !child.keepsUpWithin(MOST_BEHIND) && child.uptake().isSteadyFor(STEADY))
            .toList();
    awaited.retainAll(behind);
    for (Child child : behind) {
      if (standbys.stream().anyMatch(other -> isLosingNarrowly(child, other))) {
        awaited.add(child);
      }
    }
    shedding = !awaited.isEmpty() && hasPatience();
  }

  private static boolean isLosingNarrowly(Child child, Child other) {
    double pace = child.uptake().recentBytes() / other.uptake().recentBytes();
    return !child.equals(other) && pace >= LEAST_PACE && pace < 1;
  }
}
