package tessera.cluster.primary;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.cluster.env.HeartbeatMessage.SubtreeReport;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.replication.Child;
import tessera.cluster.replication.Children;
import tessera.store.id.LogPosition;

/**
 * Which of the primary's children should be its standbys, and which other node is worth inviting.
 */
final class StandbySelector {

  /** A standby is kept until it has been silent or behind for this long. */
  private static final Duration LAPSED = Duration.ofMillis(1500);

  /** A new one must have been level with the primary this recently. */
  private static final Duration LEVEL = Duration.ofSeconds(1);

  private static final Duration RECRUITMENT = Duration.ofSeconds(2);

  /** A slow node that has gone back down the tree is not called in again for this long. */
  private static final Duration PASSED_OVER = Duration.ofSeconds(30);

  private final LocalNode self;
  private final Children children;
  private final ChildDiskSpace rooms;
  private final Map<Member, Long> keptUpAt = new HashMap<>();
  private final Map<Member, Long> slowAt = new HashMap<>();
  private List<Member> recruits;
  private long recruitedAt;
  private int turn;

  StandbySelector(LocalNode self, Children children, ChildDiskSpace rooms, List<Member> recruits) {
    this.self = self;
    this.children = children;
    this.rooms = rooms;
    this.recruits = recruits;
    this.recruitedAt = self.now();
  }

  /**
   * The best of the healthy children, changing as few as possible. One that is leaving is chosen
   * only for want of any other.
   */
  List<Member> choose(List<Member> listed, List<Member> proposed) {
    rooms.review();
    noteSlowChildren();
    List<Member> present = union(listed, proposed);
    LogPosition furthest = LogPosition.START;
    for (Child child : children.all()) {
      furthest = furthest.max(child.durable());
    }
    List<Member> level = new ArrayList<>();
    for (Child child : children.all()) {
      if (child.keepsUpWithin(LEVEL)
          && !(present.contains(child.member()) && holdsUpCommits(child, furthest))) {
        level.add(child.member());
      }
    }
    keptUpAt.keySet().retainAll(present);
    for (Member standby : present) {
      if (level.contains(standby) || !keptUpAt.containsKey(standby)) {
        keptUpAt.put(standby, self.now());
      }
    }
    List<Member> kept = new ArrayList<>(present);
    kept.removeIf(standby -> !isWorthKeeping(standby));
    List<Member> pool = union(kept, level);
    if (!level.stream().allMatch(self::isLeaving)) {
      pool.removeIf(self::isLeaving);
    }
    return bestOf(pool, present);
  }

  /**
   * Those with room come first, then quick ones, and then near ones. Every commit set holds the
   * primary, so its zone can be lost as long as that has too few standbys to commit. Beyond that
   * they are spread evenly, so that losing another zone holds up as few commits as can be. Of
   * equals, the earlier wins.
   */
  private List<Member> bestOf(List<Member> nodes, List<Member> present) {
    Predicate<Member> lacksRoom =
        node -> present.contains(node) ? rooms.staysShort(node) : rooms.isShort(node);
    long sound =
        nodes.stream()
            .filter(lacksRoom.or(node -> self.isFar(node) && !self.isFar(self.member())).negate())
            .map(Member::name)
            .distinct()
            .count();
    int most = self.tuning().standbys();
    // A larger group is not worth making every commit wait for a far or a full node.
    int wanted = sound < Group.standbysNeededOf(most) ? Math.min(most, 2) : most;
    List<Member> pool = new ArrayList<>(nodes);
    List<Member> chosen = new ArrayList<>();
    while (chosen.size() < wanted && !pool.isEmpty()) {
      Member next =
          Collections.min(
              pool,
              Comparator.comparing(lacksRoom::test)
                  .thenComparing(slowAt::containsKey)
                  .thenComparing(self::isFar)
                  .thenComparing(
                      node ->
                          isInPrimarysZone(node)
                              && inZoneOf(node, chosen) + 1 >= Group.standbysNeededOf(wanted))
                  .thenComparingLong(node -> inZoneOf(node, chosen)));
      chosen.add(next);
      pool.removeIf(node -> node.name().equals(next.name()));
    }
    return chosen;
  }

  private static List<Member> union(List<Member> first, List<Member> second) {
    List<Member> both = new ArrayList<>(first);
    for (Member member : second) {
      if (!both.contains(member)) {
        both.add(member);
      }
    }
    return both;
  }

  /** Nodes to call in from the tree while the chosen ones fall short. Each gets a turn. */
  List<Member> recruits(List<Member> chosen) {
    if (self.passed(RECRUITMENT, recruitedAt)) {
      recruitedAt = self.now();
      List<Member> useful =
          self.registry().stream().filter(node -> wouldHelp(node, chosen)).toList();
      recruits =
          useful.isEmpty() ? List.of() : List.of(useful.get(Math.floorMod(turn++, useful.size())));
    }
    return recruits;
  }

  private void noteSlowChildren() {
    slowAt.values().removeIf(since -> self.passed(PASSED_OVER, since));
    for (Child child : children.all()) {
      if (child.isSlow()) {
        slowAt.put(child.member(), self.now());
      } else if (!child.report().equals(SubtreeReport.EMPTY)) {
        slowAt.remove(child.member());
      }
    }
  }

  /** Two standbys that are stuck stop the commit point, and so would seem level for ever. */
  private boolean holdsUpCommits(Child standby, LogPosition furthest) {
    return furthest.isAfter(self.store().log().committed().position().max(standby.durable()))
        && !standby.hasTakenLogWithin(LEVEL);
  }

  private boolean isWorthKeeping(Member standby) {
    return !self.isUnreachable(standby) && !self.passed(LAPSED, keptUpAt.getOrDefault(standby, 0L));
  }

  private boolean wouldHelp(Member node, List<Member> chosen) {
    return !node.name().equals(self.name())
        && !chosen.contains(node)
        && !self.isLeaving(node)
        && bestOf(Stream.concat(chosen.stream(), Stream.of(node)).toList(), chosen).contains(node);
  }

  private boolean isInPrimarysZone(Member node) {
    return node.zone().equals(self.member().zone());
  }

  private static long inZoneOf(Member node, List<Member> chosen) {
    return chosen.stream().filter(member -> member.zone().equals(node.zone())).count();
  }
}
