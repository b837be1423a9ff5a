package tessera.store.follow;

import java.util.Comparator;
import java.util.List;
import tessera.store.id.Succession.Rival;

/**
 * Another cluster that has shared this one's history, and so can be promoted in its place.
 *
 * @param historyId the one that it was last seen in, or 0 if 0.6.0 noted it
 * @param peers HOST:PORT of some nodes that can be its primary
 * @param revision rises with each change, so that nodes which swap their lists agree
 * @param isRemoved whether an operator has said that it is gone for good
 */
public record KnownCluster(
    long clusterId, long historyId, List<String> peers, long revision, boolean isRemoved) {
  private static final int MOST_PEERS = 8;

  /** Of two accounts of one cluster, the greater holds. */
  static final Comparator<KnownCluster> OLDEST_FIRST =
      Comparator.comparingLong(KnownCluster::revision)
          .thenComparing(KnownCluster::isRemoved)
          .thenComparingLong(KnownCluster::historyId)
          .thenComparing(each -> each.peers.toString());

  public KnownCluster {
    peers = peers.stream().limit(MOST_PEERS).toList();
  }

  /** An account that gives way to any which the cluster has given of itself. */
  public static KnownCluster byHearsay(long clusterId, long historyId, List<String> peers) {
    return new KnownCluster(clusterId, historyId, peers, 0, false);
  }

  public boolean mayBeIn(long history) {
    return historyId == history || historyId == 0;
  }

  public Rival asRival() {
    return new Rival(clusterId, peers);
  }
}
