/**
 * How does a read of several partitions get the answer that one index would give?
 *
 * <p>A {@link tessera.index.search.gather.Gather} gives out asks in rounds, and merges the replies.
 * A partition's {@link tessera.index.search.gather.Responder} keeps nothing between asks, which
 * name ids and never docs. So each ask may go to any node that has the partition at the read's
 * snapshot. There are no threads or sockets here.
 */
@NullMarked
package tessera.index.search.gather;

import org.jspecify.annotations.NullMarked;
