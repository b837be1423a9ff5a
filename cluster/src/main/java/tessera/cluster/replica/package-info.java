/**
 * The post of a node that follows: finding a parent, keeping up, and watching the primary. On the
 * loop.
 */
@NullMarked
package tessera.cluster.replica;

import org.jspecify.annotations.NullMarked;
