package tessera.cluster.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/**
 * How a cluster was made from the running nodes of another, or from its backup.
 *
 * @param ancestors the ids that its log must name. The last is that other cluster.
 * @param founders the nodes that may bring their logs with them
 * @param end where the best of those logs ended
 * @param founding only of a partitioned cluster that was made from running nodes
 */
public record ClusterOrigin(
    List<Long> ancestors,
    List<Founder> founders,
    LogId end,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Founding founding) {
  public ClusterOrigin(List<Long> ancestors, List<Founder> founders, LogId end) {
    this(ancestors, founders, end, null);
  }

  /**
   * What the primary needs to align the groups.
   *
   * @param epoch every round of an earlier one is an ancestor's
   * @param givenUp the groups that the operator lets go on without some rounds
   * @param replaced only in a partition's record: its roster in the old cluster, as last read
   */
  public record Founding(
      Epoch epoch,
      List<GroupId> givenUp,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Roster replaced) {}

  public Optional<Roster> replacedRoster() {
    return Optional.ofNullable(founding).map(Founding::replaced);
  }

  public boolean mayLose(GroupId group) {
    return founding != null && founding.givenUp.contains(group);
  }

  /** A node that the operator named, and the disk with which it answered. */
  public record Founder(String name, long diskId) {
    public static Founder of(Member node) {
      return new Founder(node.name(), node.diskId());
    }
  }

  /**
   * Whether a node of another cluster is to move to this one. One whose log has gone on since the
   * founding is not: it holds writes of the old cluster, which moving could erase. But a
   * partition's first takeover allows for any that the old cluster still had there.
   */
  public boolean admits(long clusterId, Member node, LogId logEnd) {
    return ancestors.getLast() == clusterId
        && founders.contains(Founder.of(node))
        && (logEnd.compareTo(end) <= 0 || wasListedMeanwhile(logEnd.epoch()));
  }

  private boolean wasListedMeanwhile(Epoch epoch) {
    return epoch.isAfter(end.epoch())
        && replacedRoster()
            .filter(
                seen ->
                    epoch.isAfter(seen.epoch())
                        || (epoch.equals(seen.epoch()) && seen.candidate() != null))
            .isPresent();
  }
}
