package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.cluster.replication.Child;
import tessera.cluster.replication.Children;
import tessera.store.space.DiskCapacity;

/**
 * Which of the primary's children have too little disk to be its standbys. A primary keeps to its
 * standbys' room, so full ones never fall behind, and nothing else would have them replaced.
 */
final class ChildDiskSpace {
  /** A standby that has been seen with room is given this long to get it back. */
  private static final Duration PASSING = Duration.ofSeconds(10);

  /**
   * A node that has moved on is taken to be as it was for this long. Meanwhile the group may lack a
   * zone that only that node could add.
   */
  private static final Duration REMEMBERED = Duration.ofSeconds(30);

  /**
   * Room counts once it has lasted this long. Two nodes measure at different moments, so a child
   * that is just short can seem to have enough in between.
   */
  private static final Duration STEADY = Duration.ofSeconds(1);

  private record Shortage(long since, long seenAt) {}

  private final LocalNode self;
  private final Children children;
  private final LongPredicate isEnough;
  private final Map<Member, Shortage> shortages = new HashMap<>();
  private final Set<Member> hadRoom = new HashSet<>();

  /** {@code isEnough} takes the bytes that a node's store could have in all. */
  ChildDiskSpace(LocalNode self, Children children, LongPredicate isEnough) {
    this.self = self;
    this.children = children;
    this.isEnough = isEnough;
  }

  /** Nothing is held against a child whose release does not say. */
  void review() {
    shortages.values().removeIf(shortage -> self.passed(REMEMBERED, shortage.seenAt));
    hadRoom.removeIf(node -> children.find(node).isEmpty());
    long now = self.now();
    for (Child child : children.all()) {
      OptionalLong diskBytes = roomOf(child);
      if (diskBytes.isEmpty()) {
        continue;
      }
      if (isEnough.test(diskBytes.getAsLong())) {
        Shortage last = shortages.get(child.member());
        if (last == null || self.passed(STEADY, last.seenAt)) {
          shortages.remove(child.member());
          hadRoom.add(child.member());
        }
      } else {
        shortages.merge(
            child.member(), new Shortage(now, now), (old, _) -> new Shortage(old.since, now));
      }
    }
  }

  /** What the primary's store may take in all if a child is to hold the same, if that says. */
  OptionalLong roomOf(Child child) {
    Long diskBytes = child.report().diskBytes();
    if (diskBytes == null) {
      return OptionalLong.empty();
    }
    long logBytes = Objects.requireNonNullElse(child.report().logBytes(), 0L);
    return OptionalLong.of(
        new DiskCapacity(diskBytes, logBytes, /* droppedBytes= */ 0)
            .forLikeOf(self.store().disk().capacity()));
  }

  boolean isShort(Member node) {
    return shortages.containsKey(node);
  }

  /** A new primary may have chosen it before its first report, and then owes it no patience. */
  boolean staysShort(Member node) {
    Shortage shortage = shortages.get(node);
    return shortage != null && (!hadRoom.contains(node) || self.passed(PASSING, shortage.since));
  }
}
