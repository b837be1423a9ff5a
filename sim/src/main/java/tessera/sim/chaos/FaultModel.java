package tessera.sim.chaos;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.Machine.Loss;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.Dice;
import tessera.store.id.LogId;

/** What the protocol claims to survive, and when it claims to go on without an operator. */
record FaultModel(Cluster cluster) {
  /**
   * Any disk may be emptied, and any outside the group may be anything. A commit set with an old
   * disk needs one that has lost nothing since it was listed.
   */
  boolean allows(Machine victim, Loss loss) {
    return cluster.coordinator().possibleRosters(cluster.groupOf(victim).id()).stream()
        .flatMap(FaultModel::commitSets)
        .filter(set -> set.stream().map(cluster::machine).anyMatch(victim::equals))
        .map(
            set ->
                set.stream()
                    .map(
                        listed ->
                            cluster.machine(listed).equals(victim)
                                ? loss
                                : cluster.machine(listed).lossSince(listed))
                    .toList())
        .allMatch(losses -> !losses.contains(Loss.OLD) || losses.contains(Loss.NONE));
  }

  /** Whether the machines that are up can show that one of them has every committed record. */
  boolean canHaveEvidence() {
    return cluster.groups().stream().allMatch(this::canHaveEvidence);
  }

  private boolean canHaveEvidence(SimulatedGroup group) {
    Roster roster = group.roster();
    return roster
        .seal()
        .map(
            seal ->
                isReached(group, seal.last())
                    && roster.witnesses().stream()
                        .anyMatch(
                            listed ->
                                cluster.machine(listed).takesPart() && runsWithItsDisk(listed)))
        .orElseGet(() -> commitSets(roster).allMatch(this::isEvidence));
  }

  /** The primary, and just enough of its standbys for it to commit. */
  List<Machine> drawCommitSet(Dice dice) {
    return dice.pick(commitSets(cluster.coordinator().roster()).toList()).stream()
        .map(cluster::machine)
        .toList();
  }

  /** Whether two machines run beside any commit set. */
  boolean canSpareACommitSet() {
    return commitSets(cluster.coordinator().roster())
        .anyMatch(set -> cluster.running().size() >= set.size() + 2);
  }

  boolean runsWithItsDisk(Member listed) {
    Machine machine = cluster.machine(listed);
    return machine.isRunning() && machine.store().identity().diskId() == listed.diskId();
  }

  private boolean isReached(SimulatedGroup group, LogId seal) {
    return group.machines().stream()
        .anyMatch(each -> each.takesPart() && each.store().log().last().compareTo(seal) >= 0);
  }

  private boolean isEvidence(List<Member> commitSet) {
    List<Member> present =
        commitSet.stream().filter(member -> cluster.machine(member).takesPart()).toList();
    List<Member> withDisks =
        present.stream()
            .filter(
                member -> cluster.machine(member).store().identity().diskId() == member.diskId())
            .toList();
    return present.stream().anyMatch(member -> cluster.machine(member).is(member))
        || (present.equals(commitSet) && !withDisks.isEmpty());
  }

  private static Stream<List<Member>> commitSets(Roster roster) {
    return Optional.ofNullable(roster.group()).stream()
        .flatMap(group -> group.commitSets().stream());
  }
}
