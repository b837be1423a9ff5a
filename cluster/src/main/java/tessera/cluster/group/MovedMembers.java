package tessera.cluster.group;

import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Runs with a member's disk and address but none of its locks. A container after a reboot is one,
 * and so is a copy whose original works on behind a cut. Only an operator knows which.
 *
 * @param originals the runs that an operator has said are no copies
 */
public record MovedMembers(List<Member> originals) {
  public static final MovedMembers NONE = new MovedMembers(List.of());

  /** Those of the runs whose old machines are given up. */
  public static MovedMembers of(Collection<Member> runs, Set<String> givenUp) {
    return new MovedMembers(
        runs.stream().filter(run -> givenUp.contains(oldMachineOf(run))).toList());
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

  private static String oldMachineOf(Member node) {
    return "old-machine-of-" + node.name();
  }
}
