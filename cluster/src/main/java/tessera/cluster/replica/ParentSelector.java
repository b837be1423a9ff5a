package tessera.cluster.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.HeartbeatMessage.Condition;
import tessera.cluster.env.HeartbeatMessage.ParentStatus;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.cluster.replication.RelayTree;

/**
 * Decides whom to follow. It probes nodes that would be better parents, and moves only to one that
 * has just answered in good health, so looking around never interrupts the log.
 */
final class ParentSelector {
  /** A parent is unwell once its word on freshness, or its own snapshot, is this old. */
  private static final Duration STALE = Timeouts.DEFAULT.tree().staleVouch();

  /** What a level below the second may add to that age: a heartbeat, and as much to spare. */
  private static final Duration PER_LEVEL = Timeouts.DEFAULT.tree().perLevel();

  private static final Duration INVITATION = Duration.ofSeconds(1);
  private static final Duration SHUNNED = Duration.ofSeconds(3);

  /**
   * How long to look for a parent that has the next record, before taking one that must be copied.
   */
  private static final Duration BEFORE_COPYING = Duration.ofMillis(300);

  /** When a thousand nodes start at once, reading the registry takes seconds. */
  private static final Duration REGISTRY_PATIENCE = Duration.ofSeconds(10);

  /** How long an orphan looks for a fit parent, before taking any that is well. */
  private static final Duration BEFORE_SETTLING = Duration.ofMillis(300);

  /** How long a parent's surplus children look for one as fit, before taking a strained one. */
  private static final Duration CROWDED = Duration.ofSeconds(3);

  /** What is assumed of a parent before its first probe reply. */
  private static final ParentStatus UNSTATED =
      new ParentStatus(Condition.FIT, RelayTree.DEGREE, List.of(), false, null);

  private final LocalNode self;
  private final ReparentBackoff backoff;
  private final SlowLinks slowLinks;
  private RelayTree tree;
  private ParentStatus ofParent = UNSTATED;
  private long heardFromParentAt;
  private long uncrowdedAt;
  private final IntervalTimer idleLook;
  private final IntervalTimer blindLook;
  private final Map<Member, Long> shunnedAt = new HashMap<>();
  private @Nullable Member rightful;
  private @Nullable Member inviter;
  private long invitedAt;
  private long settledAt;
  private OptionalLong othersWellSince = OptionalLong.empty();

  ParentSelector(LocalNode self, SlowLinks slowLinks) {
    this.self = self;
    this.slowLinks = slowLinks;
    this.backoff = new ReparentBackoff(self);
    this.tree = new RelayTree(self);
    this.settledAt = self.now();
    this.idleLook = new IntervalTimer(self, Duration.ofSeconds(1));
    this.blindLook = new IntervalTimer(self, Duration.ofSeconds(1));
    blindLook.postpone(REGISTRY_PATIENCE);
  }

  /** Whether word that has come down this path from the primary is too old. */
  static boolean isStale(long nanos, List<String> path) {
    return nanos >= STALE.plus(travelTime(path)).toNanos();
  }

  private static Duration travelTime(List<String> path) {
    return PER_LEVEL.multipliedBy(Math.max(0, path.size() - 2));
  }

  /** Takes in the probe reply of the node that is, or is about to be, the parent. */
  void heardFromParent(ProbeReply probeReply) {

    if (ofParent.children() <= RelayTree.DEGREE) {
      uncrowdedAt = self.now();
    }
    Long refusals = probeReply.parentStatus().refusals();
    if (refusals != null && !refusals.equals(ofParent.refusals())) {
      self.store().disk().noteRefusalAbove();
    }
    ofParent = probeReply.parentStatus();
    heardFromParentAt = self.now();
    backoff.heardFromParent(
        !isStale(probeReply.lagNanos(), probeReply.path())
            && ofParent.condition() != Condition.WITHDRAWN);
    self.setFarZones(ofParent.farZones());
  }

  /**
   * A relay passes a record on only when it is whole, and is behind until then. Any other way into
   * its zone is over the same link, and a second copy there would only slow the first.
   */
  boolean relayAwaitsLargeRecord() {
    return Boolean.TRUE.equals(ofParent.awaitsLargeRecord())
        && self.isFar(self.member())
        && !self.passed(STALE, heardFromParentAt);
  }

  /** Whether the node may leave this parent now. If so, it is taken to do so. */
  boolean letsGo(Member parent, boolean seemsWell) {
    if (backoff.mustStayWith(parent)) {
      return false;
    }
    if (!seemsWell || slowLinks.holdsBack(parent)) {
      backoff.flees(parent);
    }
    return true;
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
   * under which it belongs, or all again if it is a burden where it is.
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
    tree = new RelayTree(self);
    List<Member> parents =
        tree.parents(
            wellParent.isPresent() ? Duration.ZERO : Duration.ofNanos(self.now() - settledAt));
    rightful = parents.isEmpty() ? null : parents.getFirst();
    return parents.stream()
        .filter(node -> mayBeBetter(node, wellParent))
        .map(self::locate)
        .distinct()
        .toList();
  }

  /**
   * Whether to move to the node that sent this probe reply, whose freshness proof is as old as
   * given.
   */
  boolean shouldMove(
      Member to, ProbeReply probeReply, long vouchAgeNanos, Optional<Member> wellParent) {
    boolean well =
        !isStale(vouchAgeNanos, probeReply.path())
            && !isStale(probeReply.lagNanos(), probeReply.path())
            && !probeReply.path().contains(self.name());
    boolean continues =
        !probeReply.retainedAfter().isAfter(self.store().log().committed().position());
    return well
        && !relayAwaitsLargeRecord()
        && probeReply.room()
        && !isShunned(to)
        && mayBeBetter(to, wellParent)
        && isBetter(to, probeReply, wellParent)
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

  private boolean mayBeBetter(Member node, Optional<Member> wellParent) {
    if (inviter != null && !self.passed(INVITATION, invitedAt)) {
      return false;
    }
    return wellParent.isEmpty()
        || (!slowLinks.avoids(node)
            && (shouldLeave(wellParent.get())
                || (isRightful(node) && !isRightful(wellParent.get()))));
  }

  private boolean shouldLeave(Member parent) {
    return ofParent.condition() == Condition.WITHDRAWN
        || slowLinks.holdsBack(parent)
        || (!isRightful(parent)
            && (ofParent.children() > RelayTree.DEGREE || tree.isDetour(parent)));
  }

  /** Conditions are compared, so that nodes which are all cold or all busy still form the tree. */
  private boolean isBetter(Member node, ProbeReply probeReply, Optional<Member> wellParent) {
    ParentStatus offered = probeReply.parentStatus();
    if (wellParent.isEmpty()) {
      return offered.condition() == Condition.FIT || self.passed(BEFORE_SETTLING, settledAt);
    }
    boolean worse = offered.condition().compareTo(ofParent.condition()) < 0;
    boolean takesWorse =
        self.passed(CROWDED, uncrowdedAt)
            || tree.isDetour(wellParent.get())
            || slowLinks.holdsBack(wellParent.get());
    if (offered.condition() == Condition.WITHDRAWN || (worse && !takesWorse)) {
      return false;
    }
    boolean stillBelow =
        ofParent.condition() == Condition.WITHDRAWN
            && probeReply.path().contains(wellParent.get().name());
    return isRightful(node)
        || (offered.children() < RelayTree.DEGREE && !stillBelow && !tree.isDetour(node));
  }

  private boolean isRightful(Member node) {
    return rightful != null && rightful.name().equals(node.name());
  }
}
