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
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.cluster.replication.Child;
import tessera.cluster.replication.Children;

/**
 * Which of the primary's children should be its standbys, and which other node is worth inviting.
 */
final class StandbySelector {
  private static final int WANTED = 2;

  /** A standby is kept until it has been silent or behind for this long. */
  private static final Duration LAPSED = Duration.ofMillis(1500);

  /** A new one must have been level with the primary this recently. */
  private static final Duration LEVEL = Duration.ofSeconds(1);

  private static final Duration RECRUITMENT = Duration.ofSeconds(2);

  private final LocalNode self;
  private final Children children;
  private final ChildDiskSpace rooms;
  private final Map<Member, Long> keptUpAt = new HashMap<>();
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
   * Up to two healthy children, those with room and then near ones first, outside the primary's
   * zone and in as many zones as can be had, changing as few as possible. One healthy listed
   * standby always stays, or nothing could commit until the coordinator had answered. One that is
   * leaving is chosen only for want of any other.
   */
  List<Member> choose(List<Member> listed, List<Member> proposed) {
    rooms.review();
    List<Member> present = Stream.concat(listed.stream(), proposed.stream()).distinct().toList();
    List<Member> level =
        children.all().stream()
            .filter(child -> child.keepsUpWithin(LEVEL))
            .map(Child::member)
            .toList();
    keptUpAt.keySet().retainAll(present);
    for (Member standby : present) {
      if (level.contains(standby) || !keptUpAt.containsKey(standby)) {
        keptUpAt.put(standby, self.now());
      }
    }
    List<Member> pool =
        new ArrayList<>(
            Stream.concat(present.stream().filter(this::isWorthKeeping), level.stream())
                .distinct()
                .toList());
    if (!pool.stream().filter(level::contains).allMatch(self::isLeaving)) {
      pool.removeIf(self::isLeaving);
    }
    List<Member> staying = listed.stream().filter(level::contains).filter(pool::contains).toList();
    Predicate<Member> lacksRoom =
        node -> present.contains(node) ? rooms.staysShort(node) : rooms.isShort(node);
    List<Member> chosen = new ArrayList<>();
    while (chosen.size() < WANTED && !pool.isEmpty()) {
      List<Member> from = chosen.isEmpty() && !staying.isEmpty() ? staying : pool;
      Member next =
          Collections.min(
              from,
              Comparator.comparing(lacksRoom::test)
                  .thenComparing(self::isFar)
                  .thenComparing(this::isInPrimarysZone)
                  .thenComparing(node -> !addsZone(node, chosen)));
      chosen.add(next);
      pool.removeIf(node -> node.name().equals(next.name()));
    }
    return chosen;
  }

  /** Nodes to call in from the tree while the chosen ones fall short. Each gets a turn. */
  List<Member> recruits(List<Member> chosen) {
    if (self.passed(RECRUITMENT, recruitedAt)) {
      recruitedAt = self.now();
      boolean spread =
          chosen.size() == WANTED
              && chosen.stream().noneMatch(self::isFar)
              && chosen.stream().noneMatch(rooms::staysShort)
              && addsZone(chosen.getFirst(), List.of())
              && addsZone(chosen.getLast(), List.of(chosen.getFirst()));
      List<Member> useful =
          spread
              ? List.of()
              : self.registry().stream().filter(node -> wouldHelp(node, chosen)).toList();
      recruits =
          useful.isEmpty() ? List.of() : List.of(useful.get(Math.floorMod(turn++, useful.size())));
    }
    return recruits;
  }

  private boolean isWorthKeeping(Member standby) {
    return !self.isUnreachable(standby) && !self.passed(LAPSED, keptUpAt.getOrDefault(standby, 0L));
  }

  private boolean wouldHelp(Member node, List<Member> chosen) {
    return !node.name().equals(self.name())
        && !chosen.contains(node)
        && !self.isLeaving(node)
        && (chosen.size() < WANTED
            || (chosen.stream().anyMatch(rooms::staysShort) && !rooms.isShort(node))
            || (!self.isFar(node)
                && (addsZone(node, chosen)
                    || chosen.stream().anyMatch(self::isFar)
                    || (!isInPrimarysZone(node)
                        && chosen.stream().anyMatch(this::isInPrimarysZone)))));
  }

  /** The cluster survives the loss of both standbys, but not that of the primary with one. */
  private boolean isInPrimarysZone(Member node) {
    return node.zone().equals(self.member().zone());
  }

  private boolean addsZone(Member node, List<Member> chosen) {
    return Stream.concat(Stream.of(self.member()), chosen.stream())
        .noneMatch(member -> member.zone().equals(node.zone()));
  }
}
