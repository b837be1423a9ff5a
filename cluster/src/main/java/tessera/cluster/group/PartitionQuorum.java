package tessera.cluster.group;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether the nodes of a group that have answered can speak for it to another group. They need not
 * be an {@link ElectionQuorum}, since their group may itself be waiting to be recovered.
 */
public record PartitionQuorum(Roster roster, Collection<Member> answered) {
  /** Whether each committed record was on the disk of one of them. */
  public boolean meetsEveryCommitSet() {
    return holders().allMatch(set -> set.stream().anyMatch(this::hasDiskOf));
  }

  /** The silent members that may have a committed record which none of them has. */
  public List<String> mayHaveCommittedMore() {
    return silent(
        holders().filter(set -> set.stream().noneMatch(this::hasDiskOf)).flatMap(List::stream));
  }

  /**
   * The same of any record that may yet be committed. A leader that has run on has them all. With
   * the rest of a commit set, it also passes a promise to any successor.
   */
  public List<String> mayHaveLoggedMore() {
    return roster.primary().filter(answered::contains).isPresent()
            && holders().anyMatch(set -> set.stream().allMatch(this::hasDiskOf))
        ? List.of()
        : silent(roster.witnesses().stream());
  }

  /** What a sealed leader took over is on its own disk, and on that of some earlier member. */
  private Stream<List<Member>> holders() {
    Group group = roster.group();
    if (group == null) {
      return Stream.empty();
    }
    Group.Seal seal = group.seal();
    if (seal == null) {
      return group.commitSets().stream();
    }
    return seal.former().isEmpty()
        ? Stream.of(group.members())
        : seal.former().stream().map(former -> List.of(group.primary(), former));
  }

  private boolean hasDiskOf(Member listed) {
    return answered.stream()
        .anyMatch(run -> run.name().equals(listed.name()) && run.diskId() == listed.diskId());
  }

  /** One that answers at its address with another disk has nothing more to tell. */
  private List<String> silent(Stream<Member> members) {
    return members
        .filter(listed -> !hasDiskOf(listed))
        .filter(
            listed ->
                answered.stream()
                    .noneMatch(
                        run -> run.name().equals(listed.name()) && run.sharesAddressWith(listed)))
        .map(Member::name)
        .distinct()
        .sorted()
        .toList();
  }
}
