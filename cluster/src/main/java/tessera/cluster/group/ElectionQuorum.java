package tessera.cluster.group;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Whether the nodes that answered must, between them, hold every committed record.
 *
 * <p>Each such record is on the primary and on one standby, so every pair of the primary and a
 * standby needs a witness. A member that has run since it was listed is one. A restarted member
 * cannot know that its disk is not an older copy, so it counts only together with its partner, and
 * only if one of the two still has its listed disk.
 */
public final class ElectionQuorum {
  private enum Witness {
    ABSENT,
    OTHER_DISK,
    RESTARTED,
    UNBROKEN
  }

  private final Set<String> waitingFor = new TreeSet<>();
  private boolean restsOnRestarted;

  public ElectionQuorum(Roster roster, Collection<Member> answered) {
    Group group = roster.group();
    if (group != null) {
      group.standbys().forEach(standby -> weighPair(group.primary(), standby, answered));
    }
  }

  /**
   * Whether the roster is the newest that the cluster has had, when the coordinators have lost
   * their record. The primary knows of every change of standbys, and every takeover, even a forced
   * one, fences a member. So all members must answer with their listed disks, and know of no later
   * claim. An emptied disk says nothing here, since it has forgotten its promise. Empty if no
   * answers could show it.
   */
  public static Optional<ElectionQuorum> ofBeingNewest(Roster roster, Collection<Member> answered) {
    List<String> missing =
        roster.members().stream()
            .filter(listed -> answered.stream().noneMatch(run -> run.continues(listed)))
            .map(Member::name)
            .toList();
    return roster.primary().filter(Member::hasAddress).map(_ -> lacking(missing));
  }

  /** Evidence that suffices only if no node is named. */
  public static ElectionQuorum lacking(Collection<String> names) {
    ElectionQuorum quorum = new ElectionQuorum(Roster.INITIAL, List.of());
    quorum.waitingFor.addAll(names);
    return quorum;
  }

  public boolean suffices() {
    return waitingFor.isEmpty();
  }

  /** If so, two old disks could have fooled it, and it is worth asking every other node too. */
  public boolean restsOnRestarted() {
    return restsOnRestarted;
  }

  /** The nodes that would have to answer, or come back with their listed disk. */
  public List<String> waitingFor() {
    return List.copyOf(waitingFor);
  }

  private void weighPair(Member primary, Member standby, Collection<Member> answered) {
    Witness first = witness(primary, answered);
    Witness second = witness(standby, answered);
    if (first == Witness.UNBROKEN || second == Witness.UNBROKEN) {
      return;
    }
    restsOnRestarted = true;
    boolean bothDisksGone = first == Witness.OTHER_DISK && second == Witness.OTHER_DISK;
    if (first == Witness.ABSENT || bothDisksGone) {
      waitingFor.add(primary.name());
    }
    if (second == Witness.ABSENT || bothDisksGone) {
      waitingFor.add(standby.name());
    }
  }

  private static Witness witness(Member listed, Collection<Member> answered) {
    return answered.stream()
        .filter(answer -> answer.name().equals(listed.name()))
        .map(answer -> witness(listed, answer))
        .max(Comparator.naturalOrder())
        .orElse(Witness.ABSENT);
  }

  private static Witness witness(Member listed, Member answer) {
    if (answer.incarnation() == listed.incarnation()) {
      return Witness.UNBROKEN;
    }
    return answer.diskId() == listed.diskId() ? Witness.RESTARTED : Witness.OTHER_DISK;
  }
}
