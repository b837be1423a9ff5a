package tessera.cluster.group;

import java.util.List;
import java.util.Optional;

/**
 * The cluster that a follower was made to follow.
 *
 * @param peers HOST:PORT of some of its nodes, any one of which names the others
 */
public record Source(long clusterId, int partitions, List<String> peers) {
  /** Why a cluster with so many partitions cannot follow it, if it cannot. */
  public Optional<String> objectionToFollowerOf(int own) {
    return own == partitions
        ? Optional.empty()
        : Optional.of(
            "a follower must have as many partitions as its source, which has " + partitions);
  }
}
