package tessera.cluster.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private static final Duration INVITATION = Duration.ofSeconds(1);
  private static final Duration SHUNNED = Duration.ofSeconds(3);

  /**
   * How long to look for a parent that has the next record, before taking one that must be copied.
   */
  private static final Duration BEFORE_COPYING = Duration.ofMillis(300);

  private final Self self;
  private final Pace idleLook;
  private final Map<Member, Long> shunnedAt = new HashMap<>();
  private List<Member> ranked = List.of();
  private @Nullable Member inviter;
  private long invitedAt;
  private long settledAt;

  ParentSearch(Self self) {
    this.self = self;
    this.settledAt = self.now();
    this.idleLook = new Pace(self, Duration.ofSeconds(1));
  }

  static boolean isStale(long nanos) {
    return nanos >= STALE.toNanos();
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
   * Whom to probe now: every candidate if the node has no {@code wellParent}, else at times the
   * better ones.
   */
  List<Member> worthProbing(Optional<Member> wellParent) {
    if (wellParent.isPresent()) {
      settledAt = self.now();
      if (!idleLook.isDue()) {
        return List.of();
      }
    }
    ranked = RelayTree.parentsFor(self.name(), self.roster(), self.registry());
    return ranked.stream()
        .filter(node -> isBetter(node, wellParent))
        .map(self::locate)
        .distinct()
        .toList();
  }

  /** Whether to move to the node that sent this pulse, whose vouch is as old as given. */
  boolean shouldMove(Member to, Pulse pulse, long vouchAgeNanos, Optional<Member> wellParent) {
    boolean well =
        !isStale(vouchAgeNanos)
            && !isStale(pulse.lagNanos())
            && !pulse.path().contains(self.name());
    boolean continues = !pulse.retainedAfter().isAfter(self.store().committed().position());
    return well
        && pulse.room()
        && !isShunned(to)
        && isBetter(to, wellParent)
        && (continues || self.passed(BEFORE_COPYING, settledAt));
  }

  private boolean isBetter(Member node, Optional<Member> wellParent) {
    if (inviter != null && !self.passed(INVITATION, invitedAt)) {
      return false;
    }
    return wellParent.isEmpty() || rank(node) < rank(wellParent.get());
  }

  private int rank(Member node) {
    int index = ranked.stream().map(Member::name).toList().indexOf(node.name());
    return index < 0 ? Integer.MAX_VALUE : index;
  }
}
