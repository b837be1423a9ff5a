package tessera.cluster.group;

import java.util.List;

/**
 * The cluster that a follower was made to follow.
 *
 * @param peers HOST:PORT of some of its nodes, any one of which names the others
 */
public record Source(long clusterId, int partitions, List<String> peers) {}
