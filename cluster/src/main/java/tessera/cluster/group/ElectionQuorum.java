package tessera.cluster.group;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tessera.store.id.LogId;

/**
 * Whether the nodes that answered must, between them, hold every committed record.
 *
 * <p>Each such record is on a whole commit set, so every commit set needs a witness. A member that
 * has run since it was listed is one. A restarted member cannot know that its disk is not an older
 * copy. So one with its listed disk counts only if the whole set answers. A write can then be lost
 * only with every copy that its commit needed.
 *
 * <p>A sealed group has committed nothing past its seal, so any log that reaches that will do, once
 * one of the {@linkplain Roster#witnesses witnesses} answers with its disk.
 */
public final class ElectionQuorum {
  private enum Witness {
    ABSENT,
    OTHER_DISK,
    RESTARTED,
    UNBROKEN
  }

  private final Set<String> waitingFor = new TreeSet<>();

  /** The record that some log must reach, if that alone is wanting. */
  private final Optional<LogId> seal;

  private boolean restsOnRestarted;
  private boolean lacksADisk;

  public ElectionQuorum(Roster roster, Collection<Member> answered) {
    boolean hasWitness =
        roster.witnesses().stream()
            .anyMatch(listed -> witness(listed, answered).compareTo(Witness.RESTARTED) >= 0);
    seal = roster.seal().filter(_ -> hasWitness).map(Group.Seal::last);
    Group group = roster.group();
    if (group != null) {
      group.commitSets().forEach(set -> weigh(set, answered));
      roster.seal().ifPresent(_ -> waitingFor.add(group.primary().name()));
    }
  }

  /** Adds where the logs of the nodes that answered end, and gives this. */
  public ElectionQuorum withLogs(Stream<LogId> ends) {
    if (seal.isPresent() && ends.anyMatch(end -> end.compareTo(seal.get()) >= 0)) {
      waitingFor.clear();
    }
    return this;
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
        roster.witnesses().stream()
            .filter(listed -> answered.stream().noneMatch(run -> run.speaksFor(listed)))
            .map(Member::name)
            .toList();
    ElectionQuorum quorum = lacking(missing);
    if (!missing.isEmpty() && !MovedMembers.oldMachines(roster, answered).isEmpty()) {
      quorum.waitingFor.add("tessera recover");
    }
    return roster.primary().filter(Member::hasAddress).map(_ -> quorum);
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

  /** If so, old disks could have fooled it, and it is worth asking every other node too. */
  public boolean restsOnRestarted() {
    return restsOnRestarted;
  }

  /**
   * Whether a commit set of restarted members has lost a disk, so that old ones may be all it has.
   */
  public boolean lacksADisk() {
    return lacksADisk;
  }

  /** The nodes that would have to answer, or come back with their listed disk. */
  public List<String> waitingFor() {
    return List.copyOf(waitingFor);
  }

  private void weigh(List<Member> commitSet, Collection<Member> answered) {
    List<Witness> witnesses = commitSet.stream().map(listed -> witness(listed, answered)).toList();
    if (witnesses.contains(Witness.UNBROKEN)) {
      return;
    }
    restsOnRestarted = true;
    lacksADisk |= witnesses.contains(Witness.OTHER_DISK);
    int disks = Collections.frequency(witnesses, Witness.RESTARTED);
    List<Member> absent =
        commitSet.stream().filter(listed -> witness(listed, answered) == Witness.ABSENT).toList();
    boolean allDisksGone = absent.isEmpty() && disks == 0;
    (allDisksGone ? commitSet : absent).forEach(listed -> waitingFor.add(listed.name()));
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
