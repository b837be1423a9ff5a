package tessera.cluster.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Message.Pulse;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;

/**
 * Decides whom to follow. It probes nodes that would be better parents, and moves only to one that
 * has just answered in good health, so looking around never interrupts the log.
 */
final class ParentSearch {
  /** A parent is unwell once its word on freshness, or its own snapshot, is this old. */
  private static final Duration STALE = Duration.ofMillis(600);

  /** What a level below the second may add to that age: a heartbeat, and as much to spare. */
  private static final Duration PER_LEVEL = Duration.ofMillis(200);

  private static final Duration INVITATION = Duration.ofSeconds(1);
  private static final Duration SHUNNED = Duration.ofSeconds(3);

  /**
   * How long to look for a parent that has the next record, before taking one that must be copied.
   */
  private static final Duration BEFORE_COPYING = Duration.ofMillis(300);

  /** When a thousand nodes start at once, reading the registry takes seconds. */
  private static final Duration REGISTRY_PATIENCE = Duration.ofSeconds(10);

  private final Self self;
  private final Pace idleLook;
  private final Pace blindLook;
  private final Map<Member, Long> shunnedAt = new HashMap<>();
  private @Nullable Member rightful;
  private @Nullable Member inviter;
  private long invitedAt;
  private long settledAt;
  private OptionalLong othersWellSince = OptionalLong.empty();

  ParentSearch(Self self) {
    this.self = self;
    this.settledAt = self.now();
    this.idleLook = new Pace(self, Duration.ofSeconds(1));
    this.blindLook = new Pace(self, Duration.ofSeconds(1));
    blindLook.postpone(REGISTRY_PATIENCE);
  }

  /** Whether word that has come down this path from the primary is too old. */
  static boolean isStale(long nanos, List<String> path) {
    return nanos >= STALE.plus(travelTime(path)).toNanos();
  }

  private static Duration travelTime(List<String> path) {
    return PER_LEVEL.multipliedBy(Math.max(0, path.size() - 2));
  }

  void invited(Member primary) {
    inviter = primary;
    invitedAt = self.now();
  }

  /** Avoids for a while a parent that answers probes but does not deliver. */
  void shun(Member parent) {
    shunnedAt.values().removeIf(since -> self.passed(SHUNNED, since));
    shunnedAt.put(parent, self.now());
  }

  boolean isShunned(Member node) {
    Long since = shunnedAt.get(node);
    return since != null && !self.passed(SHUNNED, since);
  }

  /**
   * Whom to probe now: every candidate if the node has no {@code wellParent}, else at times the one
   * under which it belongs.
   */
  List<Member> worthProbing(Optional<Member> wellParent) {
    if (wellParent.isPresent()) {
      settledAt = self.now();
      othersWellSince = OptionalLong.empty();
      if (!idleLook.isDue()) {
        return List.of();
      }
    }
    // Without the registry every node takes itself for one of the top, and turns to the group.
    if (self.registry().isEmpty() && !blindLook.isDue()) {
      return List.of();
    }
    List<Member> parents = new RelayTree(self.name(), self.roster(), self.registry()).parents();
    rightful = parents.isEmpty() ? null : parents.getFirst();
    return parents.stream()
        .filter(node -> isBetter(node, wellParent))
        .map(self::locate)
        .distinct()
        .toList();
  }

  /** Whether to move to the node that sent this pulse, whose vouch is as old as given. */
  boolean shouldMove(Member to, Pulse pulse, long vouchAgeNanos, Optional<Member> wellParent) {
    boolean well =
        !isStale(vouchAgeNanos, pulse.path())
            && !isStale(pulse.lagNanos(), pulse.path())
            && !pulse.path().contains(self.name());
    boolean continues = !pulse.retainedAfter().isAfter(self.store().committed().position());
    return well
        && pulse.room()
        && !isShunned(to)
        && isBetter(to, wellParent)
        && (continues || self.passed(BEFORE_COPYING, settledAt));
  }

  /**
   * Another node is well, and the parent at the end of this path answers but is not. After a
   * failover the good news may just be on its way down, and moving would tear up a sound tree.
   */
  boolean hasWaitedFor(List<String> path) {
    if (othersWellSince.isEmpty()) {
      othersWellSince = OptionalLong.of(self.now());
    }
    return self.passed(travelTime(path), othersWellSince.getAsLong());
  }

  private boolean isBetter(Member node, Optional<Member> wellParent) {
    if (inviter != null && !self.passed(INVITATION, invitedAt)) {
      return false;
    }
    return wellParent.isEmpty() || (isRightful(node) && !isRightful(wellParent.get()));
  }

  private boolean isRightful(Member node) {
    return rightful != null && rightful.name().equals(node.name());
  }
}
