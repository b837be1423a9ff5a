package tessera.cluster.group;

import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Runs with a member's disk and address but none of its locks. A container after a reboot is one,
 * and so is a copy whose original works on behind a cut. Only an operator knows which.
 *
 * @param originals the runs that an operator has said are no copies
 * @param givenUp all that the operator has named
 */
public record MovedMembers(List<Member> originals, Set<String> givenUp) {
  public static final MovedMembers NONE = new MovedMembers(List.of(), Set.of());

  /** Those of the runs whose old machines are given up. */
  public static MovedMembers of(Collection<Member> runs, Set<String> givenUp) {
    return new MovedMembers(
        runs.stream().filter(run -> givenUp.contains(oldMachineOf(run))).toList(), givenUp);
  }

  /** What an operator must give up for each run to speak for the member that it continues. */
  public static List<String> oldMachines(Roster roster, Collection<Member> runs) {
    return roster.witnesses().stream()
        .filter(listed -> runs.stream().anyMatch(run -> run.continues(listed)))
        .filter(listed -> runs.stream().noneMatch(run -> run.speaksFor(listed)))
        .map(MovedMembers::oldMachineOf)
        .distinct()
        .toList();
  }

  /** The same runs, of which the originals are trusted by their addresses. */
  public List<Member> credit(Collection<Member> runs) {
    return runs.stream().map(run -> originals.contains(run) ? run.withoutLocks() : run).toList();
  }

  /**
   * Whether the primary must stop, once these runs have been fenced for a whole term of its lease.
   *
   * <p>A moved standby holds nothing on its old machine, where another run may renew the lease in
   * its place. So moved standbys alone suffice only if they leave the primary no commit set, or if
   * the operator knows that the primary's machine is off.
   */
  public boolean stopsPrimary(Roster roster, Collection<Member> runs) {
    var fenced = new FencedNodes(roster, credit(runs));
    return fenced.stopsPrimary()
        && (originals.isEmpty()
            || new FencedNodes(roster, runs).hasAnyMember()
            || fenced.meetsEveryCommitSet()
            || givenUp.contains(oldMachineOf(roster.members().getFirst())));
  }

  public static String oldMachineOf(Member node) {
    return "old-machine-of-" + node.name();
  }
}
