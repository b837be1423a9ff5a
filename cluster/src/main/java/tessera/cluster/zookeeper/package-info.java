/**
 * Where are the cluster's record and its registry kept? In ZooKeeper: {@code /tessera/record} holds
 * the record, and each node has an ephemeral child of {@code /tessera/nodes}. Both are frames, as
 * between nodes.
 *
 * <p>A write to the record is never repeated blindly, and is made only after the record's content,
 * not just its version, has been compared. Nothing sets a watch. All calls to ZooKeeper block
 * threads of this package, never the node's loop.
 */
@NullMarked
package tessera.cluster.zookeeper;

import org.jspecify.annotations.NullMarked;
