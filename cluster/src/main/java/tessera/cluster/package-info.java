/**
 * One node of a cluster: how it joins, which post it holds, and how it serves reads and writes.
 *
 * <p>{@link tessera.cluster.Node} routes every message and timer to the part that it concerns. All
 * state belongs to the node's loop, and the world is reached only through an {@link
 * tessera.cluster.Environment}, so the simulator runs exactly this code. {@link
 * tessera.cluster.Service} is the one door for other threads.
 */
@NullMarked
package tessera.cluster;

import org.jspecify.annotations.NullMarked;
