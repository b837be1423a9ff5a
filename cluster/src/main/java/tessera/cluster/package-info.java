/**
 * One node of a cluster.
 *
 * <p>{@link tessera.cluster.Node} routes every message and timer to the part that it concerns. All
 * state belongs to the node's loop, and the world is reached only through an {@link
 * tessera.cluster.env.Environment}, so the simulator runs exactly this code. {@link
 * tessera.cluster.api.Service} is the one way in for other threads.
 */
@NullMarked
package tessera.cluster;

import org.jspecify.annotations.NullMarked;
