package tessera.cluster.api;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Coordinator;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

/** The cluster as one node finds it by asking all the others. */
public record ClusterStatus(
    Epoch epoch,
    @Nullable String primary,
    @Nullable String cannotFailOverBecause,
    Tolerance tolerance,
    List<String> waitingFor,
    @Nullable Formats formats,
    List<Entry> nodes,
    List<Missing> missing,
    List<Coordinator.Server> coordinators,
    List<GroupSummary> groups) {

  /**
   * One of the groups that were asked.
   *
   * @param leader null unless one is at work
   * @param listings null unless the node that answered for the group is up to date
   */
  public record GroupSummary(
      GroupId id,
      Epoch epoch,
      @Nullable String leader,
      @Nullable Long listings,
      List<String> nodes) {}

  /**
   * What could be lost at once, right now, with writes going on and no operator. The coordinators
   * are taken to survive it.
   *
   * @param nodes any nodes, up to this many
   * @param zone whether all the nodes of any one zone
   */
  public record Tolerance(int nodes, boolean zone) {
    public static final Tolerance NONE = new Tolerance(0, false);

    /** That of two groups, both of which every write needs. */
    public Tolerance weakest(Tolerance other) {
      return new Tolerance(Math.min(nodes, other.nodes), zone && other.zone);
    }
  }

  /** Whether the primary could be lost right now. */
  public boolean canFailOver() {
    return cannotFailOverBecause == null;
  }

  /** One of the {@code nodes} that did not answer, and how long ago it was last heard, if known. */
  public record Missing(String name, @Nullable Duration lastHeard) {}

  /**
   * One node. {@code parent} is the node that it takes the log from, and {@code trouble} is why it
   * stands aside, why it is out of the rotation, or that it is missing, leaving or short of disk.
   * {@code reads} is null if it did not answer. {@code lagNanos} is {@link Long#MAX_VALUE} if it is
   * not known.
   */
  public record Entry(
      String name,
      Role role,
      String http,
      boolean serving,
      long lagNanos,
      @Nullable String parent,
      @Nullable String trouble,
      Formats.@Nullable Range reads,
      @Nullable Boolean outOfRotation) {
    /** Whether shoppers should be sent to it. In wire format 1 a node says only if it serves. */
    public boolean ready() {
      return serving && !Boolean.TRUE.equals(outOfRotation);
    }
  }

  /** How many listings all the groups hold, if each has said. */
  public @Nullable Long listings() {
    long sum = 0;
    for (GroupSummary group : groups) {
      if (group.listings != null) {
        sum += group.listings;
      } else if (group.id.holdsListings()) {
        return null;
      }
    }
    return sum;
  }
}
