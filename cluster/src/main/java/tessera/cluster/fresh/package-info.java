/**
 * How far behind a node may be, found without comparing two machines' clocks.
 *
 * <p>A node times only its own questions, so silence, a pause and a reply that waited in a socket
 * all count as lag. State belongs to the loop, except where a method says otherwise.
 */
@NullMarked
package tessera.cluster.fresh;

import org.jspecify.annotations.NullMarked;
