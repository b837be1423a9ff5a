/**
 * What can a node be asked to do?
 *
 * <p>{@link tessera.cluster.api.Service} is the interface between a node and its HTTP server, and
 * any thread may call it. The rest are its arguments and results.
 */
@NullMarked
package tessera.cluster.api;

import org.jspecify.annotations.NullMarked;
