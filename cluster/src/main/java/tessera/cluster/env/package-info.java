/**
 * What the protocol knows of the world: the network and its messages, the node's client of the
 * coordinator, and its own identity and clock. Everything here is called on the node's loop.
 */
@NullMarked
package tessera.cluster.env;

import org.jspecify.annotations.NullMarked;
