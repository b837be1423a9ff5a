package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.cluster.env.LocalNode;
import tessera.cluster.replication.Child;

/**
 * Finds the children that the cluster needs in order to fail over, that are far behind, and that
 * would gain if writes were slowed. It compares the records that each has taken with those that
 * were committed, over a time that holds several large merges.
 */
final class ReturningChildren {
  private static final Duration SPELL = Duration.ofSeconds(10);
  private static final Duration FAR_BEHIND = Duration.ofSeconds(3);

  /** One that takes nothing for so long is stuck, or at a file that no shedding would hasten. */
  private static final Duration STALLED = Duration.ofSeconds(3);

  /** Shedding takes about three tenths off the feed, which would not be enough for a slower one. */
  private static final double LEAST_PACE = 0.75;

  /** A faster one is soon back by itself. */
  private static final double GAINING_PACE = 1.1;

  /** Where things stood when the present spell began, and the verdict of the last. */
  private record Spell(long since, long matched, long committed, boolean isAwaited) {}

  private final LocalNode self;
  private final Map<Child, Spell> spells = new HashMap<>();

  ReturningChildren(LocalNode self) {
    this.self = self;
  }

  /** Takes those that could make the group whole. One stays awaited for as long as it gains. */
  boolean awaitsAny(List<Child> needed) {
    List<Child> behind =
        needed.stream()
            .filter(child -> !child.keepsUpWithin(StandbyBackpressure.MOST_BEHIND))
            .filter(child -> child.hasTakenLogWithin(STALLED))
            .toList();
    spells.keySet().retainAll(behind);
    behind.forEach(child -> spells.put(child, spellOf(child)));
    return spells.values().stream().anyMatch(Spell::isAwaited);
  }

  private Spell spellOf(Child child) {
    Spell last = spells.get(child);
    if (last != null && !self.passed(SPELL, last.since)) {
      return last;
    }
    long matched = child.matched().value();
    long committed = self.store().log().committed().position().value();
    boolean isAwaited = false;
    if (last != null) {
      double pace = (double) (matched - last.matched) / Math.max(1, committed - last.committed);
      isAwaited =
          last.isAwaited
              ? pace > 1
              : pace >= LEAST_PACE && pace < GAINING_PACE && !child.keepsUpWithin(FAR_BEHIND);
    }
    return new Spell(self.now(), matched, committed, isAwaited);
  }
}
