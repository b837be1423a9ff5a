package tessera.cluster.group;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.store.log.Epoch;

/**
 * Who leads the cluster: the part of the coordinator's record that changes.
 *
 * @param revision counts the changes
 * @param owner the node that claimed the epoch, and the group's primary once it has taken over
 * @param group null only until the first takeover
 * @param forcedIn the last epoch that an operator began without evidence
 */
public record Roster(
    Epoch epoch, long revision, @Nullable Member owner, @Nullable Group group, Epoch forcedIn) {
  /** What {@code init} writes. */
  public static final Roster INITIAL = new Roster(Epoch.NONE, 0, null, null, Epoch.NONE);

  public Roster claimedBy(Member claimant) {
    return new Roster(epoch.next(), revision + 1, claimant, group, forcedIn);
  }

  public Roster with(Group next, boolean forced) {
    return new Roster(epoch, revision + 1, owner, next, forced ? epoch : forcedIn);
  }

  public boolean isAfter(Roster other) {
    return epoch.equals(other.epoch) ? revision > other.revision : epoch.isAfter(other.epoch);
  }

  public List<Member> members() {
    return group == null ? List.of() : group.members();
  }
}
