package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.cluster.env.LocalNode;
import tessera.cluster.replication.Child;
import tessera.store.env.DecayingSum;

/**
 * Decides when writes are shed for a standby. A commit needs only the faster one, so at overload
 * the other would fall ever further behind, with nothing to spare for catching up.
 *
 * <p>One that works steadily, at 60% of the other's pace or more, is waited for, but for no more
 * than 40% of the time. One that is paused, stuck or crippled is not, and soon leaves the group.
 * Writes are shed in the same way for {@link ReturningChildren} that would otherwise never be back.
 */
final class StandbyBackpressure {
  static final Duration MOST_BEHIND = Duration.ofMillis(500);

  /** Long enough for one that has come back from a pause to show that it is gaining. */
  private static final Duration STEADY = Duration.ofSeconds(1);

  private static final Duration MEMORY = Duration.ofSeconds(4);
  private static final double LEAST_PACE = 0.6;

  /**
   * Patience returns only when the share of time shed has faded to this. If it returned at once, a
   * standby that needs a little more would be kept, and writes shed for it without end.
   */
  private static final double FORGIVEN_SHARE = 0.2;

  private final LocalNode self;
  private final Set<Child> awaited = new HashSet<>();
  private final DecayingSum shedNanos = new DecayingSum(MEMORY);
  private final ReturningChildren returning;
  private long judgedAt;
  private boolean shedding;
  private boolean patient = true;

  StandbyBackpressure(LocalNode self) {
    this.self = self;
    this.returning = new ReturningChildren(self);
  }

  boolean holdUpWrites() {
    return shedding;
  }

  /** While writes are shed the other standby slows too, so pace alone would set no bound. */
  boolean hasPatience() {
    return patient;
  }

  /**
   * A standby is awaited from when it loses ground until it has caught up or stalled.
   *
   * @param needed the other children, if the group cannot fail over without one of them
   * @param shedForCopies whether writes are being shed already, because merges wait for a standby
   */
  void judge(List<Child> standbys, List<Child> needed, boolean shedForCopies) {
    shedNanos.add(shedding || shedForCopies ? self.now() - judgedAt : 0, self.now());
    judgedAt = self.now();
    double shedShare = shedNanos.at(judgedAt) / (double) MEMORY.toNanos();
    patient = shedShare < (patient ? 1 - LEAST_PACE : FORGIVEN_SHARE);

    List<Child> behind =
        standbys.stream()
            .filter(child -> !child.keepsUpWithin(MOST_BEHIND) && child.rate().isSteadyFor(STEADY))
            .toList();
    awaited.retainAll(behind);
    for (Child child : behind) {
      if (standbys.stream().anyMatch(other -> isLosingNarrowly(child, other))) {
        awaited.add(child);
      }
    }
    shedding = (returning.awaitsAny(needed) || !awaited.isEmpty()) && hasPatience();
  }

  private static boolean isLosingNarrowly(Child child, Child other) {
    double pace = child.rate().recentBytes() / other.rate().recentBytes();
    return !child.equals(other) && pace >= LEAST_PACE && pace < 1;
  }
}
