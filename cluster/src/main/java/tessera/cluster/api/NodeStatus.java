package tessera.cluster.api;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.store.StoreStats;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.read.StorageReport;

/** A node's account of itself. {@code lagMillis} is empty until it has first been fresh. */
public record NodeStatus(
    String name,
    GroupId group,
    Role role,
    Epoch epoch,
    boolean serving,
    OptionalLong lagMillis,
    StoreStats store,
    StorageReport inventory,
    boolean reachesCoordinators,
    @Nullable Following following,
    List<OtherCluster> otherClusters) {

  /** Another cluster of this history, or one that a forced promotion has yet to depose. */
  public record OtherCluster(long clusterId, List<String> peers, boolean isAnswering) {}

  /**
   * Of a node whose cluster follows another.
   *
   * @param sourcePrimary the HTTP address of the source's primary, if that has lately answered
   * @param deposedAfterSeq if its follower has taken its place by force, the last seq that that has
   * @param heirId the cluster to which the source has handed over, if that is not this one
   */
  public record Following(
      boolean isCopying,
      @Nullable String sourcePrimary,
      @Nullable Long deposedAfterSeq,
      @Nullable Long heirId) {}
}
