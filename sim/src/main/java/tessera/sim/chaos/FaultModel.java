package tessera.sim.chaos;

import java.util.List;
import java.util.function.BiPredicate;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.Machine.Loss;

/** What the protocol claims to survive, and when it claims to go on without an operator. */
record FaultModel(Cluster cluster) {
  /**
   * Any disk may be emptied, and any outside the group may be anything. But in each pair of primary
   * and standby, one may be old only if the other has lost nothing since it was listed.
   */
  boolean allows(Machine victim, Loss loss) {
    BiPredicate<Member, Member> breaks =
        (hit, partner) -> {
          Loss partners = cluster.machine(partner).lossSince(partner);
          return cluster.machine(hit).equals(victim)
              && (partners == Loss.OLD || (partners == Loss.EMPTY && loss == Loss.OLD));
        };
    return cluster.coordinator().possibleRosters().stream()
        .noneMatch(roster -> anyPair(roster, breaks.or((one, other) -> breaks.test(other, one))));
  }

  /** Whether the machines that are up can show that one of them has every committed record. */
  boolean canHaveEvidence() {
    return !anyPair(cluster.coordinator().roster(), (one, other) -> !isEvidence(one, other));
  }

  boolean runsWithItsDisk(Member listed) {
    Machine machine = cluster.machine(listed);
    return machine.isRunning() && machine.store().diskId() == listed.diskId();
  }

  /** Whether one of these machines can show that every primary needs a lease. */
  boolean hasLeases(List<Machine> machines) {
    return machines.stream()
        .flatMap(machine -> machine.store().config().stream())
        .anyMatch(config -> !config.formats().mayHavePreviousRelease());
  }

  private boolean isEvidence(Member primary, Member standby) {
    List<Member> pair = List.of(primary, standby);
    List<Member> present =
        pair.stream().filter(member -> cluster.machine(member).takesPart()).toList();
    return present.stream().anyMatch(member -> cluster.machine(member).is(member))
        || (present.equals(pair)
            && pair.stream()
                .anyMatch(member -> cluster.machine(member).store().diskId() == member.diskId()));
  }

  private static boolean anyPair(Roster roster, BiPredicate<Member, Member> test) {
    Group group = roster.group();
    return group != null
        && group.standbys().stream().anyMatch(standby -> test.test(group.primary(), standby));
  }
}
